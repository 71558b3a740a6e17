package org.payledger.ledger.shard.journal;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Evicted;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** Finds transactions by their reference, and payments by their refunds, and by the charges that they have been bound to or that waited for them. No row is ever removed. */
public final class Index {
    private final Rows<Rows.Present> rows;

    Index(Store store) {
        rows = new Rows<>(store, Table.INDEXES, Rows.Present.class);
    }

    public void add(SearchBy by, String text, long time, long position) {
        rows.put(RowKeys.timed(prefix(by, text), time, position), new Rows.Present());
    }

    public Reply find(Query.Indexed query, Journal journal) {
        byte[] prefix = prefix(query.by(), query.text());
        byte[] first = query.afterPosition() >= journal.lastPosition()
                ? RowKeys.timed(prefix, query.afterTime() + 1, 0)
                : RowKeys.timed(prefix, query.afterTime(), query.afterPosition() + 1);
        TransactionPage page = new TransactionPage(query.limit(), Frames.FULL_PAGE_BYTES, journal.effort());
        List<Long> positions = rows.page(first, key -> RowKeys.startsWith(key, prefix), query.limit())
                .map(row -> RowKeys.positionOf(row.key()));
        try {
            for (long position : positions) {
                Recorded recorded = journal.read(position);
                if (recorded.time() > query.asOf()) break;
                page.add(recorded);
                if (page.full()) break;
            }
        } catch (Evicted evicted) {
            throw evicted.foreseeing(positions.stream(), journal::read);
        }
        return page.reply();
    }

    private static byte[] prefix(SearchBy by, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(1 + Long.BYTES).put((byte) by.ordinal())
                .putLong(Hashes.quick(bytes, 0, bytes.length)).array();
    }
}
