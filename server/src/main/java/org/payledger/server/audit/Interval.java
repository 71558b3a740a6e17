package org.payledger.server.audit;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.codec.Encoder;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.shard.AccountRow;
import org.payledger.ledger.shard.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.storage.StoreView;

/**
 * A view, and what has followed it. Each account must have changed by exactly its entries. One {@link Sketch} takes the
 * rows that were replaced, plus the entries, less the rows at the end, and so keeps no object for an account. If it is not
 * zero, only the two views can prove a fault, and the records between them are read again to find it.
 */
final class Interval implements AutoCloseable {
    private static final int PREFETCHED = 64;

    private final StoreView start;
    private final long startNanos;
    private final Findings findings;
    private final Sketch sketch = new Sketch(1);
    /** The rights that each rewritten account had received at the start, by its hash. */
    private final LongObjectMap<Exact> received;
    private final Encoder keys = new Encoder(1 << 10);

    Interval(StoreView start, long startNanos, int expectedAccounts, Findings findings) {
        this.start = start;
        this.startNanos = startNanos;
        this.findings = findings;
        received = new LongObjectHashMap<>(2 * expectedAccounts + 1);
    }

    StoreView start() {
        return start;
    }

    long startNanos() {
        return startNanos;
    }

    int accounts() {
        return received.size();
    }

    /** Takes the records that follow the start. */
    Figure.Sink sink() {
        return sketch;
    }

    /** Takes some of {@link Site#replacedRows}. An account's first is its row at the start. */
    void note(byte[] replaced) {
        for (Decoder in = new Decoder(replaced); in.hasMore();) {
            byte[] key = in.readBytes();
            byte[] bytes = in.readBytes();
            String account = RowKeys.accountOf(key);
            long hash = sketch.hash(account);
            if (received.containsKey(hash)) continue;
            AccountRow row = decode(account, bytes.length == 0 ? null : bytes);
            if (row != null) sketch.add(0, account, row);
            received.put(hash, receivedBy(row));
            keys.writeBytes(key);
        }
    }

    /** It must have been given everything up to the end of the later view. */
    void check(StoreReader end, Rights rights) {
        List<byte[]> some = new ArrayList<>();
        for (Decoder in = new Decoder(keys.take()); in.hasMore(); some.clear()) {
            while (in.hasMore() && some.size() < PREFETCHED)
                some.add(in.readBytes());
            end.prefetch(Table.ACCOUNTS, some);
            for (byte[] key : some) {
                String account = RowKeys.accountOf(key);
                AccountRow row = decode(account, end.get(Table.ACCOUNTS, key));
                if (row == null) continue;
                sketch.subtract(0, account, row);
                // Few accounts have received any rights, which saves the others a look-up.
                rights.check(end, account, row, receivedBy(row).signum() == 0
                        ? Exact.ZERO
                        : Objects.requireNonNull(received.get(sketch.hash(account))));
            }
        }
        if (!sketch.agrees(0)) checkEach(end, rights);
    }

    private void checkEach(StoreReader end, Rights rights) {
        Tallies tallies = new Tallies();
        new JournalReader(findings.fresh(), start).readTo(end, Long.MAX_VALUE, tallies);
        for (Tallies.Tally tally : tallies.all()) {
            byte[] key = RowKeys.account(tally.account);
            AccountRow before = decode(tally.account, start.get(Table.ACCOUNTS, key));
            AccountRow after = decode(tally.account, end.get(Table.ACCOUNTS, key));
            Tallies.check(tally.account, tally, before, after, findings);
            if (after != null) rights.check(end, tally.account, after, receivedBy(before));
        }
    }

    private @Nullable AccountRow decode(String account, byte @Nullable [] row) {
        return AccountRows.decode(AccountRows.ROW, account, row, findings);
    }

    private static Exact receivedBy(@Nullable AccountRow row) {
        return row == null ? Exact.ZERO : row.counters().received();
    }

    @Override
    public void close() {
        start.close();
    }
}
