package org.payledger.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.payledger.runtime.Loop;

/** Machines on a network, all driven by one seed. */
public final class Simulation {
    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final List<Machine> machines = new ArrayList<>();

    public Simulation(long seed) {
        scheduler = new Scheduler(seed);
        network = new SimulatedNetwork(scheduler, this::machine);
    }

    public Scheduler scheduler() {
        return scheduler;
    }

    public SimulatedNetwork network() {
        return network;
    }

    /** Every number has a machine, which is made when it is first wanted. */
    public Machine machine(int number) {
        while (machines.size() <= number)
            machines.add(new Machine(machines.size(), scheduler, network));
        return machines.get(number);
    }

    /** Begins a task on a loop, runs the simulation until the task is done, and returns or throws its outcome. */
    public <T> T await(Loop loop, Duration limit, Supplier<CompletableFuture<T>> task) {
        CompletableFuture<T> outcome = CompletableFuture.completedFuture(task).thenComposeAsync(Supplier::get, loop);
        if (!scheduler.runUntil(outcome::isDone, limit)) throw new AssertionError("it was not done after " + limit);
        return outcome.join();
    }
}
