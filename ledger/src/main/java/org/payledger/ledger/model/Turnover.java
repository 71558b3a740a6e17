package org.payledger.ledger.model;

import java.util.List;
import org.payledger.codec.Exact;

/**
 * The gross debits and credits of a shard's journal, up to and including one record.
 *
 * @param position 0 before the first record
 */
public record Turnover(long position, long time, List<Row> rows) {
    public static final Turnover NONE = new Turnover(0, 0, List.of());

    /** Of all accounts of one kind and currency. Neither sum is negative. */
    public record Row(AccountKind kind, String currency, Exact debits, Exact credits) {}
}
