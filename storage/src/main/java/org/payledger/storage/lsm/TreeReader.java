package org.payledger.storage.lsm;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.StoreReader.RowVisitor;

/** Reads an active memtable and the layers under it, for one thread at a time. It owns one use of each. */
final class TreeReader {
    private final Memtable active;
    private final Memtable.@Nullable Mark pinned;
    private final Layers layers;
    private final Row row = new Row();
    private final long[] hashes = new long[Prefetch.ROWS];
    private final int[] addresses = new int[Prefetch.ROWS];
    private @Nullable RunCursor cursor;

    private TreeReader(Memtable active, Memtable.@Nullable Mark pinned, Layers layers) {
        this.active = active;
        this.pinned = pinned;
        this.layers = layers;
    }

    /** For the writer's thread: it sees later writes to the memtable. */
    static TreeReader following(Memtable active, Tree tree) {
        active.retain();
        return new TreeReader(active, null, tree.acquire());
    }

    /** For any thread: it sees no later writes. */
    static TreeReader pinned(Memtable active, Tree tree) {
        return new TreeReader(active, active.pin(), tree.acquire());
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isBehind(Tree tree) {
        return layers != tree.peek();
    }

    /** The key's row or tombstone, valid until the next call. */
    @Nullable
    Row find(byte[] key) {
        Probe probe = new Probe(key);
        if (active.find(probe, pinned == null ? Memtable.LATEST : pinned.end(), row)) return row;
        for (int i = 0; i < layers.frozen.size(); i++) {
            if (layers.frozen.get(i).find(probe, Memtable.LATEST, row)) return row;
        }
        if (layers.cache != null && layers.cache.find(probe, Memtable.LATEST, row)) return row;
        for (int i = 0; i < layers.runs.length && probe.prefix <= layers.ceilings[i]; i++) {
            Run run = layers.runs[i];
            if (!run.mayHold(probe)) continue;
            if (cursor == null) cursor = new RunCursor(run);
            if (cursor.find(run, probe)) return cursor;
        }
        return null;
    }

    /** Loads into the processor's cache what {@link #find} will need of memtables and filters, for the first keys. */
    void prefetch(List<byte[]> keys) {
        int count = Math.min(keys.size(), hashes.length);
        long lowest = Long.MAX_VALUE;
        for (int i = 0; i < count; i++) {
            byte[] key = keys.get(i);
            hashes[i] = Bytes.hash(key, 0, key.length);
            lowest = Math.min(lowest, Bytes.prefix(key, 0, key.length));
        }
        // A key beyond the active memtable's range is about to be written there.
        count = active.prefetch(hashes, count, Long.MIN_VALUE, addresses);
        for (int i = 0; i < layers.frozen.size(); i++)
            count = layers.frozen.get(i).prefetch(hashes, count, lowest, addresses);
        if (layers.cache != null) count = layers.cache.prefetch(hashes, count, lowest, addresses);
        for (int i = 0; count > 0 && i < layers.runs.length && lowest <= layers.ceilings[i]; i++) {
            layers.runs[i].filter.prefetch(hashes, count);
        }
    }

    void scan(byte[] from, RowVisitor visitor) {
        List<Cursor> sources = new ArrayList<>();
        sources.add(new MemtableCursor(active, pinned == null ? active.mark() : pinned, from, false));
        for (Memtable frozen : layers.frozen)
            sources.add(new MemtableCursor(frozen, frozen.mark(), from, false));
        long prefix = Bytes.prefix(from, 0, from.length);
        for (Run run : layers.runs) {
            if (prefix <= run.info.highestPrefix()) sources.add(run.cursor(from));
        }
        Cursor rows = new MergingCursor(sources);
        for (Row next = rows.next(); next != null; next = rows.next()) {
            if (!next.deleted() && !visitor.visit(next.copyKey(), next.copyValue())) return;
        }
    }

    void close() {
        layers.release();
        if (pinned == null) active.release();
        else
            active.unpin();
    }
}
