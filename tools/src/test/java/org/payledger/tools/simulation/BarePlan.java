package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.tools.chaos.load.Population;

/**
 * The sizes and settings of one run of {@link BareShards}.
 *
 * @param spareShards how many more stand by, with no slots
 * @param sharedFromParts from how many parts an account is read by a sweeper
 * @param stories how many are told during the faults
 */
record BarePlan(Theme theme, LedgerRules rules, int shards, int spareShards, int sharedFromParts,
        boolean needlessMending,
        Population people, int stories) {
    static final Duration LONG_STOP = Duration.ofDays(8);
    /** The latest frame arrives in 4 s, and the janitors need a few rounds after it. */
    static final Duration SETTLING = Duration.ofSeconds(9);

    /** What a run has besides its traffic and its faults. Consecutive seeds take these in turn. */
    enum Theme {
        PLAIN, SCRAMBLE, KEYS_EXPIRE, DATES_JUMP, CROWD, LONG_STOP, RESTORE, API_KEYS, HOARD
    }

    private static final List<Theme> TURNS = List.of(Theme.PLAIN, Theme.KEYS_EXPIRE, Theme.DATES_JUMP, Theme.SCRAMBLE,
            Theme.RESTORE, Theme.API_KEYS, Theme.SCRAMBLE, Theme.LONG_STOP);

    static BarePlan draw(long seed, RandomGenerator random) {
        Theme theme = seed % 29 == 9
                ? Theme.HOARD
                : seed % 17 == 10 ? Theme.CROWD : TURNS.get(Math.floorMod(seed, TURNS.size()));
        LedgerRules usual = LedgerRules.defaults(random.nextLong());
        boolean brief = theme == Theme.KEYS_EXPIRE;
        var rules = new LedgerRules(usual.ledgerId(),
                brief ? random.nextLong(300_000, 2_000_000) : usual.windowMicros(),
                brief ? 45_000_000 : usual.retentionMicros(), random.nextBoolean() ? 500_000 : usual.pendingMicros(),
                random.nextBoolean() ? random.nextLong(1, 500_000) : usual.idleMicros());
        return new BarePlan(theme, rules, random.nextInt(theme == Theme.SCRAMBLE ? 2 : 1, 5),
                theme == Theme.API_KEYS ? 2 : random.nextInt(3),
                random.nextInt(1, 5),
                random.nextInt(8) == 0,
                new Population(2, 1, random.nextInt(1, 4), random.nextInt(1, 3), random.nextInt(2, 8)),
                theme == Theme.CROWD ? 150 : theme == Theme.SCRAMBLE ? 2 : random.nextInt(5, 40));
    }

    Duration allowance() {
        return SETTLING.minusSeconds(1).plus(theme == Theme.LONG_STOP ? LONG_STOP : Duration.ZERO);
    }
}
