package org.payledger.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.payledger.net.Grid;
import org.payledger.net.Mesh;
import org.payledger.net.Network;
import org.payledger.runtime.Loops;

/** One run of a node's program: its loops, and the production {@link Mesh} on simulated sockets. */
public final class SimulatedProcess {
    private final Machine machine;
    private final Scheduler scheduler;
    private final long id;
    private final int node;
    private final Loops loops;
    private final Mesh mesh;
    private final List<Runnable> held = new ArrayList<>();
    private Supplier<Grid> grid = () -> Grid.NONE;
    private Runnable afterTurn = () -> {};
    private boolean alive = true;
    private boolean paused;
    private long starvedNanos;

    SimulatedProcess(Machine machine, Scheduler scheduler, SimulatedNetwork network, int node, int loopCount) {
        this.machine = machine;
        this.scheduler = scheduler;
        this.node = node;
        id = scheduler.random().nextLong();
        loops = new Loops(Stream.generate(() -> new SimulatedLoop(this, machine, scheduler)).limit(loopCount).toList());
        mesh = new Mesh(node, id, loops, network.socketsOf(this), () -> grid.get(), Duration.ofNanos(500_000));
    }

    public Loops loops() {
        return loops;
    }

    public Network network() {
        return mesh;
    }

    /** Until this is called, every message goes directly. */
    public void routeBy(Supplier<Grid> next) {
        grid = next;
    }

    /** Sets an invariant of this process alone, which is checked off its loops after each of their turns. */
    public void checkAfterEachTurn(Runnable check) {
        afterTurn = check;
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Freezes its loops and workers. Its clocks run on. */
    public void pause() {
        paused = true;
    }

    /** Gives its cores to another process for a moment, which the kernel counts. */
    public void starve(Duration time) {
        pause();
        scheduler.after(time, () -> {
            starvedNanos += time.toNanos();
            resume();
        });
    }

    public long starvedNanos() {
        return starvedNanos;
    }

    public void resume() {
        paused = false;
        for (Runnable task : held)
            scheduler.after(machine.turnNanos(), () -> whenRunning(task));
        held.clear();
    }

    Machine machine() {
        return machine;
    }

    long id() {
        return id;
    }

    int node() {
        return node;
    }

    Mesh mesh() {
        return mesh;
    }

    void turned() {
        if (alive) afterTurn.run();
    }

    void end() {
        alive = false;
        held.clear();
    }

    void whenRunning(Runnable task) {
        if (!alive) return;
        if (paused) {
            held.add(task);
        } else {
            task.run();
        }
    }
}
