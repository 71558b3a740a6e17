package org.payledger.server.audit;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.codec.Encoder;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.shard.AccountRow;
import org.payledger.ledger.shard.RowKeys;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.Slice;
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
    private final RewrittenAccounts rewritten;
    private final Sketch sketch = new Sketch(1);
    private final StoredAccount row;
    private final Slice value = new Slice();
    private byte[] key = {};

    Interval(StoreView start, long startNanos, RewrittenAccounts rewritten, Findings findings) {
        this.start = start;
        this.startNanos = startNanos;
        this.findings = findings;
        this.rewritten = rewritten;
        row = new StoredAccount(findings);
        rewritten.clear();
    }

    StoreView start() {
        return start;
    }

    long startNanos() {
        return startNanos;
    }

    int accounts() {
        return rewritten.keys().count();
    }

    /** Takes the records that follow the start. */
    Figure.Sink sink() {
        return sketch;
    }

    /** Takes some of {@link Site#takeReplacedRows}. An account's first is its row at the start. */
    void note(Encoder replaced) {
        byte[] bytes = replaced.array();
        for (Decoder in = new Decoder(bytes, 0, replaced.size()); in.hasMore();) {
            int keyLength = in.readLength();
            int keyAt = in.skip(keyLength);
            int rowLength = in.readLength();
            int rowAt = in.skip(rowLength);
            long hash = sketch.hash(row.name(bytes, keyAt, keyLength).id);
            if (rewritten.add(hash, bytes, keyAt, keyLength) && rowLength > 0 && row.load(bytes, rowAt, rowLength)) {
                sketch.add(0, row);
                if (row.received().signum() != 0) rewritten.setReceivedAtStart(hash, row.received());
            }
        }
    }

    /** It must have been given everything up to the end of the later view. */
    void check(StoreReader end, Rights rights) {
        Keys all = rewritten.keys();
        Keys some = new Keys();
        for (int first = 0; first < all.count(); first += PREFETCHED) {
            some.clear();
            for (int i = first; i < Math.min(first + PREFETCHED, all.count()); i++)
                some.add(all.bytes(), all.offset(i), all.length(i));
            end.prefetch(Table.ACCOUNTS, some);
            for (int i = 0; i < some.count(); i++)
                subtractRow(end, some.bytes(), some.offset(i), some.length(i), rights);
        }
        if (!sketch.agrees(0)) checkEach(end, rights);
    }

    private void subtractRow(StoreReader end, byte[] keys, int from, int length, Rights rights) {
        if (key.length < length) key = Arrays.copyOf(key, 2 * length);
        System.arraycopy(keys, from, key, 0, length);
        if (!end.find(Table.ACCOUNTS, key, length, value)) return;
        if (!row.name(key, 0, length).load(value.bytes, value.offset, value.length)) return;
        sketch.subtract(0, row);
        rights.check(end, row,
                row.received().signum() == 0 ? Exact.ZERO : rewritten.receivedAtStart(sketch.hash(row.id)));
    }

    private void checkEach(StoreReader end, Rights rights) {
        Tallies tallies = new Tallies();
        new JournalReader(findings.fresh(), start).readTo(end, Long.MAX_VALUE, tallies);
        for (Tallies.Tally tally : tallies.all()) {
            byte[] rowKey = RowKeys.account(tally.account);
            byte[] stored = end.get(Table.ACCOUNTS, rowKey);
            AccountRow before = decode(tally.account, start.get(Table.ACCOUNTS, rowKey));
            Tallies.check(tally.account, tally, before, decode(tally.account, stored), findings);
            if (stored != null && row.name(rowKey, 0, rowKey.length).load(stored, 0, stored.length)) {
                rights.check(end, row, before == null ? Exact.ZERO : before.counters().received());
            }
        }
    }

    private @Nullable AccountRow decode(String account, byte @Nullable [] stored) {
        return AccountRows.decode(AccountRows.ROW, account, stored, findings);
    }

    @Override
    public void close() {
        start.close();
    }
}
