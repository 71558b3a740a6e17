package org.payledger.storage.lsm;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.lsm.bytes.Row;
import org.payledger.storage.lsm.run.JournalPage;
import org.payledger.storage.lsm.run.Shape;

/** Reads all of a store's trees. The store reads through one too, whose fields it keeps up to date. */
final class LsmView implements StoreReader {
    final TreeReader[] trees;
    final JournalTail journalTail;
    long lastPosition;
    private final Path home;
    private final JournalPage.Reader page = new JournalPage.Reader();
    private final Slice found = new Slice();
    private long journalWork;
    private boolean closed;

    LsmView(Path home, TreeReader[] trees, JournalTail journalTail, long lastPosition) {
        this.home = home;
        this.trees = trees;
        this.journalTail = journalTail;
        this.lastPosition = lastPosition;
    }

    /** Closed trees' memory is reused, so reading them could give wrong rows. */
    void requireOpen() {
        if (closed) throw new IllegalStateException("the store or view of " + home + " is closed");
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        requireOpen();
        Row row = trees[table.ordinal()].find(key, key.length);
        return row == null || row.deleted() ? null : row.copyValue();
    }

    @Override
    public boolean find(Table table, byte[] key, int keyLength, Slice value) {
        requireOpen();
        TreeReader tree = trees[table.ordinal()];
        Row row = tree.find(key, keyLength);
        if (row == null || row.deleted()) return false;
        value.set(row.value, row.valueOffset, row.valueLength);
        value.place = tree.place();
        return true;
    }

    @Override
    public boolean prefetch(Table table, Keys keys) {
        requireOpen();
        return trees[table.ordinal()].prefetch(keys);
    }

    @Override
    public void readTogether(Table table, Keys keys) {
        requireOpen();
        trees[table.ordinal()].readTogether(keys);
    }

    @Override
    public boolean isResident(Table table) {
        return trees[table.ordinal()].isResident();
    }

    @Override
    public void scan(Table table, byte[] from, RowVisitor visitor) {
        scanSince(table, from, Long.MIN_VALUE, visitor);
    }

    @Override
    public void scanSince(Table table, byte[] from, long micros, RowVisitor visitor) {
        requireOpen();
        trees[table.ordinal()].scan(from, micros, visitor);
    }

    @Override
    public void forEachValue(Table table, Consumer<Slice> visitor) {
        requireOpen();
        trees[table.ordinal()].forEachValue(row -> {
            found.set(row.value, row.valueOffset, row.valueLength);
            visitor.accept(found);
        });
    }

    @Override
    public long journalWork() {
        return journalWork;
    }

    @Override
    public long lastPosition() {
        return lastPosition;
    }

    @Override
    public boolean prefetchRecord(long position) {
        requireOpen();
        return position < 1 || position > lastPosition - lastPosition % JournalPage.RECORDS
                || trees[Shape.JOURNAL].findInMemory(JournalPage.key(position)) != null;
    }

    @Override
    public byte[] read(long position) {
        read(position, found);
        return Arrays.copyOfRange(found.bytes, found.offset, found.offset + found.length);
    }

    @Override
    public void read(long position, Slice record) {
        requireOpen();
        if (position < 1 || position > lastPosition) {
            throw new IllegalArgumentException("no position " + position + " in a journal of " + lastPosition);
        }
        int index = JournalPage.indexOf(position);
        if (position > lastPosition - lastPosition % JournalPage.RECORDS) {
            journalTail.record(index, record);
            return;
        }
        if (!page.holds(position)) {
            page.close();
            page.open(position, pageOf(position));
        }
        page.record(position, record);
    }

    private ByteBuffer pageOf(long position) {
        byte[] key = JournalPage.key(position);
        ByteBuffer inMemory = trees[Shape.JOURNAL].findInMemory(key);
        if (inMemory != null) return inMemory;
        Row row = trees[Shape.JOURNAL].find(key, key.length);
        if (row == null) throw new DamagedStore(home, "journal position " + position + " is missing");
        journalWork += row.valueLength;
        return ByteBuffer.wrap(row.value, row.valueOffset, row.valueLength).slice();
    }

    /** Puts a later reader of a tree in place of the present one. */
    void replace(int tree, TreeReader next) {
        if (tree == Shape.JOURNAL) page.close();
        trees[tree].close();
        trees[tree] = next;
    }

    void close() {
        if (closed) return;
        closed = true;
        for (TreeReader tree : trees)
            tree.close();
    }
}
