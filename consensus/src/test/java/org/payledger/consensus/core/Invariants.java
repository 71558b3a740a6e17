package org.payledger.consensus.core;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The protocol's invariants for the replicas of one lineage, checked against all that any of them has ever known. */
public final class Invariants {
    /** An entry, and the term of the first replica that knew it to be committed. */
    private record Commit(Position position, long term) {}

    private final Map<Long, Leader> leaders = new HashMap<>();
    private final NavigableMap<Long, Commit> commits = new TreeMap<>();

    /** The last index that any replica has known to be committed. */
    public long committed() {
        return commits.isEmpty() ? 0 : commits.lastKey();
    }

    public void check(Raft raft) {
        RaftLog log = raft.log();
        for (long index = Math.max(committed() + 1, log.base().index()); index <= log.commit(); index++)
            commits.put(index, new Commit(log.at(index), raft.term()));
        // A position's hash covers all that is before it.
        Commit known = commits.get(log.commit());
        require(known == null || known.position.equals(log.at(log.commit())), "Commit agreement", raft);
        Leader leader = raft.leadership();
        if (leader == null) return;
        Leader earlier = leaders.putIfAbsent(raft.term(), leader);
        require(earlier == null || earlier.equals(leader), "Single leader", raft);
        if (earlier != null) return;
        commits.descendingMap().values().stream().filter(commit -> commit.term < raft.term()).findFirst()
                .ifPresent(commit -> require(commit.position.index() < log.base().index() || log.holds(commit.position),
                        "Leader completeness", raft));
    }

    private static void require(boolean holds, String name, Raft raft) {
        if (!holds) throw new AssertionError(name + " is broken on node " + raft.self + " in term " + raft.term());
    }
}
