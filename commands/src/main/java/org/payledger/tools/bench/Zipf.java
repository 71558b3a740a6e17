package org.payledger.tools.bench;

import java.util.random.RandomGenerator;

/**
 * Draws ranks from 0, each with a weight of one over one more than itself. This is Walker's alias method, so a draw
 * reads one word: a column is picked at random, and holds a share of its own rank and the rest of another.
 */
final class Zipf {
    private static final double WHOLE = 1L << 31;

    /** The other rank in the upper half, and the column's own share in the lower. */
    private final long[] columns;

    Zipf(int ranks) {
        columns = new long[ranks];
        double sum = 0;
        for (int rank = ranks; rank > 0; rank--)
            sum += 1.0 / rank;
        // The weights fall, so columns are filled from the last, and each takes what it lacks from the first unfinished.
        int giver = 0;
        double left = ranks / sum;
        for (int taker = ranks - 1; giver < taker;) {
            double own;
            if (left < 1) {
                own = left;
                columns[giver] = column(own, giver + 1);
                left = ranks / sum / (++giver + 1);
            } else {
                own = ranks / sum / (taker + 1);
                columns[taker--] = column(own, giver);
            }
            left -= 1 - own;
        }
        columns[giver] = column(1, giver);
    }

    private static long column(double share, int other) {
        return (long) other << Integer.SIZE | (long) (Math.clamp(share, 0, 1) * WHOLE);
    }

    int draw(RandomGenerator random) {
        int rank = random.nextInt(columns.length);
        long column = columns[rank];
        // This chooses without a branch, whose wrong guesses would keep the reads of several draws from overlapping.
        int isOwn = (int) (((random.nextInt() >>> 1) - (column & 0xffffffffL)) >> 63);
        return (rank & isOwn) | ((int) (column >>> Integer.SIZE) & ~isOwn);
    }
}
