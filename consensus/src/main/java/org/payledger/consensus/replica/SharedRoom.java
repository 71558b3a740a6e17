package org.payledger.consensus.replica;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.payledger.consensus.LogRoom;

/**
 * Divides a node's {@link LogRoom}. Each replica may take what the others have left, so when it runs out, one gives its old log up
 * and the others go on. Any thread may call it.
 */
final class SharedRoom {
    /** What a group keeps beyond the log that it needs itself. */
    private record Kept(long shelvedBytes, long indexedBytes) {
        static final Kept NOTHING = new Kept(0, 0);

        long bytes() {
            return shelvedBytes + indexedBytes;
        }
    }

    private final LogRoom room;
    private final Map<Integer, Kept> kept = new ConcurrentHashMap<>();

    SharedRoom(LogRoom room) {
        this.room = room;
    }

    void note(int group, long shelvedBytes, long indexedBytes) {
        kept.put(group, new Kept(shelvedBytes, indexedBytes));
    }

    /** The most that a group may shelve. It blocks. */
    long mostBytesFor(int group) throws IOException {
        long all = sum(Kept::shelvedBytes);
        return room.mostBytes(all) - (all - kept.getOrDefault(group, Kept.NOTHING).shelvedBytes);
    }

    /** The most that it may keep for anybody, shelved or indexed: the node's old log never takes more than it leaves free. It blocks. */
    long utmostBytesFor(int group) throws IOException {
        return kept.getOrDefault(group, Kept.NOTHING).bytes() + (room.freeBytes() - sum(Kept::bytes)) / 2;
    }

    private long sum(ToLongFunction<Kept> part) {
        return kept.values().stream().mapToLong(part).sum();
    }
}
