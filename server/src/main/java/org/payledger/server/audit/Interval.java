package org.payledger.server.audit;

import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.shard.AccountRow;
import org.payledger.ledger.shard.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.storage.StoreView;

/**
 * A view, and the tallies of the records that have followed it. Each account that they touch must have changed by
 * exactly its tally. Only the two views can prove that one has not.
 */
record Interval(StoreView start, long startNanos, Tallies tallies) implements AutoCloseable {
    Interval(StoreView start, long startNanos) {
        this(start, startNanos, new Tallies());
    }

    /** Takes {@link Site#rowsRead}. An account's first is nearly always its row at the start, and saves a disk read. */
    void note(byte[] rowsRead) {
        for (Decoder in = new Decoder(rowsRead); in.hasMore();) {
            Tallies.Tally tally = tallies.get(RowKeys.accountOf(in.readBytes()));
            byte[] row = in.readBytes();
            if (tally != null && tally.firstRead == null) tally.firstRead = row;
        }
    }

    /** The tallies must cover the records up to the end of the later view. */
    void check(StoreReader end, Rights rights, Findings findings) {
        for (Tallies.Tally tally : tallies.all()) {
            String account = tally.account;
            byte[] key = RowKeys.account(account);
            AccountRow after = AccountRows.decode(AccountRows.ROW, account, end.get(Table.ACCOUNTS, key), findings);
            AccountRow before = AccountRows.decode(AccountRows.ROW, account, tally.firstRead, findings);
            if (before == null || after == null || Tallies.fault(tally, before, after) != null) {
                before = AccountRows.decode(AccountRows.ROW, account, start.get(Table.ACCOUNTS, key), findings);
                Tallies.check(account, tally, before, after, findings);
            }
            if (after != null) {
                rights.check(end, account, after, before == null ? Exact.ZERO : before.counters().received());
            }
        }
    }

    @Override
    public void close() {
        start.close();
    }
}
