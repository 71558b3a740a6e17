package org.payledger.storage.lsm;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.StoreReader.RowVisitor;

/** Reads an active memtable and the layers under it, for one thread at a time. It owns one use of each. */
final class TreeReader {
    private final Memtable active;
    private final Memtable.@Nullable Mark pinned;
    private final Layers layers;
    private final BlockCache.Access blocks;
    private final Probe probe = new Probe();
    private final long[] prefixes;
    private final long[] scratch;
    private final Absences absences = new Absences();
    private final ExpectedReads expected = new ExpectedReads();
    private final Shape shape;
    private final boolean mostlyAbsent;
    private final Row row = new Row();
    private final long[] hashes;
    private final long[] unsifted = new long[Prefetch.ROWS];
    private final int[] addresses;
    private @Nullable RunCursor cursor;

    private TreeReader(Shape shape, Memtable active, Memtable.@Nullable Mark pinned, Layers layers,
            BlockCache.Access blocks, Prefetch space) {
        this.shape = shape;
        this.active = active;
        this.pinned = pinned;
        this.layers = layers;
        this.blocks = blocks;
        mostlyAbsent = shape.use() != Shape.Use.REWRITTEN;
        hashes = space.hashes;
        prefixes = space.prefixes;
        scratch = space.scratch;
        addresses = space.addresses;
    }

    /** For the writer's thread: it sees later writes to the memtable. */
    static TreeReader following(Memtable active, Tree tree, BlockCache.Access blocks) {
        active.retain();
        return new TreeReader(tree.shape, active, null, tree.acquire(), blocks, new Prefetch());
    }

    /** The writer's reader once its memtable is frozen. Whatever was in memory for this one is so for that one too. */
    TreeReader followingOn(Memtable next) {
        next.retain();
        return new TreeReader(shape, next, null, layers.under(active), blocks, new Prefetch());
    }

    /** A reader of the same memtables and runs for any thread. It sees no later writes. */
    TreeReader pin(BlockCache.Access cache, Prefetch space) {
        layers.retain();
        return new TreeReader(shape, active, active.pin(), layers, cache, space);
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isBehind(Tree tree) {
        return layers != tree.peek();
    }

    /** The key's row or tombstone, valid until the next call. */
    @Nullable
    Row find(byte[] key, int length) {
        probe.set(key, length);
        int window = expected.reached(probe.hash, hashes);
        if (window > 0) load(window);
        if (findInActive()) return row;
        if (absences.contains(probe.prefix, probe.hash)) return null;
        if (findInOtherMemtables()) return row;
        if (layers.allInMemory()) return null;
        for (int i = 0; i < layers.runs.length && probe.prefix <= layers.ceilings[i]; i++) {
            Run run = layers.runs[i];
            if (!run.mayHold(probe.prefix, probe.hash)) continue;
            if (cursor == null) cursor = new RunCursor(run, blocks);
            if (cursor.find(run, probe)) return cursor;
        }
        return null;
    }

    /** A key that is absent is about to be written to the active memtable, so its slot there is needed all the same. */
    private void load(int window) {
        int count = active.prefetch(hashes, window, addresses);
        if (mostlyAbsent) return;
        for (int i = 0; i < layers.frozen.size(); i++)
            count = layers.frozen.get(i).prefetch(hashes, count, addresses);
        if (layers.cache != null) layers.cache.prefetch(hashes, count, addresses);
    }

    boolean holdsInMemory(byte[] key) {
        probe.set(key, key.length);
        return findInActive() || findInOtherMemtables();
    }

    private boolean findInActive() {
        return active.find(probe, pinned == null ? Memtable.LATEST : pinned.end(), row);
    }

    private boolean findInOtherMemtables() {
        for (int i = 0; i < layers.frozen.size(); i++) {
            if (layers.frozen.get(i).find(probe, Memtable.LATEST, row)) return true;
        }
        return layers.cache != null && layers.cache.find(probe, Memtable.LATEST, row);
    }

    /** Prepares {@link #find} for these keys, in this order, and returns whether it will need no run. */
    boolean prefetch(Keys keys) {
        boolean inMemory = true;
        if (keys.count() > 1) expected.clear();
        for (int from = 0; from < keys.count(); from += Prefetch.ROWS)
            inMemory &= prefetch(keys, from, Math.min(Prefetch.ROWS, keys.count() - from));
        return inMemory;
    }

    private boolean prefetch(Keys keys, int from, int all) {
        long lowest = Long.MAX_VALUE;
        for (int i = 0; i < all; i++) {
            hashes[i] = Bytes.hash(keys.bytes(), keys.offset(from + i), keys.length(from + i));
            prefixes[i] = Bytes.prefix(keys.bytes(), keys.offset(from + i), keys.length(from + i));
            lowest = Math.min(lowest, prefixes[i]);
        }
        if (keys.count() > 1) expected.add(hashes, all);
        if (!mostlyAbsent && layers.allInMemory()) return true;
        System.arraycopy(hashes, 0, unsifted, 0, all);
        int count = mostlyAbsent && keys.count() > 1 ? all : active.sift(hashes, prefixes, all, addresses);
        for (int i = 0; i < layers.frozen.size(); i++) {
            Memtable frozen = layers.frozen.get(i);
            if (frozen.reaches(lowest)) count = frozen.sift(hashes, prefixes, count, addresses);
        }
        if (layers.cache != null) count = layers.cache.sift(hashes, prefixes, count, addresses);
        long suspects = 0;
        for (int i = 0; count > 0 && i < layers.runs.length && lowest <= layers.ceilings[i]; i++)
            suspects |= layers.runs[i].mayHold(prefixes, hashes, count, scratch);
        // Views are short-lived, so remembering would cost them more than it saves.
        for (int i = 0; i < count && pinned == null; i++) {
            if ((suspects >>> i & 1) == 0) absences.add(prefixes[i], hashes[i]);
        }
        for (long rest = suspects; rest != 0; rest &= rest - 1) {
            for (int i = 0; i < all; i++) {
                if (unsifted[i] == hashes[Long.numberOfTrailingZeros(rest)]) keys.markCold(from + i);
            }
        }
        return suspects == 0;
    }

    void scan(byte[] from, RowVisitor visitor) {
        List<Cursor> sources = new ArrayList<>();
        sources.add(new MemtableCursor(active, pinned == null ? active.mark() : pinned, from, false));
        for (Memtable frozen : layers.frozen)
            sources.add(new MemtableCursor(frozen, frozen.mark(), from, false));
        long prefix = Bytes.prefix(from, 0, from.length);
        // A view may wait for the disk, and the runs are in order already.
        if (pinned == null && layers.cache != null && layers.cache.wholeTable) {
            sources.add(new MemtableCursor(layers.cache, layers.cache.mark(), from, false));
        } else {
            for (Run run : layers.runs) {
                if (prefix <= run.info.highestPrefix()) sources.add(run.cursor(from, blocks));
            }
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
