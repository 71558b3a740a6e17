package org.payledger.storage.lsm.memtable;

import java.lang.foreign.Arena;
import java.lang.ref.Cleaner;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.payledger.storage.lsm.bytes.HugePages;
import org.payledger.storage.lsm.bytes.Linux;
import org.payledger.storage.lsm.run.BloomFilter;
import org.payledger.storage.lsm.work.Workers;

/** Hands out the memory of memtables, which lies outside the heap, and keeps some for the next. Thread-safe. */
public final class ChunkPool {
    /** One huge page, so that reading a large memtable at random needs few translations of addresses. */
    public static final int LARGE_BYTES = HugePages.BYTES;
    /** A memtable's first chunks are small, as most tables are. */
    public static final int SMALL_BYTES = 1 << 16;
    /** No budget counts the unused end of a chunk, so large ones go only to what is twice their size already. */
    public static final int SMALL_UP_TO_BYTES = 2 * LARGE_BYTES;

    /** A checkpoint replaces every memtable of a store at once, and each new one starts with a whole index. */
    private static final int USED_FOR_ONE_READY = 4;
    private static final int MOST_READY_BYTES = 128 << 20;
    /** Frees the chunks of a store that was never closed. */
    private static final Cleaner CLEANER = Cleaner.create();

    /** Its {@code Memory} may be used only while the chunk itself is reachable. */
    public static final class Chunk {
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

    /** The spare chunks of one size. */
    private static final class Stock {
        final int size;
        final BlockingQueue<Chunk> spare;
        final AtomicInteger inUse = new AtomicInteger();
        private final int mostReady;

        Stock(int size, long capacity, int mostReadyBytes) {
            this.size = size;
            spare = new LinkedBlockingQueue<>(Math.clamp(capacity, 1, Integer.MAX_VALUE));
            // The other half takes what a flush gives back.
            mostReady = Math.min(mostReadyBytes / size, Math.ceilDiv(spare.remainingCapacity(), 2));
        }

        boolean isLow() {
            return spare.size() < Math.min(mostReady, Math.ceilDiv(inUse.get(), USED_FOR_ONE_READY));
        }

        /** Returns whether it was low. */
        boolean topUp() {
            if (!isLow()) return false;
            keep(new Chunk(size));
            return true;
        }

        void keep(Chunk chunk) {
            if (!spare.offer(chunk)) chunk.memory.clean();
        }
    }

    private final Stock large;
    private final Stock small;
    private final AtomicBoolean restocking = new AtomicBoolean();

    /** @param spareBytes how much it may keep that is not in use */
    public ChunkPool(long spareBytes) {
        large = new Stock(LARGE_BYTES, spareBytes * 3 / 4 / LARGE_BYTES, MOST_READY_BYTES);
        small = new Stock(SMALL_BYTES, Math.max(64, spareBytes / 4 / SMALL_BYTES), MOST_READY_BYTES / 2);
    }

    /** A chunk with any contents, of at least so many bytes. */
    public Chunk take(int bytes) {
        if (bytes > LARGE_BYTES) return new Chunk(bytes);
        Stock stock = bytes > SMALL_BYTES ? large : small;
        stock.inUse.incrementAndGet();
        Chunk spare = stock.spare.poll();
        return spare != null ? spare : new Chunk(stock.size);
    }

    /** Has a worker make chunks ahead of need. In a virtual machine, touching a new one can take 100 ms. */
    public void restock(Workers workers) {
        if (!(large.isLow() || small.isLow()) || !restocking.compareAndSet(false, true)) return;
        workers.repeat(() -> {
            try {
                for (boolean wasLow = true; wasLow;)
                    wasLow = small.topUp() || large.topUp();
            } finally {
                restocking.set(false);
            }
            return Workers.DONE;
        }, () -> false);
    }

    /** The size of the chunks that are ready to be taken. */
    long spareBytes() {
        return (long) large.spare.size() * LARGE_BYTES + (long) small.spare.size() * SMALL_BYTES;
    }

    public void give(Chunk chunk) {
        if (chunk.size > LARGE_BYTES) {
            chunk.memory.clean();
            return;
        }
        Stock stock = chunk.size == LARGE_BYTES ? large : small;
        stock.inUse.decrementAndGet();
        stock.keep(chunk);
    }
}
