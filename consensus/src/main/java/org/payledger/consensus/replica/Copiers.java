package org.payledger.consensus.replica;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.payledger.consensus.core.Raft;

/**
 * The peers that have lately said that they are {@linkplain Request.Copying copying a checkpoint}. Whoever leads, a replica keeps
 * that checkpoint if it has it, and the log after it.
 */
final class Copiers {
    /** @param heldBefore how far the peer was known to have the log, which may be from before it lost its disk */
    private record Copy(long index, long heldBefore, long heardAt) {}

    /** Long enough for the peer to reboot. */
    private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final Raft raft;
    private final Map<Integer, Copy> copies = new TreeMap<>();

    Copiers(Raft raft) {
        this.raft = raft;
    }

    /** Returns whether this replica has the log after the checkpoint. */
    boolean hear(int node, long index, long now) {
        copies.put(node, new Copy(index, raft.heldBy(node), now));
        return hasLogAfter(index);
    }

    /** The indexes of the checkpoints that are still being copied, and that the log still reaches. */
    List<Long> indexes(long now) {
        copies.entrySet().removeIf(each -> {
            Copy copy = each.getValue();
            return now - copy.heardAt > PATIENCE_NANOS || !hasLogAfter(copy.index)
                    || raft.heldBy(each.getKey()) > Math.max(copy.index, copy.heldBefore);
        });
        return copies.values().stream().map(Copy::index).toList();
    }

    private boolean hasLogAfter(long index) {
        return index + 1 >= raft.log().oldest();
    }
}
