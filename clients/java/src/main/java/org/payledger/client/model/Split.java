package org.payledger.client.model;

import java.util.List;

/** One merchant's share of a payment. The merchant gets {@code amount - fee}. */
public record Split(String merchant, long amount, long fee) {
    static long amountOf(List<Split> splits) {
        return splits.stream().mapToLong(Split::amount).reduce(0, Math::addExact);
    }

    static long feeOf(List<Split> splits) {
        return splits.stream().mapToLong(Split::fee).reduce(0, Math::addExact);
    }
}
