package org.payledger.ledger.shard;

import java.util.Arrays;
import java.util.List;
import org.payledger.ledger.model.Total;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Adds up the stored balances a page at a time, for snapshots. The running totals would not show a row that was changed
 * behind the ledger's back. Postings to rows that a pass has already counted are added to it, so a pass ends with the
 * exact sum at that moment, however long it took. It is not replicated, and no command depends on it.
 */
final class Recount {
    private static final int ROWS_PER_PAGE = 2000;
    /** A snapshot waits for a fresh pass over this many rows. A larger shard is counted all the time instead. */
    private static final int MOST_AWAITED_ROWS = 100_000;

    private final Rows<AccountRow> rows;
    private final Header header;
    private CurrencyTotals sums = new CurrencyTotals();
    /** The first row that the pass has not counted. It is empty between passes. */
    private byte[] next = RowKeys.FIRST;
    private long counted;
    private long began;
    private boolean large;
    private List<Total> lastTotals = List.of();
    private long lastBegan = -1;

    Recount(Store store, Header header) {
        rows = new Rows<>(store, Table.ACCOUNTS, AccountRow.class);
        this.header = header;
    }

    /** Called before an account's row is written. */
    void posted(Account account) {
        if (next.length > 0 && Arrays.compareUnsigned(account.bytes, 0, account.keyLength, next, 0, next.length) < 0) {
            account.addChangeTo(sums);
        }
    }

    byte[] cursor() {
        return next;
    }

    /** Makes a copy of a shard count the page that the shard itself would count next. */
    void skipTo(byte[] cursor) {
        next = cursor;
    }

    Reply answer(Query.Recount query) {
        if (large || lastBegan <= query.after()) advance();
        return large || lastBegan > query.after() ? new Reply.Totals(lastTotals) : Reply.LATER;
    }

    private void advance() {
        if (next.length == 0) {
            sums = new CurrencyTotals();
            counted = 0;
            began = header.clock;
        }
        Rows.Page<AccountRow> page = rows.page(next, _ -> true, ROWS_PER_PAGE);
        page.rows().forEach(row -> sums.add(row.value().currency(), row.value().sums().balance()));
        next = page.next();
        counted += page.rows().size();
        large |= counted > MOST_AWAITED_ROWS;
        if (next.length > 0) return;
        lastTotals = sums.list();
        lastBegan = began;
    }
}
