package org.payledger.runtime;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * One thread, and all that the code on it may know of time and chance. It works in turns: it reads its sockets, runs
 * the tasks and timers that are due, and then goes through each {@link Stage}. Nothing that runs on it may block.
 *
 * <p>
 * Any thread may call {@link #execute}, {@link #schedule}, {@link #offload} and the clocks. Once the loop has stopped,
 * tasks are dropped.
 */
public interface Loop extends Executor {
    /** The ends of a turn, in order. Each one handles together whatever the turn has gathered for it. */
    enum Stage {
        /** Replicas that are about to apply entries for a while tell their peers first. {@link #SEND} then has an extra turn. */
        ANNOUNCE,
        /** Replicas apply committed entries and answer reads. */
        APPLY,
        /** Gateways turn their calls into one frame for each shard. */
        DISPATCH,
        /** Leaders make an entry of the frames that wait. */
        PROPOSE,
        /** Replicas start a write of their logs, and make their messages. */
        REPLICATE,
        /** Each connection is written to once. */
        SEND
    }

    /** The threads that may block. */
    enum Workers {
        /** For what a payment waits for: a log's write and fsync, or a read from disk. */
        URGENT,
        /** For everything else. They run at low priority, so that they cannot take a loop's time. */
        BACKGROUND
    }

    /** A task that has been scheduled. */
    @FunctionalInterface
    interface Timer {
        /** Does nothing if the task has run. */
        void cancel();
    }

    /** Runs a task in this turn or the next, never inline. Tasks from one thread run in order. */
    @Override
    void execute(Runnable task);

    /** Runs a task once, when the loop next begins a stage. Only the loop itself may call this. */
    void defer(Stage stage, Runnable task);

    Timer schedule(long delayNanos, Runnable task);

    /**
     * Runs work that may block on another thread. Pieces of work may overlap and end in any order. The future
     * completes on this loop, and fails with exactly what the work threw.
     */
    <T> CompletableFuture<T> offload(Workers workers, Callable<T> work);

    boolean isCurrent();

    /** A monotonic clock, shared by all the loops of a node. */
    long nanoTime();

    /** How far {@link #nanoTime} is ahead of a clock that is never slewed. Only its changes mean anything. */
    long slewNanos();

    /** This machine's idea of the date, in microseconds since 1970. It may jump either way. */
    long wallMicros();

    /** Seeded so that no two processes share a sequence, but no good for secrets. Only the loop itself may use it. */
    RandomGenerator random();

    /** Whether it has a core to spare for work that only shortens a wait. Only the loop itself may ask. */
    default boolean hasTimeToSpare() {
        return true;
    }

    /**
     * Runs a task again and again within any turn that is long, between its other tasks. {@link Stage#SEND} follows each time. A loop
     * that is stopped, or stuck in one task, never runs it. Any thread may call this.
     */
    default Timer duringLongTurns(Runnable task) {
        return () -> {};
    }

    /** For how long messages may have been waiting unread in its sockets. Only the loop itself may ask. */
    default long unreadNanos() {
        return 0;
    }

    /**
     * Schedules the next round of periodic work after about its period, at a moment that it shares with other such
     * work. Waking up is most of what an idle loop costs.
     */
    default Timer scheduleRound(long periodNanos, Runnable task) {
        long grid = Math.clamp(periodNanos, 1, TimeUnit.MILLISECONDS.toNanos(100));
        long late = Math.floorMod(nanoTime() + periodNanos + grid / 2, grid) - grid / 2;
        return schedule(periodNanos - late, task);
    }

    /** A future that this loop completes after a delay. */
    default CompletableFuture<Void> after(long delayNanos) {
        var due = new CompletableFuture<Void>();
        schedule(delayNanos, () -> due.complete(null));
        return due;
    }

    /** Runs a task at once if this is the loop's thread, and otherwise hands it over. */
    default void enter(Runnable task) {
        if (isCurrent()) {
            task.run();
        } else {
            execute(task);
        }
    }
}
