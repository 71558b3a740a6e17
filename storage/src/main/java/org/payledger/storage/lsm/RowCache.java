package org.payledger.storage.lsm;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the memtable that a tree keeps for reads after a flush. Each of its rows is the newest that the runs hold for
 * its key, so any may be left out. It is built in the background and never changes, so views share it. While it holds the
 * whole table, reads touch no run and no filter.
 */
final class RowCache {
    private final Memtable rows;
    private final long maxBytes;

    private RowCache(Memtable rows, long maxBytes) {
        this.rows = rows;
        this.maxBytes = maxBytes;
    }

    /** The flushed rows, and as many of the old cache's as fit. The caller releases it. */
    static @Nullable Memtable after(Memtable flushed, Shape shape, Layers before, ChunkPool pool, long maxBytes) {
        Memtable old = shape.use() == Shape.Use.REWRITTEN ? before.cache : null;
        long tableRows = before.infos().stream().mapToLong(RunInfo::rows).max().orElse(0);
        // A memtable is frozen only once it has passed its limit.
        if (flushed.bytes() > maxBytes + maxBytes / 4) return null;
        // Copying a small share of a huge table would cost more than its few hits save.
        if (old == null || tableRows * (old.bytes() / Math.max(1, old.keys())) > 2 * maxBytes) {
            flushed.retain();
            flushed.wholeTable = before.runs.length == 0;
            return flushed;
        }
        RowCache cache = new RowCache(new Memtable(pool, Math.max(flushed.keys(), old.keys())), maxBytes);
        cache.copy(flushed, true);
        cache.copy(old, false);
        cache.rows.wholeTable = before.allInMemory() && cache.hasRoom();
        return cache.rows;
    }

    /** Tombstones are copied only from the flush, where they hide rows of the old cache. */
    private void copy(Memtable source, boolean fromFlush) {
        Memtable.Mark mark = source.mark();
        Row row = new Row();
        Row found = new Row();
        long[] hashes = new long[Prefetch.ROWS];
        int[] addresses = new int[Prefetch.ROWS];
        List<Probe> probes = new ArrayList<>();
        for (int from = 0; from < mark.keys() && (fromFlush || hasRoom()); from += Prefetch.ROWS) {
            int count = Math.min(Prefetch.ROWS, mark.keys() - from);
            probes.clear();
            source.prefetch(mark.firstVersions(), from, from + count, hashes, addresses);
            for (int i = 0; i < count; i++) {
                source.entries.point(row, mark.firstVersions()[from + i]);
                probes.add(new Probe().set(row.copyKey(), row.keyLength));
                hashes[i] = probes.get(i).hash;
            }
            rows.prefetch(hashes, count, addresses);
            for (int i = 0; i < count; i++) {
                source.point(row, mark.firstVersions()[from + i], mark.end());
                if (!fromFlush && (row.deleted() || rows.find(probes.get(i), Memtable.LATEST, found))) continue;
                rows.put(probes.get(i).key, row.keyLength, row.value, row.valueOffset, row.valueLength);
            }
        }
    }

    private boolean hasRoom() {
        return rows.bytes() < maxBytes && !rows.crowded();
    }
}
