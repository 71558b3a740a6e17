package org.payledger.storage.lsm;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares what a check reads of a file with its {@link Medium}. The system's cache may have the only sound copy of a block, so
 * once the checksums have borne that out, it is written to the disk again. A rebuild would not do: it would trust the cache too.
 */
final class CacheComparison {
    private static final Logger LOG = LoggerFactory.getLogger(CacheComparison.class);
    /** The next check sees to any more. */
    private static final int MOST_KEPT_BYTES = 4 << 20;

    private final Path file;
    private final Medium medium;
    private final Map<Long, byte[]> differing = new LinkedHashMap<>();
    private int keptBytes;
    /** Not every file system can be read past its cache. */
    private final boolean isPossible;

    CacheComparison(Path file, Medium medium) {
        this.file = file;
        this.medium = medium;
        isPossible = fromMedium(0, 1).hasRemaining();
    }

    /** Takes bytes that have been read through the cache. */
    void compare(long offset, ByteBuffer cached) {
        if (!isPossible || keptBytes >= MOST_KEPT_BYTES || cached.equals(fromMedium(offset, cached.remaining())))
            return;
        byte[] bytes = new byte[cached.remaining()];
        cached.get(bytes);
        differing.put(offset, bytes);
        keptBytes += bytes.length;
    }

    /** Call it only once all that was compared has passed its checksums. */
    void mend() throws IOException {
        if (differing.isEmpty()) return;
        LOG.warn("The disk has damaged {} at or after byte {}. The system's cache was sound, and is written again",
                file, differing.keySet().iterator().next());
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            for (var piece : differing.entrySet()) {
                for (ByteBuffer left = ByteBuffer.wrap(piece.getValue()); left.hasRemaining();)
                    channel.write(left, piece.getKey() + left.position());
            }
            channel.force(false);
        }
    }

    /** Empty if they cannot be read. */
    private ByteBuffer fromMedium(long offset, int length) {
        int before = (int) (offset % Medium.ALIGNMENT);
        var blocks = ByteBuffer.allocate(Math.ceilDiv(before + length, Medium.ALIGNMENT) * Medium.ALIGNMENT);
        try {
            medium.read(file, offset - before, blocks);
        } catch (IOException _) {
            blocks.clear();
        }
        return blocks.position() < before + length ? blocks.limit(0) : blocks.slice(before, length);
    }
}
