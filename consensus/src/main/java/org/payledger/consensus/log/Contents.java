package org.payledger.consensus.log;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.HardState;
import org.payledger.consensus.core.Invariant;
import org.payledger.consensus.core.Lineage;

/** What a log's records add up to, and where each entry lies. Writing and recovery both build it record by record. */
final class Contents {
    /**
     * Where an entry's record lies.
     *
     * @param before how many bytes of log came before it, from an arbitrary origin
     */
    record Slot(Entry.Summary entry, Segment segment, int offset, int length, long before) {}

    private final List<Slot> slots = new ArrayList<>();
    private Change.@Nullable Start start;
    private HardState state = new HardState(Lineage.FIRST, 0, HardState.NO_BALLOT, false);
    private long commit;
    private long firstIndex = 1;
    private long bytes;

    synchronized void add(Change change, Segment segment, int offset, int length) {
        // A batch is padded to a page, and this counts what the log takes on disk.
        if (offset % Batch.PAGE_BYTES == Batch.HEADER_BYTES) bytes += Batch.roundUp(length) - length;
        switch (change) {
            case Change.Start opened -> {
                if (start == null) firstIndex = opened.nextIndex();
                start = opened;
                state = opened.state();
            }
            case Change.Stated(HardState stated) -> state = stated;
            case Change.Committed(long index) -> commit = Math.max(commit, index);
            case Change.Appended(Entry entry) -> {
                Invariant.check(entry.index() == lastIndex() + 1, "a log has no gap", entry.index(), lastIndex());
                slots.add(new Slot(entry.summary(), segment, offset, length, bytes));
                segment.highestIndex = Math.max(segment.highestIndex, entry.index());
            }
            case Change.Cut(long nextIndex) -> {
                slots.subList(Math.clamp(nextIndex - firstIndex, 0, slots.size()), slots.size()).clear();
                firstIndex = Math.min(firstIndex, nextIndex);
            }
            case Change.Reset(long nextIndex) -> {
                slots.clear();
                firstIndex = nextIndex;
            }
        }
        bytes += length;
    }

    /** Forgets the entries of the oldest segment. */
    synchronized void forget(Segment oldest) {
        int count = countIn(oldest);
        slots.subList(0, count).clear();
        firstIndex += count;
    }

    /** The last entry that the oldest segment still supplies, or the one before the first. */
    synchronized long lastIndexIn(Segment oldest) {
        return firstIndex + countIn(oldest) - 1;
    }

    private int countIn(Segment oldest) {
        int count = 0;
        while (count < slots.size() && slots.get(count).segment().number == oldest.number)
            count++;
        return count;
    }

    /** The record that would open a new segment now, or null if no segment has been seen. */
    synchronized Change.@Nullable Start restate() {
        return start == null ? null : new Change.Start(start.logId(), start.node(), state, lastIndex() + 1);
    }

    synchronized HardState state() {
        return state;
    }

    synchronized long commit() {
        return commit;
    }

    synchronized long firstIndex() {
        return firstIndex;
    }

    synchronized long lastIndex() {
        return firstIndex + slots.size() - 1;
    }

    synchronized @Nullable Slot slot(long index) {
        return index < firstIndex || index > lastIndex() ? null : slots.get((int) (index - firstIndex));
    }

    synchronized long bytesAfter(long index) {
        Slot next = slot(Math.max(index + 1, firstIndex));
        return next == null ? 0 : bytes - next.before();
    }

    synchronized List<Entry.Summary> summaries() {
        return slots.stream().map(Slot::entry).toList();
    }
}
