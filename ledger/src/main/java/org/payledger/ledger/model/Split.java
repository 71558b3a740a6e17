package org.payledger.ledger.model;

import java.math.BigInteger;
import java.util.List;

/** One merchant's share of a payment, and the platform's fee on it. */
public record Split(String merchant, long amount, long fee) {
    public static final int MAX = 64;

    public Split {
        Checks.requireFee(amount, fee);
    }

    /** @throws IllegalArgumentException unless these can be the splits of one payment */
    static void requireValid(List<Split> splits) {
        Checks.require(!splits.isEmpty() && splits.size() <= MAX, "splits must number from 1 to " + MAX);
        Checks.require(splits.size() == 1 || splits.stream().map(Split::merchant).distinct().count() == splits.size(),
                "splits may name a merchant only once");
        Checks.requireAmount(amountOf(splits), 1, "amount");
    }

    public static long amountOf(List<Split> splits) {
        long sum = 0;
        for (int i = 0; i < splits.size(); i++)
            sum += splits.get(i).amount;
        return sum;
    }

    public static long feeOf(List<Split> splits) {
        long sum = 0;
        for (int i = 0; i < splits.size(); i++)
            sum += splits.get(i).fee;
        return sum;
    }

    /** What is left of its fee once so much of its amount has been undone. */
    long feeKept(long undone) {
        if (undone == 0) return fee;
        return fee - BigInteger.valueOf(fee).multiply(BigInteger.valueOf(undone)).divide(BigInteger.valueOf(amount))
                .longValueExact();
    }
}
