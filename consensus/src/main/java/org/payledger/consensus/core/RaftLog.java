package org.payledger.consensus.core;

import static org.payledger.consensus.core.Invariant.check;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's log as the protocol sees it: the position of every entry, the data of the latest, and how far they are
 * synced and committed. Entries that are not yet synced are always in memory.
 */
public final class RaftLog {
    private static final class Slot {
        final Position position;
        /** The size of all entries up to and with this one, from an arbitrary origin. */
        final long end;
        @Nullable
        Entry entry;

        Slot(Position position, long end, @Nullable Entry entry) {
            this.position = position;
            this.end = end;
            this.entry = entry;
        }
    }

    /** About what an entry costs beyond its data, so that many small ones fill a limit too. */
    private static final int OVERHEAD_BYTES = 64;

    /** The first slot is the base: the entry before those that the log can supply. */
    private final List<Slot> slots = new ArrayList<>();
    private final NavigableMap<Long, Membership> memberships = new TreeMap<>();
    private final LongSupplier cacheBytes;
    private Membership members;
    private Position checkpoint;
    private long commit;
    private long secured;
    /** The last entry that has been handed to the disk, and the last that the disk has confirmed. */
    private long submitted;
    private long synced;
    private long evicted;
    private long keptFrom = Long.MAX_VALUE;
    private long lostUpTo;

    /**
     * Takes up what is on disk.
     *
     * @param stored consecutive entries that either hold the checkpoint's last one or follow it at once
     */
    public RaftLog(Position checkpoint, Membership checkpointed, List<Entry.Summary> stored, long commit,
            LongSupplier cacheBytes) {
        this.checkpoint = checkpoint;
        this.cacheBytes = cacheBytes;
        long first = stored.isEmpty() ? checkpoint.index() + 1 : stored.getFirst().position().index();
        if (first == checkpoint.index() + 1) slots.add(new Slot(checkpoint, 0, null));
        else if (first == 1) slots.add(new Slot(Position.START, 0, null));
        members = checkpointed;
        memberships.put(checkpoint.index(), checkpointed);
        for (Entry.Summary summary : stored)
            add(summary, null);
        check(holds(checkpoint), "the log meets its checkpoint", first, checkpoint.index());
        synced = last().index();
        submitted = synced;
        evicted = synced;
        this.commit = Math.clamp(commit, checkpoint.index(), synced);
        secured = this.commit;
    }

    public Position base() {
        return slots.getFirst().position;
    }

    /** The first entry that the disk can supply. Nothing about those up to the base is in memory. */
    public long oldest() {
        return Math.min(base().index() + 1, Math.max(keptFrom, lostUpTo + 1));
    }

    /** Says that the disk has every entry from an index on. */
    public void keptFrom(long index) {
        keptFrom = index;
    }

    /** Says that an entry before the base cannot be read after all. */
    void lostUpTo(long index) {
        lostUpTo = Math.max(lostUpTo, index);
    }

    public Position last() {
        return slots.getLast().position;
    }

    /** The last entry of the latest checkpoint. */
    public Position checkpoint() {
        return checkpoint;
    }

    public long commit() {
        return commit;
    }

    /**
     * The last entry that may be applied. Its commit is on disk, here or on a quorum. Otherwise, after
     * one machine has gone back in time, a replica that lost power could take an entry that it had answered for one that was never
     * committed, and let a leader with another history replace it.
     */
    public long secured() {
        return secured;
    }

    public long synced() {
        return synced;
    }

    /** The position at an index from the base to the last. */
    public Position at(long index) {
        return slot(index).position;
    }

    public boolean holds(Position position) {
        return position.index() >= base().index() && position.index() <= last().index()
                && at(position.index()).equals(position);
    }

    /** An entry, unless it has to be read from disk. */
    public @Nullable Entry cached(long index) {
        return slot(index).entry;
    }

    /** The latest members, committed or not. */
    public Membership members() {
        return members;
    }

