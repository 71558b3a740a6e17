package org.payledger.ledger.shard;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.model.Total;

/** A running sum for each currency. Adding to one allocates nothing. */
final class CurrencyTotals {
    private static final class Sum {
        final String currency;
        long high;
        long low;

        Sum(String currency) {
            this.currency = currency;
        }

        Exact value() {
            return new Exact(high, low);
        }
    }

    private final Map<String, Sum> sums = new TreeMap<>();
    private @Nullable Sum latest;

    void add(String currency, long high, long low) {
        if (latest == null || !latest.currency.equals(currency)) latest = sums.computeIfAbsent(currency, Sum::new);
        Exact next = latest.value().add(new Exact(high, low));
        latest.high = next.high();
        latest.low = next.low();
    }

    void add(String currency, Exact change) {
        add(currency, change.high(), change.low());
    }

    /** In order of currency. */
    List<Total> list() {
        return sums.values().stream().map(sum -> new Total(sum.currency, sum.value())).toList();
    }
}
