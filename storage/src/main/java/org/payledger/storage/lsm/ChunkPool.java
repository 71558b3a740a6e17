package org.payledger.storage.lsm;

import java.lang.foreign.Arena;
import java.lang.ref.Cleaner;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** Hands out the memory of memtables, which lies outside the heap, and keeps some for the next. Thread-safe. */
final class ChunkPool {
    /** One huge page, so that reading a large memtable at random needs few translations of addresses. */
    static final int LARGE_BYTES = HugePages.BYTES;
    /** A memtable's first chunks are small, as most tables are. */
    static final int SMALL_BYTES = 1 << 16;
    /** No budget counts the unused end of a chunk, so large ones go only to what is twice their size already. */
    static final int SMALL_UP_TO_BYTES = 2 * LARGE_BYTES;

    private static final int STOCK = 8;
    /** Frees the chunks of a store that was never closed. */
    private static final Cleaner CLEANER = Cleaner.create();

    /** Its {@link Memory} may be used only while the chunk itself is reachable. */
    static final class Chunk {
        final long address;
        final int size;
        private final Cleaner.Cleanable memory;

        @SuppressWarnings("MustBeClosedChecker")
        private Chunk(int size) {
            this.size = size;
            if (size == LARGE_BYTES && Linux.IS_HERE) {
                long page = HugePages.take();
                address = page;
                memory = CLEANER.register(this, () -> HugePages.free(page));
            } else {
                Arena arena = Arena.ofShared();
                address = arena.allocate(size, BloomFilter.LINE_BYTES).address();
                memory = CLEANER.register(this, arena::close);
            }
        }
    }

    private final BlockingQueue<Chunk> large;
    private final BlockingQueue<Chunk> small;
    private final AtomicBoolean low = new AtomicBoolean();

    /** @param spareBytes how much it may keep that is not in use */
    ChunkPool(long spareBytes) {
        large = new LinkedBlockingQueue<>(Math.clamp(spareBytes * 3 / 4 / LARGE_BYTES, 1, Integer.MAX_VALUE));
        small = new LinkedBlockingQueue<>(Math.clamp(spareBytes / 4 / SMALL_BYTES, 64, Integer.MAX_VALUE));
    }

    /** A chunk with any contents, of at least so many bytes. */
    Chunk take(int bytes) {
        if (bytes > LARGE_BYTES) return new Chunk(bytes);
        Chunk spare = (bytes > SMALL_BYTES ? large : small).poll();
        if (bytes > SMALL_BYTES && large.size() < STOCK && large.remainingCapacity() > 0) low.set(true);
        return spare != null ? spare : new Chunk(bytes > SMALL_BYTES ? LARGE_BYTES : SMALL_BYTES);
    }

    /** Has a worker make large chunks ahead of need. In a virtual machine, touching a new one can take 10 ms. */
    void restock(Workers workers) {
        if (!low.get() || !low.compareAndSet(true, false)) return;
        workers.once(() -> {
            while (large.size() < STOCK && large.remainingCapacity() > 0)
                give(new Chunk(LARGE_BYTES));
        });
    }

    void give(Chunk chunk) {
        int size = chunk.size;
        if (size > LARGE_BYTES || !(size == LARGE_BYTES ? large : small).offer(chunk)) chunk.memory.clean();
    }
}
