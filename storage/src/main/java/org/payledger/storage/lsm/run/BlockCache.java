package org.payledger.storage.lsm.run;

import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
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

    record Place(String file, int block) {}

    private record Block(byte[] rows, int checksum) {}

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

    private final Map<Place, Block> blocks = new LinkedHashMap<>(16, 0.75f, true);
    private final LongSupplier maxBytes;
    private long bytes;

    public BlockCache(LongSupplier maxBytes) {
        this.maxBytes = maxBytes;
    }

    public byte @Nullable [] find(Run run, int block) {
        return find(new Place(run.info.file(), block));
    }

    /** A block that has changed in memory is dropped, so the reader goes to its file. */
    synchronized byte @Nullable [] find(Place place) {
        Block block = blocks.get(place);
        if (block == null) return null;
        if (checksumOf(block.rows) == block.checksum) return block.rows;
        blocks.remove(place);
        bytes -= block.rows.length + OVERHEAD_BYTES;
        return null;
    }

    void add(Place place, byte[] rows) {
        var block = new Block(rows, checksumOf(rows));
        synchronized (this) {
            if (blocks.putIfAbsent(place, block) == null) bytes += rows.length + OVERHEAD_BYTES;
            for (Iterator<Block> oldest = blocks.values().iterator(); bytes > maxBytes.getAsLong(); oldest.remove())
                bytes -= oldest.next().rows.length + OVERHEAD_BYTES;
        }
    }

    private static int checksumOf(byte[] rows) {
        var checksum = new CRC32C();
        checksum.update(rows);
        return (int) checksum.getValue();
    }
}
