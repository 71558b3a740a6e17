package org.payledger.ledger.shard.state;

import org.payledger.codec.LaterFormat;

/**
 * The rules that a log entry is applied by, oldest first. Each entry names its own, so a replica that is upgraded with
 * part of its log unapplied makes the same rows of it as the replicas that applied it before the upgrade. A cluster's
 * version is the {@link #number} of the rules that its leaders write into new entries.
 */
public enum RuleVersion {
    /** Releases 0.1.0 and 0.2.0. */
    V0_2, V0_3, V0_4, V0_5, V0_6, V0_7, V0_8, V0_9;

    /** What a new cluster starts at, and what finalizing an upgrade to this release switches on. */
    public static final RuleVersion LATEST = values()[values().length - 1];
    /** This release replays the logs of earlier rules, but serves no cluster that still writes them. */
    public static final RuleVersion OLDEST_SERVED = V0_7;
    private static final int FIRST_NUMBER = 2;

    /** @param what names the thing that has the number, for when it is that of a later release */
    public static RuleVersion numbered(int number, String what) {
        if (number > LATEST.number()) throw new LaterFormat(what + " of cluster version " + number);
        return values()[number - FIRST_NUMBER];
    }

    public int number() {
        return ordinal() + FIRST_NUMBER;
    }

    public boolean atLeast(RuleVersion other) {
        return compareTo(other) >= 0;
    }
}
