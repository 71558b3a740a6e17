package org.payledger.ledger.shard.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.codec.Exacts;
import org.payledger.ledger.model.Checks;
import org.payledger.ledger.model.Total;

/** A running sum for each currency. Adding to one allocates nothing. */
public final class CurrencyTotals {
    private final Map<String, Exacts> sums = new TreeMap<>();
    private @Nullable String latestCurrency;
    private Exacts latest = new Exacts(1);

    public void add(String currency, long high, long low) {
        if (!currency.equals(latestCurrency)) {
            latest = sums.computeIfAbsent(currency, _ -> new Exacts(1));
            latestCurrency = currency;
        }
        latest.add(0, high, low);
    }

    public void add(String currency, Exact change) {
        add(currency, change.high(), change.low());
    }

    /** Writes the bytes of its {@link #list}, having checked that each sum is zero. */
    void writeZeros(Encoder out) {
        out.writeInt(sums.size());
        for (Map.Entry<String, Exacts> sum : sums.entrySet()) {
            Checks.invariant(sum.getValue().signum(0) == 0, "balances sum to zero", sum.getKey());
            out.writeString(sum.getKey());
            out.writeExact(Exact.ZERO);
        }
    }

    /** In order of currency. */
    public List<Total> list() {
        List<Total> totals = new ArrayList<>();
        sums.forEach((currency, sum) -> totals.add(new Total(currency, sum.get(0))));
        return totals;
    }
}
