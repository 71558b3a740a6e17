package org.payledger.server.routing;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.net.Lane;
import org.payledger.net.Message;
import org.payledger.net.Service;
import org.payledger.simulator.SimulatedProcess;
import org.payledger.simulator.Simulation;

/** Shard S of eight is on nodes 3S to 3S + 2, and its gateway is node 24 + S. The other nodes hold nothing, and fill two levels. */
final class LayoutTest {
    private static final int NODES = 120;
    private static final List<Integer> LEADERS = IntStream.range(0, 8).mapToObj(shard -> 3 * shard).toList();
    private static final List<Integer> GATEWAYS = IntStream.range(24, 32).boxed().toList();

    private final Simulation simulation = new Simulation(1);
    private final List<SimulatedProcess> processes = new ArrayList<>();
    private final List<Message> answers = new ArrayList<>();
    private final Layout layout = new Layout(
            IntStream.range(0, NODES).mapToObj(node -> new Layout.Node(node, "zone-" + node % 3, node / 3)).toList(),
            LEADERS.stream().map(node -> List.of(node, node + 1, node + 2)).toList(),
            GATEWAYS.stream().map(List::of).toList(), false);

    LayoutTest() {
        for (int node = 0; node < NODES; node++) {
            SimulatedProcess process = simulation.machine(node).start(1);
            process.routeBy(layout::grid);
            process.network().serve(Service.SHARD, (_, request, responder) -> responder.reply(request));
            processes.add(process);
        }
        simulation.network().setSteadyDelay(ofMillis(1));
        simulation.network().lose(message -> {
            if (message.kind() == Message.Kind.REPLY) answers.add(message);
            return false;
        });
    }

    @Test
    void onlyTheLeadingRegionRelaysAndSweepsForItself() {
        var stretched = new Layout(
                IntStream.range(0, NODES)
                        .mapToObj(node -> new Layout.Node(node, "zone-" + node % 3, node / 3, node % 3 != 0)).toList(),
                List.of(List.of(0, 1, 2), List.of(3, 4, 5)), List.of(List.of(6), List.of(9)), false);
        processes.forEach(process -> process.routeBy(stretched::grid));
        callLeaders(IntStream.range(0, NODES).filter(node -> node % 3 == 0).boxed().toList(), ofMillis(200));
        assertThat(answers).isNotEmpty().allMatch(answer -> IntStream.of(answer.via()).allMatch(node -> node % 3 == 0));
        for (int turn = 0; turn < NODES; turn++)
            assertThat(stretched.sweepers(0, turn * Layout.TURN_MICROS)).allMatch(node -> node % 3 == 0);
        assertThat(stretched.sweepsAlone(1)).isTrue();
    }

    @Test
    void aGatewayCallsEveryLeaderDirectly() {
        callLeaders(GATEWAYS, ofMillis(100));
        assertThat(answers).hasSize(64).allMatch(answer -> answer.via().length == 0);
    }

    @Test
    void aLeaderHearsOnlyFromGatewaysWhoeverCalls() {
        callLeaders(IntStream.range(32, NODES).boxed().toList(), ofMillis(200));
        // An answer leaves its leader with the whole way back, and is then passed on with less.
        assertThat(answers.stream().collect(Collectors.toMap(Message::id, answer -> answer,
                (first, _) -> first)).values()).hasSize(8 * (NODES - 32))
                .allMatch(
                        answer -> answer.via().length > 0 && GATEWAYS.contains(answer.via()[answer.via().length - 1]));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyNodeReachesEveryLeaderPastAGatewayAndAParentThatFail(boolean silently) {
        List<Integer> victims = List.of(24, 33);
        List<Integer> others = IntStream.range(0, NODES).boxed().filter(node -> !victims.contains(node)).toList();
        callLeaders(others, ofSeconds(1));
        for (int node : victims) {
            if (silently) processes.get(node).pause();
            else
                simulation.machine(node).kill();
        }
        callLeaders(others, ofMillis(700));
        callLeaders(others, ofMillis(100));
    }

    @Test
    void onlyFollowersAndGatewaysTakeTurnsToSweep() {
        assertThat(IntStream.range(0, 100).mapToObj(turn -> layout.sweepers(0, turn * Layout.TURN_MICROS).getFirst()))
                .allMatch(node -> node < 32).doesNotContainAnyElementsOf(LEADERS).containsAll(GATEWAYS);
    }

    @Test
    void onlyGatewaysSweepForTheirOwnReads() {
        assertThat(IntStream.range(0, NODES).filter(layout::sweepsAlone)).containsExactlyElementsOf(GATEWAYS);
    }

    private void callLeaders(List<Integer> callers, Duration limit) {
        List<CompletableFuture<byte[]>> calls = callers.stream().flatMap(caller -> LEADERS.stream()
                .map(leader -> processes.get(caller).network().call(leader, Service.SHARD, Lane.ROUTED, new byte[1],
                        3_000)))
                .toList();
        simulation.scheduler().runFor(limit);
        assertThat(calls).allMatch(call -> call.isDone() && !call.isCompletedExceptionally());
    }
}
