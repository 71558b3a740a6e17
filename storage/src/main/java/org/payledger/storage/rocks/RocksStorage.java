package org.payledger.storage.rocks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDB;

/** The options and the block cache that a node's databases share. */
public final class RocksStorage implements Storage {
    static {
        RocksDB.loadLibrary();
    }

    final DBOptions options = new DBOptions().setCreateIfMissing(true).setCreateMissingColumnFamilies(true)
            .setAtomicFlush(true).setAvoidFlushDuringShutdown(true).setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8));
    final ColumnFamilyOptions family;
    final AtomicInteger openStores = new AtomicInteger();
    private final long memoryBytes;
    private final LRUCache cache;
    private final BloomFilter filter = new BloomFilter(12);

    public RocksStorage(long memoryBytes) {
        this.memoryBytes = memoryBytes;
        cache = new LRUCache(memoryBytes / 2);
        // Memtables never fill by themselves: the store flushes them, so that a checkpoint has an exact end.
        family = new ColumnFamilyOptions().setWriteBufferSize(16L << 30).setArenaBlockSize(64 << 10)
                .setMaxWriteBufferNumber(4).setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setTableFormatConfig(new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(filter));
    }

    long bufferBytesPerStore() {
        return Math.min(128 << 20, memoryBytes / 4 / Math.max(1, openStores.get()));
    }

    @Override
    public DurableStore open(Path directory) {
        try {
            return new RocksStore(this, directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        family.close();
        options.close();
        filter.close();
        cache.close();
    }
}
