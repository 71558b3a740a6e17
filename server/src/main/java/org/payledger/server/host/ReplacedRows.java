package org.payledger.server.host;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Encoder;
import org.payledger.ledger.shard.RowKeys;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * A store that notes the account rows that its writes replace, so that the audit need not fetch them from disk again. It
 * takes notes only after it has been asked for some, and until they fill their space.
 */
public final class ReplacedRows implements Store {
    private static final int MAX_BYTES = 32 << 20;
    private static final int REMEMBERED = 1 << 10;
    private static final byte[] NO_ROW = {};

    /** The notes of the writes that came before any journal record after a position. */
    private record Page(long position, byte[] notes) {}

    private record Read(byte[] key, byte @Nullable [] row) {}

    private final Store store;
    private final Encoder notes = new Encoder(1 << 10);
    private final ArrayDeque<Page> pages = new ArrayDeque<>();
    /** Rows that were read and have not been written since, by their keys' hashes. A write nearly always finds its own. */
    private final @Nullable Read[] reads = new Read[REMEMBERED];
    private int pageBytes;
    private boolean noting;

    public ReplacedRows(Store store) {
        this.store = store;
    }

    /**
     * Hands over the notes up to a journal position at which a log entry ended. Each array holds keys and rows in turn,
     * oldest first. A new account's row is empty.
     */
    public List<byte[]> take(long position) {
        endPage();
        List<byte[]> taken = new ArrayList<>();
        while (!pages.isEmpty() && pages.getFirst().position <= position) {
            taken.add(pages.removeFirst().notes);
            pageBytes -= taken.getLast().length;
        }
        noting = true;
        return taken;
    }

    private void endPage() {
        if (notes.size() == 0) return;
        pageBytes += notes.size();
        pages.add(new Page(store.lastPosition(), notes.take()));
        if (pageBytes <= MAX_BYTES) return;
        noting = false;
        pages.clear();
        pageBytes = 0;
        Arrays.fill(reads, null);
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        byte[] row = store.get(table, key);
        if (noting && table == Table.ACCOUNTS) reads[placeOf(key)] = new Read(key, row);
        return row;
    }

    private void note(byte[] key) {
        int place = placeOf(key);
        Read read = reads[place];
        reads[place] = null;
        byte[] row = read != null && Arrays.equals(read.key, key) ? read.row : store.get(Table.ACCOUNTS, key);
        notes.writeBytes(key);
        notes.writeBytes(row == null ? NO_ROW : row);
    }

    /** A slot is already a hash of the account's id. */
    private static int placeOf(byte[] key) {
        return RowKeys.slotOf(key) & (REMEMBERED - 1);
    }

    @Override
    public void scan(Table table, byte[] from, RowVisitor visitor) {
        store.scan(table, from, visitor);
    }

    @Override
    public long lastPosition() {
        return store.lastPosition();
    }

    @Override
    public byte[] read(long position) {
        return store.read(position);
    }

    @Override
    public void put(Table table, byte[] key, byte[] value) {
        if (noting && table == Table.ACCOUNTS) note(key);
        store.put(table, key, value);
    }

    @Override
    public void delete(Table table, byte[] key) {
        store.delete(table, key);
    }

    @Override
    public void prefetch(Table table, List<byte[]> keys) {
        store.prefetch(table, keys);
    }

    @Override
    public long append(byte[] record) {
        return store.append(record);
    }

    @Override
    public void advance(long nowMicros, long expiredBeforeMicros, long lifeMicros) {
        endPage();
        store.advance(nowMicros, expiredBeforeMicros, lifeMicros);
    }
}
