package org.payledger.storage.lsm;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.payledger.runtime.Loop;
import org.payledger.simulator.Machine;
import org.payledger.simulator.Simulation;
import org.payledger.storage.RemoteFiles;

/** Stores on a simulated machine. Their background work goes on only while the simulation is run. */
final class SimulatedStore {
    private static final Duration LIMIT = Duration.ofMinutes(10);

    final Simulation simulation;
    final Machine machine;

    private final long memoryBytes;
    /** Applies from the next start. */
    long indexBytes;
    RemoteFiles remote = RemoteFiles.NONE;
    LsmStorage storage;
    private Loop loop;

    SimulatedStore(long seed, long memoryBytes) {
        this(seed, memoryBytes, Long.MAX_VALUE);
    }

    SimulatedStore(long seed, long memoryBytes, long indexBytes) {
        this.indexBytes = indexBytes;
        this.memoryBytes = memoryBytes;
        simulation = new Simulation(seed);
        machine = simulation.machine(0);
        start();
    }

    /** Starts a process, after the one before has ended. */
    void start() {
        loop = machine.start(1).loops().first();
        storage = new LsmStorage(memoryBytes, indexBytes, simulation.scheduler().random().split(), remote);
    }

    Path path(String name) {
        return machine.disk().root().resolve(name);
    }

    LsmStore open(String name) {
        return (LsmStore) storage.open(path(name), loop);
    }

    LsmStore openAt(String checkpoint, String name) {
        return (LsmStore) storage.openAt(path(checkpoint), path(name), loop);
    }

    /** @param offloaded hears which workers get each piece of the store's work */
    LsmStore open(String name, Consumer<Loop.Workers> offloaded) {
        Loop watched = (Loop) Proxy.newProxyInstance(Loop.class.getClassLoader(), new Class<?>[]{Loop.class},
                (_, method, arguments) -> {
                    if (method.getName().equals("offload")) offloaded.accept((Loop.Workers) arguments[0]);
                    return method.invoke(loop, arguments);
                });
        return (LsmStore) storage.open(path(name), watched);
    }

    void runUntil(BooleanSupplier done) {
        if (!simulation.scheduler().runUntil(done, LIMIT)) throw new AssertionError("not done after " + LIMIT);
    }

    void runFor(int millis) {
        simulation.scheduler().runFor(Duration.ofMillis(millis));
    }

    void await(CompletableFuture<?> work) {
        runUntil(work::isDone);
        work.join();
    }

    void settle(LsmStore store) {
        runUntil(store::settled);
    }

    <T> T onLoop(Supplier<T> task) {
        return simulation.await(loop, LIMIT, () -> CompletableFuture.completedFuture(task.get()));
    }
}
