package org.payledger.server.routing;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.payledger.net.Grid;
import org.payledger.net.Lane;
import org.payledger.net.Service;
import org.payledger.simulator.SimulatedProcess;
import org.payledger.simulator.Simulation;

/** The caller hangs from one of three relays, and calls a node that hangs from another. */
final class ColdRelayTest {
    private static final int PARENT = 0;
    private static final int STAND_IN = 1;
    private static final int CALLER = 3;
    private static final int CALLEE = 4;
    private static final Grid GRID = new Grid(List.of(PARENT, STAND_IN, 2), Map.of(CALLER, PARENT, CALLEE, 2), false);

    private final Simulation simulation = new Simulation(1);
    private final Map<Integer, SimulatedProcess> processes = new HashMap<>();
    private final Set<Integer> cold = new HashSet<>();
    private final Set<Integer> relays = new HashSet<>();

    ColdRelayTest() {
        for (int node = 0; node <= CALLEE; node++)
            start(node);
        simulation.network().lose(message -> {
            for (int relay : message.via())
                relays.add(relay);
            return false;
        });
    }

    @Test
    void aRelayThatReturnsCarriesNoCallsUntilItIsWarmButAnswersItsOwn() {
        assertThat(relaysTo(CALLEE)).containsExactly(PARENT);
        restartParentCold();
        assertThat(relaysTo(CALLEE)).containsExactly(STAND_IN);
        assertThat(relaysTo(PARENT)).containsExactly(STAND_IN);

        cold.remove(PARENT);
        relaysTo(CALLEE);
        assertThat(relaysTo(CALLEE)).containsExactly(PARENT);
    }

    @Test
    void aCallerThatIsColdItselfKeepsToTheGrid() {
        cold.add(CALLER);
        restartParentCold();
        relaysTo(CALLEE);
        assertThat(relaysTo(CALLEE)).containsExactly(PARENT);
    }

    private void restartParentCold() {
        simulation.machine(PARENT).kill();
        assertThat(relaysTo(CALLEE)).contains(STAND_IN);
        cold.add(PARENT);
        start(PARENT);
    }

    private void start(int node) {
        SimulatedProcess process = simulation.machine(node).start(1);
        process.routeBy(() -> GRID);
        process.network().relayWhile(() -> !cold.contains(node));
        process.network().serve(Service.SHARD, (_, request, responder) -> responder.reply(request));
        processes.put(node, process);
    }

    /** The nodes through which two seconds of calls go. Each call must be answered. */
    private Set<Integer> relaysTo(int callee) {
        relays.clear();
        SimulatedProcess caller = requireNonNull(processes.get(CALLER));
        for (byte call = 0; call < 40; call++) {
            byte[] request = {call};
            assertThat(simulation.await(caller.loops().first(), ofSeconds(2),
                    () -> caller.network().call(callee, Service.SHARD, Lane.ROUTED, request, 1_000)))
                    .isEqualTo(request);
            simulation.scheduler().runFor(ofMillis(50));
        }
        return Set.copyOf(relays);
    }
}
