package org.payledger.consensus.checkpoint;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.core.Lag;
import org.payledger.consensus.core.RaftLog;

/**
 * The hashes of the entries from the last that a member was known to hold. They pass from checkpoint to checkpoint while it is away,
 * so that it can compare its history with the group's after those entries have gone.
 *
 * @param first the index of the first hash
 */
public record Trail(int node, long first, List<Long> hashes) {
    /** A member that has fallen silent is sent entries for a second more, which is far fewer than these. */
    private static final int MARGIN = 2 * Lag.FAR;
    /** Keeps a manifest small enough to send. */
    private static final int MOST_HASHES = 1 << 18;

    public Trail {
        hashes = List.copyOf(hashes);
    }

    /**
     * A member's trail up to an index.
     *
     * @param held how far the member is known to have the log, or 0
     * @param openedAt where this replica's log ended when it started. It has forgotten what the member took up to there
     */
    public static Trail of(int node, long held, long openedAt, @Nullable Trail before, RaftLog log, long upTo) {
        long base = log.base().index();
        boolean goesOn = before != null && (held <= before.first || held < base);
        Trail start = before != null && goesOn ? before : new Trail(node, Math.clamp(held, base, upTo), List.of());
        List<Long> hashes = new ArrayList<>(start.hashes);
        long end = Math.min(upTo, Math.max(start.first, openedAt) + MARGIN - 1);
        for (long index = start.last() + 1; index >= base && index <= end && hashes.size() < MOST_HASHES; index++)
            hashes.add(log.at(index).hash());
        return new Trail(node, start.first, hashes);
    }

    boolean contradicts(RaftLog log) {
        long index = Math.min(log.commit(), last());
        return covers(log, index) && !agrees(log, index);
    }

    boolean confirms(RaftLog log) {
        long index = Math.max(log.commit(), first);
        return covers(log, index) && agrees(log, index);
    }

    private long last() {
        return first + hashes.size() - 1;
    }

    private boolean covers(RaftLog log, long index) {
        return index >= Math.max(first, log.base().index()) && index <= Math.min(last(), log.last().index());
    }

    private boolean agrees(RaftLog log, long index) {
        return hashes.get((int) (index - first)) == log.at(index).hash();
    }
}
