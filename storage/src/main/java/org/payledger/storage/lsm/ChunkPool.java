package org.payledger.storage.lsm;

import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;

/** Recycles the memtables' chunks, which would otherwise be copied by every young collection. Thread-safe. */
final class ChunkPool {
    /** Each read of an array also reads its length, so a large memtable's chunks must be few enough to stay cached. */
    static final int CHUNK_BYTES = 1 << 20;
    /** A memtable's first chunks are small, as most tables are. */
    static final int SMALL_CHUNK_BYTES = 1 << 16;

    final IndexPool indexes;
    /** Mixed into the memtables' hashes. Callers choose their keys, and must not be able to choose their slots. */
    final long scrambler;
    private final Queue<byte[]> free;
    private final Queue<byte[]> freeSmall;

    ChunkPool(long maxBytes, long scrambler) {
        this.scrambler = scrambler;
        indexes = new IndexPool(maxBytes / 2);
        free = new LinkedBlockingQueue<>(Math.clamp(maxBytes / CHUNK_BYTES, 1, Integer.MAX_VALUE));
        freeSmall = new LinkedBlockingQueue<>(Math.clamp(maxBytes / 8 / SMALL_CHUNK_BYTES, 1, Integer.MAX_VALUE));
    }

    /** A chunk with any contents. */
    byte[] take(int bytes) {
        byte[] chunk = bytes == CHUNK_BYTES ? free.poll() : bytes == SMALL_CHUNK_BYTES ? freeSmall.poll() : null;
        return chunk != null ? chunk : new byte[bytes];
    }

    void give(byte[] chunk) {
        if (chunk.length == CHUNK_BYTES) free.offer(chunk);
        else if (chunk.length == SMALL_CHUNK_BYTES) freeSmall.offer(chunk);
    }
}
