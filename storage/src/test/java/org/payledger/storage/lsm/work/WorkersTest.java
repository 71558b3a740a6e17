package org.payledger.storage.lsm.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.store.Table;
import org.payledger.runtime.Loop;
import org.payledger.simulator.Machine;
import org.payledger.simulator.Simulation;
import org.payledger.storage.DurableStore;
import org.payledger.storage.lsm.LsmStorage;

/** On a busy machine each piece of work that is handed out and not yet done costs a thread. */
class WorkersTest {
    private final Simulation simulation = new Simulation(1);
    private final Machine machine = simulation.machine(0);
    private final Loop loop = counting(machine.start(1).loops().first());
    private int inFlight;
    private int mostInFlight;

    private Loop counting(Loop real) {
        return (Loop) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[]{Loop.class},
                (_, method, arguments) -> {
                    Object result = method.invoke(real, arguments);
                    if (!method.getName().equals("offload")) return result;
                    mostInFlight = Math.max(mostInFlight, ++inFlight);
                    return ((CompletableFuture<?>) result).whenComplete((_, _) -> inFlight--);
                });
    }

    private void runUntilIdle() {
        assertThat(simulation.scheduler().runUntil(() -> inFlight == 0, Duration.ofMinutes(1))).isTrue();
    }

    @Test
    void aStoreThatLetsGoOfAllItsTablesTakesOnlyAFewWorkers() {
        DurableStore store = new LsmStorage(1 << 20, Long.MAX_VALUE, new Random(1))
                .open(machine.disk().root().resolve("store"), loop);
        for (Table table : Table.values())
            store.put(table, new byte[16], new byte[1]);
        CompletableFuture<Void> saved = store.checkpoint(1, machine.disk().root().resolve("first"));
        assertThat(simulation.scheduler().runUntil(saved::isDone, Duration.ofMinutes(1))).isTrue();
        store.close();
        runUntilIdle();
        assertThat(mostInFlight).isBetween(1, 6);
    }

    @Test
    void aChoreThatFailsDoesNotHoldUpTheNext() {
        Workers workers = Workers.of(loop);
        List<String> done = new ArrayList<>();
        workers.once(() -> {
            throw new IllegalStateException("cannot delete");
        });
        workers.once(() -> done.add("queued behind it"));
        runUntilIdle();
        workers.once(() -> done.add("later"));
        runUntilIdle();
        assertThat(done).containsExactly("queued behind it", "later");
    }
}
