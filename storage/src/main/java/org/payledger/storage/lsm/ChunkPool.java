package org.payledger.storage.lsm;

import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;

/** Recycles the memtables' chunks, which would otherwise be copied by every young collection. Thread-safe. */
final class ChunkPool {
    static final int CHUNK_BYTES = 1 << 16;

    final IndexPool indexes;
    /** Mixed into the memtables' hashes. Callers choose their keys, and must not be able to choose their slots. */
    final long scrambler;
    private final Queue<byte[]> free;

    ChunkPool(long maxBytes, long scrambler) {
        this.scrambler = scrambler;
        indexes = new IndexPool(maxBytes / 2);
        free = new LinkedBlockingQueue<>(Math.clamp(maxBytes / CHUNK_BYTES, 1, Integer.MAX_VALUE));
    }

    /** A chunk of at least the usual size, with any contents. */
    byte[] take(int minBytes) {
        byte[] chunk = minBytes > CHUNK_BYTES ? null : free.poll();
        return chunk != null ? chunk : new byte[Math.max(minBytes, CHUNK_BYTES)];
    }

    void give(byte[] chunk) {
        if (chunk.length == CHUNK_BYTES) free.offer(chunk);
    }
}
