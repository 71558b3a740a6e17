package org.payledger.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZipfTest {
    private static final int DRAWS = 1_000_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 1000})
    void drawsEachRankByItsWeight(int ranks) {
        var zipf = new Zipf(ranks);
        var random = new SplittableRandom(1);
        double[] counts = new double[ranks];
        for (int i = 0; i < DRAWS; i++)
            counts[zipf.draw(random)]++;
        double sum = IntStream.rangeClosed(1, ranks).mapToDouble(rank -> 1.0 / rank).sum();
        for (int rank = 0; rank < ranks; rank++) {
            double expected = DRAWS / sum / (rank + 1);
            assertThat(counts[rank]).as("rank %d", rank).isCloseTo(expected, within(5 * Math.sqrt(expected)));
        }
    }
}
