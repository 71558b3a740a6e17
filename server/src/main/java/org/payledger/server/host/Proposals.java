package org.payledger.server.host;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.payledger.server.host.Caller.Refusal;

/**
 * The frames that wait for a leader's log. A frame that finds the log idle is proposed at once. Those that arrive while
 * an entry is on its way to a majority share the next one, so batches grow with load and no timer adds a wait.
 * Thread-safe.
 */
final class Proposals {
    /** The log. If it takes an entry, {@link #settled} must be called once that is committed or abandoned. */
    @FunctionalInterface
    interface Log {
        boolean propose(List<Frame> frames, List<Caller> callers);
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

    private record Waiting(Frame frame, Caller caller, long sinceNanos) {}

    private final Log log;
    private final LongSupplier nanos;
    private final ArrayDeque<Waiting> finishing = new ArrayDeque<>();
    private final ArrayDeque<Waiting> starting = new ArrayDeque<>();
    private int waitingBytes;
    private int inFlight;

    Proposals(Log log, LongSupplier nanos) {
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
        List<Waiting> due = new ArrayList<>();
        for (int size = 0; size < ENTRY_BYTES;) {
            Waiting next = finishing.isEmpty() ? starting.poll() : finishing.poll();
            if (next == null) break;
            due.add(next);
            size += next.frame().size();
            waitingBytes -= next.frame().size();
        }
        if (!due.isEmpty()) inFlight++;
        return due;
    }

    private synchronized void release() {
        inFlight--;
    }
}
