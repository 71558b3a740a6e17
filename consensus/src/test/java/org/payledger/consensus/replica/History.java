package org.payledger.consensus.replica;

import java.util.HashMap;
import java.util.Map;
import org.payledger.consensus.core.Invariants;

/** What the replicas of one lineage have applied and acknowledged. */
final class History {
    final Invariants invariants = new Invariants();

    private final Map<Integer, Long> hashes = new HashMap<>();
    private int acknowledged;

    /** How many lines a diary must have to hold every acknowledged one. */
    int acknowledged() {
        return acknowledged;
    }

    void applied(Diary diary) {
        int count = diary.lines().size();
        if (hashes.computeIfAbsent(count, diary::hash) != diary.hash(count)) {
            throw new AssertionError("State machine safety is broken at line " + count);
        }
    }

    void acknowledge(Diary diary) {
        acknowledged = Math.max(acknowledged, diary.lines().size());
    }

    boolean isKeptBy(Diary diary) {
        return diary.lines().size() >= acknowledged
                && hashes.getOrDefault(acknowledged, 0L) == diary.hash(acknowledged);
    }
}