    /** The members as of an index that is not below the latest checkpoint. */
    public Membership membersAt(long index) {
        return Objects.requireNonNull(memberships.floorEntry(index)).getValue();
    }

    /** The index as of which the latest members are known. */
    public long membersIndex() {
        return memberships.lastKey();
    }

    /** The entries of members after the checkpoint, up to an index. */
    public List<Position> memberEntriesUpTo(long index) {
        return memberships.subMap(checkpoint.index(), false, index, true).keySet().stream().map(this::at).toList();
    }

    /** The size of the entries after one index, up to and with another. */
    public long bytesBetween(long after, long upTo) {
        return slot(upTo).end - slot(after).end;
    }

    /** The size of all entries, from an arbitrary origin. */
    long endBytes() {
        return slots.getLast().end;
    }

    /** The end of the longest run of entries from an index that has about the given size. It has at least one. */
    public long endOfRun(long from, long bytes) {
        long to = from;
        while (to < last().index() && bytesBetween(from - 1, to + 1) <= bytes)
            to++;
        return to;
    }

    public void checkpointed(Position position) {
        check(holds(position) && position.index() <= commit, "a checkpoint is committed", position.index(), commit);
        checkpoint = position;
        memberships.put(position.index(), membersAt(position.index()));
        memberships.headMap(position.index()).clear();
    }

    /** Forgets the entries up to an index, as far as they are both synced and in the checkpoint. */
    public void compact(long index) {
        long newBase = Math.min(index, Math.min(synced, checkpoint.index()));
        if (newBase <= base().index()) return;
        slots.subList(0, (int) (newBase - base().index())).clear();
        evicted = Math.max(evicted, newBase);
    }

    void append(Entry entry) {
        check(entry.position().term() >= last().term(), "terms never fall", entry.position().term(), last().term());
        add(entry.summary(), entry);
    }

    void truncateAfter(long index) {
        check(index >= commit, "commit stability", index, commit);
        slots.subList((int) (index - base().index()) + 1, slots.size()).clear();
        memberships.tailMap(index, false).clear();
        members = membersAt(index);
        submitted = Math.min(submitted, index);
        synced = Math.min(synced, index);
        evicted = Math.min(evicted, index);
    }

    void commitUpTo(long index) {
        check(index <= last().index(), "only held entries are committed", index, last().index());
        commit = Math.max(commit, index);
    }

    void secureUpTo(long index) {
        secured = Math.max(secured, Math.min(index, commit));
    }

    boolean hasUnsubmitted() {
        return submitted < last().index();
    }

    /** Takes the entries for the next write. */
    List<Entry> submit() {
        List<Entry> entries = range(submitted + 1, last().index());
        submitted = last().index();
        return entries;
    }

    /** Notes that the write has ended. What was cut off meanwhile does not count. */
    void written() {
        synced = submitted;
        while (evicted < synced && bytesBetween(evicted + 1, last().index()) > cacheBytes.getAsLong())
            slot(++evicted).entry = null;
    }

    boolean isCached(long index) {
        return index > evicted;
    }

    /** Entries that are in memory. */
    List<Entry> range(long from, long to) {
        List<Entry> entries = new ArrayList<>((int) (to - from + 1));
        for (long index = from; index <= to; index++)
            entries.add(Objects.requireNonNull(cached(index)));
        return entries;
    }

    /** The last entry that can only be read from disk. */
    public long evicted() {
        return evicted;
    }

    private void add(Entry.Summary summary, @Nullable Entry entry) {
        long index = summary.position().index();
        if (!slots.isEmpty()) check(index == last().index() + 1, "a log has no gap", index, last().index());
        long before = slots.isEmpty() ? 0 : slots.getLast().end;
        slots.add(new Slot(summary.position(), before + summary.bytes() + OVERHEAD_BYTES, entry));
        if (summary.members() != null && index > checkpoint.index()) {
            members = summary.members();
            memberships.put(index, members);
        }
    }

    private Slot slot(long index) {
        return slots.get(Math.toIntExact(index - base().index()));
    }
}
