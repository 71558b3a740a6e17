package org.payledger.tools.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.codec.Fixed;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * One shard's share of what only the import needs to remember. It is in a store of its own, so that memory need not grow with the
 * history, and so that no node gets it. Each kind of row is in the table that the store tunes for such use.
 */
final class ImportIndex {
    private static final int ROWS_PER_PAGE = 8192;

    /** @param contents half of {@link OldRecord#contents} */
    record Known(@Fixed long contents, @Nullable TransactionId made) {}

    /** @param gross the sum of the sizes of the account's entries at its last check */
    private record Checked(Exact gross) {}

    private final Store store;
    private final Rows<Known> records;
    private final Rows<Checked> checks;
    private final Rows<Rows.Present> overdrawn;

    ImportIndex(Store store) {
        this.store = store;
        records = new Rows<>(store, Table.CLAIMS, Known.class);
        checks = new Rows<>(store, Table.ACCOUNTS, Checked.class);
        overdrawn = new Rows<>(store, Table.DEBTS, Rows.Present.class);
    }

    /** The shard whose index has an id. */
    static int keeperOf(OldRecord.Id id, int shards) {
        return Math.floorMod(id.hash().low() >> Integer.SIZE, shards);
    }

    @Nullable
    Known find(OldRecord.Id id) {
        return records.get(keyOf(id.hash()));
    }

    void add(OldRecord record) {
        records.put(keyOf(record.id.hash()), new Known(record.contents.high(), record.made));
    }

    /** Null if the account has never been checked. */
    @Nullable
    Exact checkedGross(String account) {
        Checked checked = checks.get(account.getBytes(UTF_8));
        return checked == null ? null : checked.gross;
    }

    void noteCheck(String account, Exact gross) {
        checks.put(account.getBytes(UTF_8), new Checked(gross));
    }

    void listOverdrawn(String account) {
        overdrawn.put(account.getBytes(UTF_8), new Rows.Present());
    }

    void unlistOverdrawn(String account) {
        byte[] key = account.getBytes(UTF_8);
        if (overdrawn.get(key) != null) overdrawn.delete(key);
    }

    /** The next accounts after one, or after the empty text, whose parts on this shard may be overdrawn. */
    List<String> overdrawnAfter(String account) {
        return overdrawn.page(RowKeys.concat(account.getBytes(UTF_8), new byte[1]), _ -> true, ROWS_PER_PAGE)
                .map(row -> new String(row.key(), UTF_8));
    }

    /** Lets the store free memory. Its time stands still, so that no row expires. */
    void tend() {
        store.advance(1, 0, LedgerRules.FOR_EVER);
    }

    private static byte[] keyOf(Digest hash) {
        return ByteBuffer.allocate(2 * Long.BYTES).putLong(hash.high()).putLong(hash.low()).array();
    }
}
