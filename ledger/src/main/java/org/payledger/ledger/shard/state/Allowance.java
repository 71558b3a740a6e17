package org.payledger.ledger.shard.state;

import java.util.function.Supplier;

/**
 * How much work one log entry may still spend on large payments. An entry's bytes are bounded, but a small command can go
 * through thousands of rows, on every replica at once. So once the allowance is spent, such a command is told to come again.
 * The first of an entry always runs, and a light one is never put off. Work is counted in rows, alike on every replica.
 */
public final class Allowance {
    /** The work of a notice that has waited, beside what its payment's size adds. */
    public static final int PER_NOTICE = 10;

    private static final long PER_ENTRY = 20_000;
    private static final long LIGHT = 48;

    private long left = Long.MAX_VALUE;
    private boolean mayPause = true;

    void enter(RuleVersion version) {
        left = version.atLeast(RuleVersion.V0_7) ? PER_ENTRY : Long.MAX_VALUE;
    }

    /** Whether a command that may take so much work must wait for another entry. */
    public boolean putsOff(long mostWork) {
        return mayPause && left <= 0 && mostWork > LIGHT;
    }

    /** Runs steps that belong in one entry. Their work is counted, but none of them is put off. */
    public <T> T withoutPause(Supplier<T> steps) {
        mayPause = false;
        try {
            return steps.get();
        } finally {
            mayPause = true;
        }
    }

    /** For work that is known beforehand: counts it, or returns false if it is put off. */
    public boolean take(long work) {
        if (putsOff(work)) return false;
        spend(work, work);
        return true;
    }

    /** Counts the work of a command, unless it could only have been light. */
    public void spend(long work, long mostWork) {
        if (mostWork > LIGHT) left -= work;
    }
}
