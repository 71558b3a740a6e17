package org.payledger.ledger.shard;

/**
 * The rules that a log entry is applied by, oldest first. Each entry names its own, so a replica that is upgraded with
 * part of its log unapplied makes the same rows of it as the replicas that applied it before the upgrade.
 */
public enum RuleVersion {
    /** Releases 0.1.0 and 0.2.0. */
    V0_2, V0_3, V0_4;

    /** What this release writes into new entries. */
    public static final RuleVersion LATEST = V0_4;

    public boolean atLeast(RuleVersion other) {
        return compareTo(other) >= 0;
    }
}
