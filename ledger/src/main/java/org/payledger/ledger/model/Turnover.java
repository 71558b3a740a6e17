package org.payledger.ledger.model;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.codec.Since;

/**
 * The gross debits and credits of a shard's journal, up to and including one record.
 *
 * @param position 0 before the first record
 * @param pendingFees what processors had yet to confirm of each currency's fees. Null if the record is from before cluster version 8
 */
public record Turnover(long position, long time, List<Row> rows, @Since(8) @Nullable List<Total> pendingFees) {
    public static final Turnover NONE = new Turnover(0, 0, List.of(), null);

    /** Of all accounts of one kind and currency. Neither sum is negative. */
    public record Row(AccountKind kind, String currency, Exact debits, Exact credits) {}
}
