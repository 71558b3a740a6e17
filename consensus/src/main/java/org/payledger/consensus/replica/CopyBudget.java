package org.payledger.consensus.replica;

import java.util.HashMap;
import java.util.Map;
import org.payledger.consensus.LogRoom;

/** The heap and the disk that all of a node's {@link Transfer}s share. A group has one at a time. Any thread may call it. */
final class CopyBudget {
    /**
     * @param askedBytes what has been asked of the source and not yet written, which waits in the heap of either node
     * @param lackingBytes what it has yet to write
     */
    private record Use(int source, long askedBytes, long lackingBytes) {}

    private final long mostAskedBytes;
    private final Map<Integer, Use> uses = new HashMap<>();

    CopyBudget(long mostAskedBytes) {
        this.mostAskedBytes = mostAskedBytes;
    }

    /** Sets room aside for a copy. If there is too little, it returns how much more is needed, and otherwise 0. */
    synchronized long reserve(int group, int source, long lackingBytes, long freeBytes) {
        uses.remove(group);
        long lacking = lackingBytes + uses.values().stream().mapToLong(Use::lackingBytes).sum();
        long shortBytes = lackingBytes == 0 ? 0 : LogRoom.shortBytes(lacking, freeBytes);
        if (shortBytes == 0) uses.put(group, new Use(source, 0, lackingBytes));
        return shortBytes;
    }

    /** Whether no copy is under way, which might free room when it ends. */
    synchronized boolean isIdle() {
        return uses.isEmpty();
    }

    /** Each source may always be asked for something, so that a slow one holds up no other. */
    synchronized boolean mayAsk(int source) {
        long all = 0;
        long ofSource = 0;
        for (Use use : uses.values()) {
            all += use.askedBytes;
            if (use.source == source) ofSource += use.askedBytes;
        }
        return all < mostAskedBytes || ofSource == 0;
    }

    synchronized void note(int group, int source, long askedBytes, long lackingBytes) {
        uses.put(group, new Use(source, askedBytes, lackingBytes));
    }

    synchronized void release(int group) {
        uses.remove(group);
    }
}
