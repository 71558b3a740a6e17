package org.payledger.ledger.model;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.payledger.codec.Exact;

/**
 * Takes a total from a payment's splits. Each first gives the refunds that name it. The rest goes a cent at a time to the
 * split with the smallest {@code (2t + 1) / amount}, where {@code t} is what that step has taken from it so far. This is
 * Sainte-Laguë's method, under which no split gives less when the total grows.
 */
final class Apportionment {
    private final List<Split> splits;
    private final long whole;
    private final long[] named;

    private Apportionment(List<Split> splits) {
        this.splits = splits;
        whole = Split.amountOf(splits);
        named = new long[splits.size()];
    }

    /** What each split gives of a total, which is at most the sum of their amounts. */
    static long[] of(long total, List<Split> splits, Deductions deductions) {
        if (splits.size() == 1) return new long[]{total};
        return new Apportionment(splits).divide(total, deductions);
    }

    private long[] divide(long total, Deductions deductions) {
        long rest = total;
        for (int i = 0; i < named.length; i++) {
            Exact most = Exact.valueOf(Math.min(rest, splits.get(i).amount()));
            named[i] = deductions.naming(i).min(most).max(Exact.ZERO).longValueExact();
            rest -= named[i];
        }
        long[] taken = atLevel(highestLevelWithin(rest));
        // From one level to the next no split gains two cents, so each is needed at most once here.
        IntStream.range(0, taken.length).filter(i -> taken[i] < room(i)).boxed()
                .sorted((one, other) -> priority(taken[one], other).compareTo(priority(taken[other], one)))
                .limit(rest - LongStream.of(taken).sum()).toList().forEach(i -> taken[i]++);
        Arrays.setAll(taken, i -> taken[i] + named[i]);
        return taken;
    }

    private long highestLevelWithin(long total) {
        long low = 0;
        for (long high = total == 0 ? 0 : whole; low < high;) {
            long middle = (low + high + 1) >>> 1;
            if (LongStream.of(atLevel(middle)).sum() <= total) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Each split's share of so much of the whole, rounded half up, as far as it has room. */
    private long[] atLevel(long level) {
        return IntStream.range(0, named.length).mapToLong(i -> Math.min(room(i),
                BigInteger.valueOf(2 * splits.get(i).amount()).multiply(BigInteger.valueOf(level))
                        .add(BigInteger.valueOf(whole)).divide(BigInteger.valueOf(2 * whole)).longValueExact()))
                .toArray();
    }

    private long room(int split) {
        return splits.get(split).amount() - named[split];
    }

    /** One side of the comparison of two quotients, multiplied by the other's divisor. */
    private BigInteger priority(long taken, int other) {
        return BigInteger.valueOf(2 * taken + 1).multiply(BigInteger.valueOf(splits.get(other).amount()));
    }
}
