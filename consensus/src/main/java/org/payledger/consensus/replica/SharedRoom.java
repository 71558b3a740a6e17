package org.payledger.consensus.replica;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.payledger.consensus.LogRoom;

/**
 * Divides a node's {@link LogRoom}. Each replica may take what the others have left, so when it runs out, one gives its old log up
 * and the others go on. Any thread may call it.
 */
final class SharedRoom {
    private final LogRoom room;
    private final Map<Integer, Long> keptBytes = new ConcurrentHashMap<>();

    SharedRoom(LogRoom room) {
        this.room = room;
    }

    void note(int group, long bytes) {
        keptBytes.put(group, bytes);
    }

    /** The most that a group may keep. It blocks. */
    long mostBytesFor(int group) throws IOException {
        long all = allBytes();
        return room.mostBytes(all) - (all - keptBytes.getOrDefault(group, 0L));
    }

    /** The most that it may keep even for the archive or for a peer that is copying: the node's old log never takes more than it leaves free. It blocks. */
    long utmostBytesFor(int group) throws IOException {
        return keptBytes.getOrDefault(group, 0L) + (room.freeBytes() - allBytes()) / 2;
    }

    private long allBytes() {
        return keptBytes.values().stream().mapToLong(Long::longValue).sum();
    }
}
