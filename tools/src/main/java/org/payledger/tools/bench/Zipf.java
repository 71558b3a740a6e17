package org.payledger.tools.bench;

import java.util.random.RandomGenerator;

/** Draws ranks from 0, each with a weight of one over one more than itself. */
final class Zipf {
    private final double[] cumulative;
    /** For each equal slice of the total weight, its first rank. A search from there takes two steps on average. */
    private final int[] firstOfSlice;

    Zipf(int ranks) {
        cumulative = new double[ranks];
        firstOfSlice = new int[ranks];
        double sum = 0;
        for (int rank = 0; rank < ranks; rank++) {
            sum += 1.0 / (rank + 1);
            cumulative[rank] = sum;
        }
        for (int slice = 1; slice < ranks; slice++) {
            firstOfSlice[slice] = search(firstOfSlice[slice - 1], (double) slice / ranks);
        }
    }

    int draw(RandomGenerator random) {
        double share = random.nextDouble();
        return search(firstOfSlice[(int) (share * firstOfSlice.length)], share);
    }

    private int search(int from, double share) {
        double weight = share * cumulative[cumulative.length - 1];
        int rank = from;
        while (cumulative[rank] < weight)
            rank++;
        return rank;
    }
}
