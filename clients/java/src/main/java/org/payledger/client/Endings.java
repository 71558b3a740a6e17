package org.payledger.client;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Completes the futures of calls that have their outcomes, which runs the callers' callbacks. The client's threads run
 * callbacks nowhere else, so none can hold up reading, retries or deadlines.
 *
 * <p>About one thread for each core may do this at once. While slow callbacks keep others waiting, that number doubles, up
 * to {@link #MOST_THREADS}. Callbacks that are quick, or that already keep the cores busy, add no thread: if they spin
 * on something, more threads only keep the one that they wait for from running.
 */
final class Endings {
    static final int MOST_THREADS = 256;

    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int USUAL_THREADS = Math.max(2, Math.min(16, CORES));
    private static final Duration PATIENCE = Duration.ofMillis(10);
    /** Callbacks are slow if each thread begins fewer than this between two looks. */
    private static final int QUICK_CALLBACKS = 50;
    /** After this many looks with no callback begun, those that run may be waiting for those that cannot. */
    private static final int LOOKS_IN_DEADLOCK = 100;

    private static final class Packet {
        final List<Call<?>> calls;
        final long look;
        final AtomicInteger taken = new AtomicInteger();
        /** How many of the taken calls have been counted as begun. */
        int counted;

        Packet(List<Call<?>> calls, long look) {
            this.calls = calls;
            this.look = look;
        }

        int left() {
            return Math.max(0, calls.size() - taken.get());
        }
    }

    private final Surroundings surroundings;
    private final ToLongFunction<Thread> cpuClock;
    private final Deque<Packet> waiting = new ArrayDeque<>();
    /** The threads that are running callbacks, each with its CPU time at the last look that found them slow, or -1. */
    private final Map<Thread, Long> cpuNanos = new HashMap<>();
    private long measuredNanos;
    private int threads;
    private int allowed = USUAL_THREADS;
    private boolean watching;
    private long looks;
    private long begun;
    private int stuckLooks;

    Endings(Surroundings surroundings) {
        this(surroundings, Endings::cpuNanosOf);
    }

    Endings(Surroundings surroundings, ToLongFunction<Thread> cpuClock) {
        this.cpuClock = cpuClock;
        this.surroundings = surroundings;
    }

    /** Has another thread complete the call. */
    void add(Call<?> call) {
        if (enlist(List.of(call))) surroundings.executeBlocking(this::work);
    }

    /** Queues the calls, and returns whether there is room for another thread. If so, the caller must {@link #work}. */
    synchronized boolean enlist(List<Call<?>> calls) {
        waiting.add(new Packet(calls, looks));
        boolean room = threads < allowed;
        if (!room || waiting.size() > 1 || calls.size() > 1) watch();
        if (room) threads++;
        return room;
    }

    /** Completes calls until none waits. */
    void work() {
        work(false);
    }

    private void work(boolean latestFirst) {
        for (Packet packet = next(latestFirst); packet != null; packet = next(latestFirst)) {
            for (int i = packet.taken.getAndIncrement(); i < packet.calls.size(); i = packet.taken.getAndIncrement())
                packet.calls.get(i).deliver();
        }
    }

    /** A packet with calls left. If it gives none, the thread no longer counts. */
    private synchronized @Nullable Packet next(boolean latestFirst) {
        while (!waiting.isEmpty() && (latestFirst || threads <= MOST_THREADS)) {
            Packet packet = latestFirst ? waiting.getLast() : waiting.getFirst();
            if (packet.left() > 0) {
                cpuNanos.putIfAbsent(Thread.currentThread(), -1L);
                return packet;
            }
            countBegun(latestFirst ? waiting.removeLast() : waiting.removeFirst());
        }
        cpuNanos.remove(Thread.currentThread());
        threads--;
        return null;
    }

    private void countBegun(Packet packet) {
        int taken = packet.calls.size() - packet.left();
        begun += taken - packet.counted;
        packet.counted = taken;
    }

    private void watch() {
        if (!watching) surroundings.after(PATIENCE, this::look);
        watching = true;
    }

    private synchronized void look() {
        int overdue = 0;
        for (Packet packet : waiting) {
            if (packet.look == looks || overdue >= MOST_THREADS) break;
            countBegun(packet);
            overdue += packet.left();
        }
        while (!waiting.isEmpty() && waiting.getFirst().left() == 0)
            countBegun(waiting.removeFirst());
        stuckLooks = overdue > 0 && begun == 0 ? stuckLooks + 1 : 0;
        if (overdue == 0) {
            boolean enough = threads >= USUAL_THREADS && mayKeepCoresBusy();
            allowed = Math.min(MOST_THREADS, enough ? threads : threads + USUAL_THREADS);
        } else if (threads < MOST_THREADS && begun < (long) QUICK_CALLBACKS * threads && !mayKeepCoresBusy()) {
            for (int more = Math.min(overdue, Math.min(threads, MOST_THREADS - threads)); more > 0; more--)
                addThread(false);
        } else if (stuckLooks >= LOOKS_IN_DEADLOCK) {
            stuckLooks = 0;
            // What callbacks wait for is mostly calls that they made themselves, which were answered last.
            addThread(true);
        }
        begun = 0;
        looks++;
        watching = false;
        if (!waiting.isEmpty()) watch();
    }

    /** Whether the callbacks have had half of the cores since this was last asked, or none of their threads ran by then. */
    private boolean mayKeepCoresBusy() {
        boolean measured = false;
        long usedNanos = 0;
        for (Map.Entry<Thread, Long> thread : cpuNanos.entrySet()) {
            long total = Math.max(0, cpuClock.applyAsLong(thread.getKey()));
            long before = thread.setValue(total);
            if (before >= 0) usedNanos += total - before;
            measured |= before >= 0;
        }
        long sinceNanos = measuredNanos;
        measuredNanos = surroundings.nanoTime();
        return !measured || (usedNanos > 0 && 2 * usedNanos >= CORES * (measuredNanos - sinceNanos));
    }

    private static long cpuNanosOf(Thread thread) {
        return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
    }

    private void addThread(boolean latestFirst) {
        threads++;
        surroundings.executeBlocking(() -> work(latestFirst));
    }
}
