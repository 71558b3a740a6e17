package org.payledger.server.host;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.payledger.server.host.Caller.Refusal;

/**
 * The frames that wait for a leader's log. A frame that finds the log idle is proposed at once. Those that arrive while
 * an entry is on its way to a majority share the next one. An entry costs much the same whatever it holds, so a busy
 * log also rests between entries, the longer the more they hold.
 * Thread-safe.
 */
final class Proposals {
    /** The log. If it takes an entry, {@link #settled} must be called once that is committed or abandoned. */
    @FunctionalInterface
    interface Log {
        boolean propose(List<Frame> frames, List<Caller> callers);
    }

    /** Runs a task later, on any thread. */
    @FunctionalInterface
    interface Alarm {
        void after(long delayNanos, Runnable task);
    }

    /** An entry takes frames until it has this size. It bounds how long a read waits behind one entry. */
    static final int ENTRY_BYTES = 256 << 10;
    /** Entries that may be in flight. All but the first must be full. */
    static final int MAX_IN_FLIGHT = 4;
    static final int MAX_WAITING_BYTES = 32 << 20;
    /** New work is refused once more than an entry's worth is waiting, and some of it for this long. */
    static final long BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    /** By then the gateway has given up on the frame. */
    static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** An entry with fewer frames shows that the log is not busy, and no rest follows it. */
    static final int BUSY_FRAMES = 3;
    /** Each this many bytes of an entry lengthen the rest after it by the gathering time. */
    private static final double REST_BYTES = 8 << 10;

    private record Waiting(Frame frame, Caller caller, long sinceNanos) {}

    private final Log log;
    private final LongSupplier nanos;
    private final Alarm alarm;
    private final Supplier<Duration> gather;
    private final ArrayDeque<Waiting> finishing = new ArrayDeque<>();
    private final ArrayDeque<Waiting> starting = new ArrayDeque<>();
    private int waitingBytes;
    private int inFlight;
    private long restUntilNanos;
    private boolean alarmSet;

    Proposals(Log log, LongSupplier nanos, Alarm alarm, Supplier<Duration> gather) {
        this.alarm = alarm;
        this.gather = gather;
        restUntilNanos = nanos.getAsLong();
        this.log = log;
        this.nanos = nanos;
    }

    /** Queues a frame. Those that start new work go last, and are refused first. */
    void offer(Frame frame, boolean starts, Caller caller) {
        if (admit(new Waiting(frame, caller, nanos.getAsLong()), starts)) proposeDue();
        else
            caller.refuse(Refusal.OVERLOADED);
    }

    void settled() {
        release();
        proposeDue();
    }

    synchronized int waitingBytes() {
        return waitingBytes;
    }

    private synchronized boolean admit(Waiting next, boolean starts) {
        Waiting oldest = starting.isEmpty() ? finishing.peek() : starting.peek();
        boolean backlog = oldest != null && waitingBytes > ENTRY_BYTES
                && (next.sinceNanos() - oldest.sinceNanos() > BACKLOG_NANOS || waitingBytes > MAX_WAITING_BYTES / 2);
        if ((starts && backlog) || waitingBytes + next.frame().size() > MAX_WAITING_BYTES) return false;
        (starts ? starting : finishing).add(next);
        waitingBytes += next.frame().size();
        return true;
    }

    private void proposeDue() {
        for (List<Waiting> due = takeDue(); !due.isEmpty(); due = takeDue()) {
            List<Frame> frames = new ArrayList<>(due.size());
            List<Caller> callers = new ArrayList<>(due.size());
            long now = nanos.getAsLong();
            for (Waiting waiting : due) {
                if (now - waiting.sinceNanos() > STALE_NANOS) {
                    waiting.caller().refuse(Refusal.OVERLOADED);
                } else {
                    frames.add(waiting.frame());
                    callers.add(waiting.caller());
                }
            }
            if (frames.isEmpty() || !log.propose(frames, callers)) {
                release();
                callers.forEach(caller -> caller.refuse(Refusal.NOT_LEADER));
            }
        }
    }

    /** Takes the frames of the next entry, and counts it as in flight, if one is due. */
    private synchronized List<Waiting> takeDue() {
        if (inFlight >= (waitingBytes >= ENTRY_BYTES ? MAX_IN_FLIGHT : 1)) return List.of();
        long now = nanos.getAsLong();
        if (waitingBytes > 0 && waitingBytes < ENTRY_BYTES && restUntilNanos - now > 0) {
            if (!alarmSet) alarm.after(restUntilNanos - now, this::wake);
            alarmSet = true;
            return List.of();
        }
        List<Waiting> due = new ArrayList<>();
        int size = 0;
        while (size < ENTRY_BYTES) {
            Waiting next = finishing.isEmpty() ? starting.poll() : finishing.poll();
            if (next == null) break;
            due.add(next);
            size += next.frame().size();
            waitingBytes -= next.frame().size();
        }
        if (!due.isEmpty()) inFlight++;
        if (due.size() >= BUSY_FRAMES)
            restUntilNanos = now + (long) (gather.get().toNanos() * Math.min(2, 0.5 + size / REST_BYTES));
        return due;
    }

    private void wake() {
        synchronized (this) {
            alarmSet = false;
        }
        proposeDue();
    }

    private synchronized void release() {
        inFlight--;
    }
}
