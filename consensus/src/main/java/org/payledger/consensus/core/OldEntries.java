package org.payledger.consensus.core;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one follower the entries from before the leader's {@linkplain RaftLog#base base}, which are only on its disk. There may be a
 * day of them, and the follower keeps the position of each in memory until it has applied it. So they go no faster than that.
 */
final class OldEntries {
    private record Sent(long last, long bytes) {}

    private static final long UNAPPLIED_BYTES = 16 << 20;
    /** About what the follower's indexes take for an entry. */
    private static final int INDEX_BYTES = 256;
    /** A follower that applies nothing for this long may be damaged, and is offered a checkpoint until it goes on. */
    private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(20);

    private final Raft raft;
    private final int node;
    private final ArrayDeque<Sent> unapplied = new ArrayDeque<>();
    private long unappliedBytes;
    private long applied;
    private long movedAt;
    /** The entry before the loaded ones. */
    private @Nullable Position previous;
    private List<Entry> loaded = List.of();
    private boolean loading;

    OldEntries(Raft raft, int node) {
        this.raft = raft;
        this.node = node;
    }

    /** The position at an index, or null until it has been read. */
    @Nullable
    Position at(long index) {
        if (previous != null && previous.index() == index) return previous;
        load(index);
        return null;
    }

    /** Says where the follower's log ends, so that the disk need not hold that entry. */
    void startAfter(Position position) {
        if (position.equals(previous)) return;
        previous = position;
        loaded = List.of();
    }

    /** Takes the entries that follow the position which {@link #at} has just given. There are none until they have been read. */
    List<Entry> take(long next) {
        List<Entry> entries = loaded;
        if (entries.isEmpty()) {
            load(next);
            return entries;
        }
        loaded = List.of();
        previous = entries.getLast().position();
        long bytes = entries.stream().mapToLong(entry -> entry.data().length + INDEX_BYTES).sum();
        unapplied.add(new Sent(entries.getLast().index(), bytes));
        unappliedBytes += bytes;
        movedAt = raft.now;
        return entries;
    }

    /** Takes the answer to a load. Entries that do not continue the history are as good as lost. */
    void loaded(long from, long next, List<Entry> entries) {
        loading = false;
        Position before = previous;
        boolean goesOn = before != null && from == before.index() + 1 && from == next;
        if (entries.isEmpty() || (before != null && goesOn && !entries.getFirst().follows(before))) {
            raft.log.lostUpTo(from);
        } else if (goesOn) {
            loaded = entries;
        } else if (from == next - 1) {
            previous = entries.getFirst().position();
            loaded = entries.subList(1, entries.size());
        }
    }

    /** Whether fewer than so many bytes are unanswered, and the follower has applied enough of the rest. */
    boolean hasRoom(long answered, long windowBytes) {
        return unappliedBytes < UNAPPLIED_BYTES
                && unapplied.stream().filter(sent -> sent.last > answered).mapToLong(Sent::bytes).sum() < windowBytes;
    }

    boolean isStuck() {
        return unappliedBytes >= UNAPPLIED_BYTES && raft.now - movedAt > STUCK_NANOS;
    }

    void hasApplied(long index) {
        if (index != applied) movedAt = raft.now;
        applied = index;
        while (!unapplied.isEmpty() && unapplied.getFirst().last <= index)
            unappliedBytes -= unapplied.removeFirst().bytes;
    }

    /** Stops counting what was sent after an index. */
    void forgetAfter(long index) {
        while (!unapplied.isEmpty() && unapplied.getLast().last > index)
            unappliedBytes -= unapplied.removeLast().bytes;
    }

    private void load(long from) {
        if (!loading) raft.load(new Ready.Load(node, from, raft.log.base().index(), true));
        loading = true;
    }
}
