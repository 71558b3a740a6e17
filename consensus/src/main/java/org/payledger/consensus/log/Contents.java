package org.payledger.consensus.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a log's records add up to, and where each entry lies. Writing and recovery both build it record by record. */
final class Contents {
    /**
     * Where an entry's record lies.
     *
     * @param before how many bytes of log came before it, from an arbitrary origin
     */
    record Slot(long term, Segment segment, int offset, int length, long before) {}

    private final List<Slot> slots = new ArrayList<>();
    private final NavigableMap<Long, Entry.Members> configurations = new TreeMap<>();
    private Change.@Nullable Start start;
    private Vote vote = Vote.NONE;
    private long firstIndex = 1;
    private long bytes;

    synchronized void add(long term, long index, Segment segment, int offset, int length) {
        if (index != firstIndex + slots.size()) {
            throw new IllegalStateException("entry " + index + " cannot follow entry " + lastIndex());
        }
        slots.add(new Slot(term, segment, offset, length, bytes));
        // A batch is padded to a page, and this counts what the log takes on disk.
        bytes += offset % Batch.PAGE_BYTES == Batch.HEADER_BYTES ? Batch.roundUp(length) : length;
        segment.highestIndex = Math.max(segment.highestIndex, index);
    }

    synchronized void add(Change change, Segment segment) {
        switch (change) {
            case Change.Start opened -> {
                if (start == null) firstIndex = opened.nextIndex();
                start = opened;
                vote = opened.vote();
            }
            case Change.Voted(Vote cast) -> vote = cast;
            case Change.Reconfigured(long term, long index, Configuration configuration) -> {
                add(term, index, segment, 0, 0);
                configurations.put(index, new Entry.Members(term, index, configuration));
            }
            case Change.Cut(long nextIndex) -> {
                slots.subList(Math.clamp(nextIndex - firstIndex, 0, slots.size()), slots.size()).clear();
                configurations.tailMap(nextIndex, true).clear();
                firstIndex = Math.min(firstIndex, nextIndex);
            }
            case Change.Reset(long nextIndex) -> {
                slots.clear();
                configurations.clear();
                firstIndex = nextIndex;
            }
        }
    }

    /** Forgets the entries of the oldest segment. */
    synchronized void forget(Segment oldest) {
        int count = 0;
        while (count < slots.size() && slots.get(count).segment().number == oldest.number)
            count++;
        slots.subList(0, count).clear();
        firstIndex += count;
        configurations.headMap(firstIndex, false).clear();
    }

    /** The record that would open a new segment now, or null if no segment has been seen. */
    synchronized Change.@Nullable Start restate() {
        return start == null ? null : new Change.Start(start.logId(), start.self(), vote, lastIndex() + 1);
    }

    synchronized Vote vote() {
        return vote;
    }

    synchronized long firstIndex() {
        return firstIndex;
    }

    synchronized long lastIndex() {
        return firstIndex + slots.size() - 1;
    }

    synchronized Position last() {
        return slots.isEmpty() ? Position.START : new Position(slots.getLast().term(), lastIndex());
    }

    synchronized @Nullable Slot slot(long index) {
        return index < firstIndex || index > lastIndex() ? null : slots.get((int) (index - firstIndex));
    }

    synchronized long bytesAfter(long index) {
        Slot next = slot(Math.max(index + 1, firstIndex));
        return next == null ? 0 : bytes - next.before();
    }

    synchronized Entry.@Nullable Members membersAt(long index) {
        Map.Entry<Long, Entry.Members> found = configurations.floorEntry(index);
        return found == null ? null : found.getValue();
    }

    synchronized List<Entry.Members> memberChanges() {
        return List.copyOf(configurations.values());
    }
}
