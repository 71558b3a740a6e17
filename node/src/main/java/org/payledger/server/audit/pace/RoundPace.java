package org.payledger.server.audit.pace;

import java.time.Duration;

/**
 * How long the audit rests between rounds. Notes that overflow are dropped and their balances left to a scrub, so the
 * rounds come sooner as the notes fill faster.
 */
public final class RoundPace {
    public static final Duration LONGEST = Duration.ofSeconds(1);
    private static final Duration SHORTEST = Duration.ofMillis(50);
    /** The load may triple from one round to the next. */
    private static final double WANTED_FULLNESS = 1 / 3.0;

    private long restNanos = LONGEST.toNanos();

    public long restNanos() {
        return restNanos;
    }

    /** @param fullness the largest share of its space that any shard's notes took in the round that has ended */
    public void ended(double fullness) {
        restNanos = Math.clamp((long) (restNanos * Math.min(2, WANTED_FULLNESS / fullness)), SHORTEST.toNanos(),
                LONGEST.toNanos());
    }
}
