package org.payledger.storage.rocks;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.StoreReader.RowVisitor;
import org.payledger.ledger.store.Table;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.Disk;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;

/** A working copy of a checkpoint, in a scratch directory. It lives until the store and all its views let go. */
final class Database {
    final RocksDB db;
    private final List<ColumnFamilyHandle> families = new ArrayList<>();
    private final Path scratch;
    private final Map<String, String> uniqueNames = new HashMap<>();
    private final AtomicInteger users = new AtomicInteger(1);

    Database(RocksStorage storage, Path home, FileList files) throws IOException {
        scratch = Files.createTempDirectory(home, "live");
        for (String name : files.names()) {
            Path source = home.resolve(name);
            Path target = scratch.resolve(FileList.rocksName(name));
            if (!Files.exists(source)) throw new DamagedStore(source, "the file is missing");
            if (name.endsWith(".sst")) {
                Files.createLink(target, source);
                uniqueNames.put(FileList.rocksName(name), name);
            } else {
                Files.copy(source, target);
                Files.writeString(scratch.resolve("CURRENT"), target.getFileName() + "\n");
            }
        }
        List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
        for (Table table : Table.values()) {
            descriptors.add(new ColumnFamilyDescriptor(table.name().getBytes(StandardCharsets.UTF_8), storage.family));
        }
        descriptors.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, storage.family));
        try {
            db = RocksDB.open(storage.options, scratch.toString(), descriptors, families);
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    static byte[] journalKey(long position) {
        return ByteBuffer.allocate(Long.BYTES).putLong(position).array();
    }

    ColumnFamilyHandle family(Table table) {
        return families.get(table.ordinal());
    }

    ColumnFamilyHandle journal() {
        return families.getLast();
    }

    RuntimeException failure(RocksDBException e) {
        return e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption
                ? new DamagedStore(scratch, String.valueOf(e.getMessage()))
                : new UncheckedIOException(new IOException(e));
    }

    byte @Nullable [] get(ReadOptions options, ColumnFamilyHandle family, byte[] key) {
        try {
            return db.get(family, options, key);
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    byte[] read(ReadOptions options, long position, long lastPosition) {
        if (position < 1 || position > lastPosition) throw new IllegalArgumentException("no position " + position);
        byte[] record = get(options, journal(), journalKey(position));
        if (record == null) throw new DamagedStore(scratch, "journal position " + position + " is missing");
        return record;
    }

    void scan(ReadOptions options, Table table, byte[] from, RowVisitor visitor) {
        try (RocksIterator rows = db.newIterator(family(table), options)) {
            rows.seek(from);
            while (rows.isValid() && visitor.visit(rows.key(), rows.value()))
                rows.next();
            rows.status();
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    long lastPosition() {
        try (RocksIterator rows = db.newIterator(journal())) {
            rows.seekToLast();
            rows.status();
            return rows.isValid() ? ByteBuffer.wrap(rows.key()).getLong() : 0;
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    long total(String property) {
        try {
            return db.getAggregatedLongProperty("rocksdb." + property);
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    void startFlush() {
        try (FlushOptions flush = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
            db.flush(flush, families);
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    void awaitFlush() throws IOException {
        while (total("num-immutable-mem-table") > 0) {
            if (total("background-errors") > 0) throw new IOException("RocksDB could not flush " + scratch);
            LockSupport.parkNanos(2_000_000);
        }
    }

    /** Links the flushed files into {@code home} under their unique names. */
    FileList capture(long logIndex, Path home) throws IOException, RocksDBException {
        List<String> names = new ArrayList<>();
        db.disableFileDeletions();
        try {
            RocksDB.LiveFiles live = db.getLiveFiles(false);
            for (String file : live.files) {
                String rocksName = file.substring(1);
                if (rocksName.endsWith(".sst")) {
                    String name = uniqueNames.computeIfAbsent(rocksName, FileList::uniqueName);
                    if (!Files.exists(home.resolve(name))) {
                        Files.createLink(home.resolve(name), scratch.resolve(rocksName));
                    }
                    names.add(name);
                } else if (rocksName.startsWith("MANIFEST")) {
                    names.add(FileList.uniqueName(rocksName));
                    try (InputStream in = Files.newInputStream(scratch.resolve(rocksName))) {
                        Files.write(home.resolve(names.getLast()), in.readNBytes((int) live.manifestFileSize));
                    }
                    Disk.sync(home.resolve(names.getLast()));
                }
            }
        } finally {
            db.enableFileDeletions();
        }
        Disk.sync(home);
        return new FileList(logIndex, names);
    }

    void retain() {
        users.incrementAndGet();
    }

    void release() {
        if (users.decrementAndGet() > 0) return;
        families.forEach(ColumnFamilyHandle::close);
        db.close();
        try {
            Disk.deleteTree(scratch);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
