package org.payledger.consensus.checkpoint;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.RaftLog;

/**
 * The positions of a log's latest entries of members. A leader logs one before it counts a member that has been far behind. So that
 * member can compare its history with the group's there, though its {@link Trail} has ended long before.
 *
 * @param after the index after which none is missing
 */
public record Landmarks(long after, List<Position> positions) {
    private static final int MOST = 1000;

    public Landmarks {
        positions = List.copyOf(positions);
    }

    /** Those of a log up to an index, given those of its checkpoint. */
    public static Landmarks of(@Nullable Landmarks checkpointed, RaftLog log, long upTo) {
        List<Position> all = new ArrayList<>(checkpointed == null ? List.of() : checkpointed.positions);
        all.addAll(log.memberEntriesUpTo(upTo));
        int dropped = all.size() - MOST;
        if (dropped > 0) return new Landmarks(all.get(dropped - 1).index(), all.subList(dropped, all.size()));
        return new Landmarks(checkpointed == null ? log.checkpoint().index() : checkpointed.after, all);
    }

    /** Whether the last of a member's own is known not to be among these, which must reach at least as far. */
    boolean contradict(Landmarks own) {
        return !own.positions.isEmpty() && own.positions.getLast().index() > after
                && !positions.contains(own.positions.getLast());
    }
}
