package org.payledger.storage.lsm.run;

import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of blocks that a worker has read ahead, so that the store's owner need not wait for the disk. The least
 * recently used leave first. A file's name fixes its contents, so nothing here is ever stale. Thread-safe.
 */
public final class BlockCache {
    /** How one reader uses a cache. */
    public interface Access {
        byte @Nullable [] get(Run run, int block);

        default void offer(Run run, int block, byte[] rows, int from, int to) {}
    }

    public static final Access NONE = (_, _) -> null;

    private static final int OVERHEAD_BYTES = 96;

    private record Place(String file, int block) {}

    /** Looks here, and adds whatever it had to read. */
    public final Access filling = new Access() {
        @Override
        public byte @Nullable [] get(Run run, int block) {
            return find(run, block);
        }

        @Override
        public void offer(Run run, int block, byte[] rows, int from, int to) {
            add(new Place(run.info.file(), block), Arrays.copyOfRange(rows, from, to));
        }
    };

    private final Map<Place, byte[]> blocks = new LinkedHashMap<>(16, 0.75f, true);
    private final LongSupplier maxBytes;
    private long bytes;

    public BlockCache(LongSupplier maxBytes) {
        this.maxBytes = maxBytes;
    }

    public synchronized byte @Nullable [] find(Run run, int block) {
        return blocks.get(new Place(run.info.file(), block));
    }

    private synchronized void add(Place place, byte[] rows) {
        if (blocks.putIfAbsent(place, rows) == null) bytes += rows.length + OVERHEAD_BYTES;
        for (Iterator<byte[]> oldest = blocks.values().iterator(); bytes > maxBytes.getAsLong(); oldest.remove())
            bytes -= oldest.next().length + OVERHEAD_BYTES;
    }
}
