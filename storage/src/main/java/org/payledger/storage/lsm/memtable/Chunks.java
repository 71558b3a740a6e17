package org.payledger.storage.lsm.memtable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** A growing list of a pool's chunks. One thread adds; others may use the chunks whose numbers it has published. */
final class Chunks {
    private final ChunkPool pool;
    private final List<ChunkPool.Chunk> taken = new ArrayList<>();
    /** Each chunk's address and then its size, so that checking bounds touches no further cache line. */
    private volatile long[] extents = new long[8];

    Chunks(ChunkPool pool) {
        this.pool = pool;
    }

    int count() {
        return taken.size();
    }

    /** The address of some bytes. It throws unless they lie within the chunk, and once the chunks have been recycled. */
    long address(int number, long offset, long length) {
        long[] all = extents;
        return all[2 * number] + Objects.checkFromIndexSize(offset, length, all[2 * number + 1]);
    }

    ChunkPool.Chunk add(int minBytes) {
        ChunkPool.Chunk chunk = pool.take(minBytes);
        long[] all = 2 * count() < extents.length ? extents : Arrays.copyOf(extents, 4 * count());
        all[2 * count()] = chunk.address;
        all[2 * count() + 1] = chunk.size;
        extents = all;
        taken.add(chunk);
        return chunk;
    }

    void recycle() {
        extents = new long[0];
        taken.forEach(pool::give);
        taken.clear();
    }
}
