package org.payledger.server.host.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.payledger.server.host.log.Caller.Refusal;

/**
 * The frames that wait for a leader's log. There is one rule for batching: at the end of a turn, all of them become one
 * entry, unless the last one is still on its way to a majority that is near. So what arrives during a write or a round shares the
 * next. A busy leader with cores to spare {@linkplain #OVERLAP_BYTES overlaps} two entries. It belongs to the replica's loop.
 */
public final class Proposals {
    /** The log. If it takes an entry, {@link #settled} must be called once that is committed or abandoned. */
    @FunctionalInterface
    public interface Log {
        boolean propose(List<Frame> frames, List<Caller> callers);
    }

    /** An entry takes frames until it has this size. It bounds how long a read waits behind one entry. */
    public static final int ENTRY_BYTES = 256 << 10;
    /** Entries that may be in flight to followers that are near. So many must be full. */
    public static final int MAX_IN_FLIGHT = 4;
    /**
     * So much is worth a second entry, which then travels while the first is applied. Otherwise a busy loop stands idle for each
     * round trip, and its entries grow to make up for that. See {@code journal/tail-of-the-mix.md}.
     */
    static final int OVERLAP_BYTES = 16 << 10;
    /** The same for those that are far away, where the {@link Cadence} spaces them. */
    static final int MAX_IN_LONG_FLIGHT = 2 * Cadence.BEATS;
    static final int MAX_WAITING_BYTES = 32 << 20;
    /** New work is refused once more than an entry's worth is waiting, and some of it for this long. It is well
     * beyond the queue that admission allows, so only a shard that is hotter than the rest refuses admitted work. */
    static final long BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(900);
    /** By then the gateway has given up on the frame. */
    static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /**
     * No entry is logged while an answer has waited this long to be confirmed. A new copy commits but confirms nothing, so the
     * follower that does could otherwise fall ever further behind the callers' retries.
     */
    static final long UNCONFIRMED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Waiting(Frame frame, Caller caller, long sinceNanos) {}

    private final Log log;
    private final LongSupplier nanos;
    private final Cadence cadence;
    private final Executor endOfTurn;
    private final boolean overlaps;
    private final ArrayDeque<Waiting> finishing = new ArrayDeque<>();
    private final ArrayDeque<Waiting> starting = new ArrayDeque<>();
    private final AtomicInteger waitingBytes = new AtomicInteger();
    /** When each of the entries that wait to be confirmed was applied, in order. */
    private final ArrayDeque<Long> unconfirmedNanos = new ArrayDeque<>();
    private int inFlight;
    private boolean deferred;

    /** @param overlaps whether to spend a little more CPU for a shorter wait */
    public Proposals(Log log, LongSupplier nanos, Cadence cadence, Executor endOfTurn, boolean overlaps) {
        this.overlaps = overlaps;
        this.cadence = cadence;
        this.log = log;
        this.nanos = nanos;
        this.endOfTurn = endOfTurn;
    }

    /** Queues a frame. Those that start new work go last, and are refused first. */
    public void offer(Frame frame, boolean starts, Caller caller) {
        long now = nanos.getAsLong();
        int bytes = waitingBytes();
        Waiting oldest = starting.isEmpty() ? finishing.peek() : starting.peek();
        boolean backlog = oldest != null && bytes > ENTRY_BYTES
                && (now - oldest.sinceNanos() > BACKLOG_NANOS || bytes > MAX_WAITING_BYTES / 2);
        if ((starts && backlog) || bytes + frame.size() > MAX_WAITING_BYTES) {
            caller.refuse(Refusal.OVERLOADED);
            return;
        }
        (starts ? starting : finishing).add(new Waiting(frame, caller, now));
        waitingBytes.addAndGet(frame.size());
        deferIfDue();
    }

    public void settled() {
        inFlight--;
        deferIfDue();
    }

    /** Notes that an applied entry's answers wait for the followers. Run the result once they have been given or refused. */
    public Runnable confirming() {
        Long since = nanos.getAsLong();
        unconfirmedNanos.add(since);
        return () -> {
            unconfirmedNanos.remove(since);
            deferIfDue();
        };
    }

    /** Any thread may ask. */
    public int waitingBytes() {
        return waitingBytes.get();
    }

    private boolean isDue() {
        if (finishing.isEmpty() && starting.isEmpty()) return false;
        if (!unconfirmedNanos.isEmpty() && nanos.getAsLong() - unconfirmedNanos.getFirst() > UNCONFIRMED_NANOS)
            return false;
        if (waitingBytes() >= ENTRY_BYTES && inFlight < MAX_IN_FLIGHT) return true;
        return inFlight < MAX_IN_LONG_FLIGHT && cadence.isDue(inFlight < mostToNearFollowers(), this::deferIfDue);
    }

    private int mostToNearFollowers() {
        return overlaps && waitingBytes() >= OVERLAP_BYTES ? 2 : 1;
    }

    private void deferIfDue() {
        if (deferred || !isDue()) return;
        deferred = true;
        endOfTurn.execute(() -> {
            deferred = false;
            proposeIfDue();
        });
    }

    /** Call it only at the end of a turn. */
    public void proposeIfDue() {
        if (isDue()) proposeEntry();
        deferIfDue();
    }

    private void proposeEntry() {
        List<Frame> frames = new ArrayList<>();
        List<Caller> callers = new ArrayList<>();
        long now = nanos.getAsLong();
        for (int size = 0; size < ENTRY_BYTES;) {
            Waiting next = finishing.isEmpty() ? starting.poll() : finishing.poll();
            if (next == null) break;
            waitingBytes.addAndGet(-next.frame().size());
            if (now - next.sinceNanos() > STALE_NANOS) {
                next.caller().refuse(Refusal.OVERLOADED);
            } else {
                frames.add(next.frame());
                callers.add(next.caller());
                size += next.frame().size();
            }
        }
        inFlight++;
        cadence.sent();
        if (frames.isEmpty() || !log.propose(frames, callers)) {
            settled();
            callers.forEach(caller -> caller.refuse(Refusal.NOT_LEADER));
        }
    }
}
