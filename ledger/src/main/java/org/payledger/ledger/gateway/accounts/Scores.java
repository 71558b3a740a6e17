package org.payledger.ledger.gateway.accounts;

import org.payledger.ledger.model.Hashes;

/**
 * A small number for each of the accounts that were named lately, in at most a megabyte. It is only a hint: an account may
 * be forgotten early, or taken for another.
 */
final class Scores {
    private static final int WAYS = 4;
    private static final int MAX_CELLS = 1 << 17;
    private static final int TICKS_PER_LIFE = 8;
    private static final int TICK_MASK = 0xFF_FFFF;
    private static final int SCORE_MASK = 0xFF;

    private final long tickMicros;
    /** Each holds 32 bits of an account's hash, 24 of the tick when it was last set, and 8 of its score. */
    private long[] cells = new long[16 * WAYS];

    /** @param lifeMicros how long a score lasts after it was set */
    Scores(long lifeMicros) {
        tickMicros = Math.max(1, lifeMicros / TICKS_PER_LIFE);
    }

    /** Zero for an account that is not known. */
    int get(String account, long nowMicros) {
        int hash = hash(account);
        long cell = cells[place(hash, nowMicros)];
        return hash(cell) == hash && isAlive(cell, nowMicros) ? (int) cell & SCORE_MASK : 0;
    }

    void set(String account, int score, long nowMicros) {
        int hash = hash(account);
        int at = place(hash, nowMicros);
        if (hash(cells[at]) != hash) {
            if (score == 0) return;
            if (isAlive(cells[at], nowMicros) && cells.length < MAX_CELLS) {
                grow(nowMicros);
                at = place(hash, nowMicros);
            }
        }
        cells[at] = (long) hash << 32 | (nowMicros / tickMicros & TICK_MASK) << 8 | score;
    }

    /** The cell that has this hash, or else the one of its bucket that is least worth keeping. */
    private int place(int hash, long nowMicros) {
        int first = hash * WAYS & (cells.length - 1);
        for (int at = first; at < first + WAYS; at++) {
            if (hash(cells[at]) == hash) return at;
        }
        int oldest = first;
        for (int at = first + 1; at < first + WAYS; at++) {
            if (age(cells[at], nowMicros) > age(cells[oldest], nowMicros)) oldest = at;
        }
        return oldest;
    }

    private void grow(long nowMicros) {
        long[] old = cells;
        cells = new long[2 * old.length];
        for (long cell : old) {
            if (isAlive(cell, nowMicros)) cells[place(hash(cell), nowMicros)] = cell;
        }
    }

    private boolean isAlive(long cell, long nowMicros) {
        return age(cell, nowMicros) <= TICKS_PER_LIFE;
    }

    private long age(long cell, long nowMicros) {
        return (cell & SCORE_MASK) == 0 ? TICK_MASK : (nowMicros / tickMicros - (cell >> 8)) & TICK_MASK;
    }

    private static int hash(String account) {
        return hash(Hashes.mix(account.hashCode()));
    }

    private static int hash(long cell) {
        return (int) (cell >> 32);
    }
}
