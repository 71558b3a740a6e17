package org.payledger.ledger.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ApportionmentTest {
    @Test
    void bisectionTakesWhatTheRuleTakesCentByCent() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 3000; round++) {
            List<Split> splits = IntStream.range(0, random.nextInt(2, 7))
                    .mapToObj(i -> new Split("m" + i, random.nextLong(1, 40), 0)).toList();
            long[] named = splits.stream()
                    .mapToLong(split -> random.nextInt(3) == 0 ? random.nextLong(split.amount() + 1) : 0).toArray();
            Deductions deductions = IntStream.range(0, named.length)
                    .mapToObj(i -> Deductions.of(named[i], 0, 0).naming(i, named[i]))
                    .reduce(Deductions.NONE, Deductions::plus);
            long total = random.nextLong(LongStream.of(named).sum(), Split.amountOf(splits) + 1);
            assertThat(Apportionment.of(total, splits, deductions)).as("%s of %s", total, splits)
                    .isEqualTo(centByCent(total, splits, named));
        }
    }

    @Test
    void theLargestAmountsDoNotOverflow() {
        long third = Checks.MAX_AMOUNT / 3;
        List<Split> splits = List.of(new Split("a", 2 * third, 0), new Split("b", third, 0));
        assertThat(Apportionment.of(3 * (third - 1), splits, Deductions.NONE)).containsExactly(2 * (third - 1),
                third - 1);
    }

    private static long[] centByCent(long total, List<Split> splits, long[] named) {
        long[] taken = new long[named.length];
        for (long left = total - LongStream.of(named).sum(); left > 0; left--) {
            int best = -1;
            for (int i = 0; i < taken.length; i++) {
                if (named[i] + taken[i] < splits.get(i).amount() && (best < 0
                        || (2 * taken[i] + 1) * splits.get(best).amount() < (2 * taken[best] + 1)
                                * splits.get(i).amount())) {
                    best = i;
                }
            }
            taken[best]++;
        }
        Arrays.setAll(taken, i -> taken[i] + named[i]);
        return taken;
    }
}
