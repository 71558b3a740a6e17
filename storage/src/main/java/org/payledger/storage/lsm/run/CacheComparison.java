package org.payledger.storage.lsm.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares what a check reads of a file with its {@link Medium}. The system's cache may have the only sound copy of a block, so
 * once the checksums have borne that out, it is written to the disk again. A rebuild would not do: it would trust the cache too.
 */
public final class CacheComparison {
    private static final Logger LOG = LoggerFactory.getLogger(CacheComparison.class);

    /** @param checksum that of its bytes as the check read them */
    private record Piece(long offset, int length, long checksum) {}

    private final Path file;
    private final Medium medium;
    private final List<Piece> differing = new ArrayList<>();
    /** Not every file system can be read past its cache. One bad sector does not show that. */
    private final boolean isPossible;

    public CacheComparison(Path file, long fileBytes, Medium medium) {
        this.file = file;
        this.medium = medium;
        isPossible = isReadable(0) || isReadable(fileBytes - 1);
    }

    /** Takes bytes that have been read through the cache. */
    public void compare(long offset, ByteBuffer cached) {
        ByteBuffer onDisk = isPossible ? fromMedium(offset, cached.remaining()) : null;
        if (onDisk != null && !cached.equals(onDisk))
            differing.add(new Piece(offset, cached.remaining(), checksumOf(cached)));
    }

    /** Call it only once all that was compared has passed its checksums. Returns how many bytes it has written. */
    public long mend() throws IOException {
        if (differing.isEmpty()) return 0;
        LOG.warn("The disk has damaged {} at or after byte {}. The system's cache was sound, and is written again",
                file, differing.getFirst().offset);
        var cache = new RunFile(file, false, () -> {});
        long written = 0;
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            for (Piece piece : differing) {
                ByteBuffer bytes = ByteBuffer.allocate(piece.length);
                cache.read(piece.offset, bytes);
                if (checksumOf(bytes.flip()) != piece.checksum)
                    throw cache.damaged("the disk has changed it at or after byte " + piece.offset);
                while (bytes.hasRemaining())
                    written += channel.write(bytes, piece.offset + bytes.position());
            }
            channel.force(false);
        }
        return written;
    }

    private static long checksumOf(ByteBuffer bytes) {
        var crc = new CRC32C();
        crc.update(bytes.duplicate());
        return crc.getValue();
    }

    private boolean isReadable(long offset) {
        ByteBuffer bytes = fromMedium(offset, 1);
        return bytes != null && bytes.hasRemaining();
    }

    /** Empty if they cannot be read. Null if the file cannot be opened, as once a merge has deleted it, which says nothing of the disk. */
    private @Nullable ByteBuffer fromMedium(long offset, int length) {
        int before = (int) (offset % Medium.ALIGNMENT);
        var blocks = ByteBuffer.allocate(Math.ceilDiv(before + length, Medium.ALIGNMENT) * Medium.ALIGNMENT);
        try {
            medium.read(file, offset - before, blocks);
        } catch (FileSystemException _) {
            return null;
        } catch (IOException _) {
            blocks.clear();
        }
        return blocks.position() < before + length ? blocks.limit(0) : blocks.slice(before, length);
    }
}
