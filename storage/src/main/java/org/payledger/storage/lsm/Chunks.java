package org.payledger.storage.lsm;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A growing list of a pool's chunks. One thread adds; others may use the chunks whose numbers it has published. */
final class Chunks {
    private final ChunkPool pool;
    private final List<ChunkPool.Chunk> taken = new ArrayList<>();
    private volatile long[] addresses = new long[4];

    Chunks(ChunkPool pool) {
        this.pool = pool;
    }

    int count() {
        return taken.size();
    }

    /** Throws once the chunks have been recycled. */
    long address(int number) {
        return addresses[number];
    }

    ChunkPool.Chunk add(int minBytes) {
        ChunkPool.Chunk chunk = pool.take(minBytes);
        long[] all = count() < addresses.length ? addresses : Arrays.copyOf(addresses, 2 * count());
        all[count()] = chunk.address;
        addresses = all;
        taken.add(chunk);
        return chunk;
    }

    void recycle() {
        addresses = new long[0];
        taken.forEach(pool::give);
        taken.clear();
    }
}
