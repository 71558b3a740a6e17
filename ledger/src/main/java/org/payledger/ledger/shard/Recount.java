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
    /** A pass that takes longer may outlast the request that started it. */
    private static final long SLOW_MICROS = 2_000_000;
    /** For this long, a slow pass serves that request's retries, and an unfinished one may go on. */
    private static final long RETRY_MICROS = 30_000_000;

    private final Rows<AccountRow> rows;
    private final Header header;
    private CurrencyTotals sums = new CurrencyTotals();
    /** The first row that the pass has not counted. It is empty between passes. */
    private byte[] next = RowKeys.FIRST;
    private long began;
    private long advanced;
    private List<Total> lastTotals = List.of();
    /** The last pass serves the snapshots of earlier times than this. */
    private long servesBefore;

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
        advanced = header.clock;
    }

    Reply answer(Query.Recount query) {
        if (query.after() >= servesBefore) advance();
        return query.after() < servesBefore ? new Reply.Totals(lastTotals) : Reply.LATER;
    }

    private void advance() {
        if (next.length == 0 || header.clock - advanced > RETRY_MICROS) {
            next = RowKeys.FIRST;
            sums = new CurrencyTotals();
            began = header.clock;
        }
        advanced = header.clock;
        Rows.Page<AccountRow> page = rows.page(next, _ -> true, ROWS_PER_PAGE);
        page.rows().forEach(row -> sums.add(row.value().currency(), row.value().sums().balance()));
        next = page.next();
        if (next.length > 0) return;
        lastTotals = sums.list();
        servesBefore = header.clock - began > SLOW_MICROS ? header.clock + RETRY_MICROS : began;
    }
}
