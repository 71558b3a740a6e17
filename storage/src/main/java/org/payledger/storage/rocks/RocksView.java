package org.payledger.storage.rocks;

import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.Table;
import org.payledger.storage.StoreView;
import org.rocksdb.ReadOptions;
import org.rocksdb.Snapshot;

/** A RocksDB snapshot. */
final class RocksView implements StoreView {
    private final Database database;
    private final long lastPosition;
    private final Snapshot snapshot;
    private final ReadOptions options;

    RocksView(Database database, long lastPosition) {
        database.retain();
        this.database = database;
        this.lastPosition = lastPosition;
        snapshot = database.db.getSnapshot();
        options = new ReadOptions().setSnapshot(snapshot);
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        return database.get(options, database.family(table), key);
    }

    @Override
    public void scan(Table table, byte[] from, RowVisitor visitor) {
        database.scan(options, table, from, visitor);
    }

    @Override
    public long lastPosition() {
        return lastPosition;
    }

    @Override
    public byte[] read(long position) {
        return database.read(options, position, lastPosition);
    }

    @Override
    public void close() {
        if (!options.isOwningHandle()) return;
        options.close();
        database.db.releaseSnapshot(snapshot);
        database.release();
    }
}
