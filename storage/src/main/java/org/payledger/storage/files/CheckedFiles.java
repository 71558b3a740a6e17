package org.payledger.storage.files;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.payledger.codec.Codec;
import org.payledger.codec.Fixed;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.UnknownFormat;

/**
 * A list, in a checkpoint's directory, of the files that passed all the store's checks when they arrived on this disk. It spares
 * each later step on the way to a running store from reading them again. It holds for hard links to those files, but not for
 * copies, or after a write. Losing it costs only time. The methods block, and are for one thread at a time.
 */
public final class CheckedFiles {
    public static final String NAME = "checked";

    record Stamp(long bytes, @Fixed long fileKey, @Fixed long modifiedNanos) {}

    record Checked(String name, Stamp stamp, @Fixed long checksum) {}

    record Contents(List<Checked> files) {}

    private static final SealedFile FORMAT = new SealedFile(0x504c434b, 1);
    private static final Codec<Contents> CODEC = Codec.of(Contents.class);

    private final Map<String, Checked> byName = new TreeMap<>();

    /** A directory's list, which is empty if it is missing or damaged. */
    public static CheckedFiles in(Path directory) throws IOException {
        var list = new CheckedFiles();
        if (Files.notExists(directory.resolve(NAME))) return list;
        try {
            CODEC.decode(FORMAT.read(directory.resolve(NAME))).files.forEach(file -> list.byName.put(file.name, file));
        } catch (DamagedStore | UnknownFormat | UnreadableFile _) {
            // The files are checked again.
        }
        return list;
    }

    /** Lists all the files of a directory. Each has just passed every check, and has been synced. */
    public static void listAllIn(Path directory) throws IOException {
        var list = new CheckedFiles();
        for (Path file : Disk.list(directory))
            list.add(directory, file.getFileName().toString(), readChecksum(file));
        list.saveIn(directory);
    }

    /** Has the next reader of a directory check everything. */
    public static void forget(Path directory) throws IOException {
        Files.deleteIfExists(directory.resolve(NAME));
    }

    /** Reads a whole file, for a checksum of 64 bits: CRC-32C and CRC-32 side by side, which both run at the speed of memory. */
    public static long readChecksum(Path path) throws IOException {
        CRC32C high = new CRC32C();
        CRC32 low = new CRC32();
        try (FileChannel file = FileChannel.open(path)) {
            ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(file.size(), 1, 256 << 10));
            long at = 0;
            for (int read; (read = UnreadableFile.read(file, path, buffer.clear(), at)) >= 0; at += read) {
                high.update(buffer.array(), 0, read);
                low.update(buffer.array(), 0, read);
            }
        }
        return high.getValue() << 32 | low.getValue();
    }

    /** Adds a file that has just passed every check. */
    public void add(Path directory, String name, long checksum) throws IOException {
        byName.put(name, new Checked(name, stampOf(directory.resolve(name)), checksum));
    }

    /** The {@linkplain #readChecksum checksum} of a file, if it is the very one that was checked. */
    public OptionalLong checksumOf(Path directory, String name) throws IOException {
        Checked checked = byName.get(name);
        try {
            return checked != null && checked.stamp.equals(stampOf(directory.resolve(name)))
                    ? OptionalLong.of(checked.checksum)
                    : OptionalLong.empty();
        } catch (NoSuchFileException _) {
            return OptionalLong.empty();
        }
    }

    /** Writes the list durably, and with it the directory's names. The files themselves must have been synced. */
    public void saveIn(Path directory) throws IOException {
        if (!byName.isEmpty())
            FORMAT.write(directory.resolve(NAME), CODEC.encode(new Contents(List.copyOf(byName.values()))));
    }

    private static Stamp stampOf(Path file) throws IOException {
        BasicFileAttributes found = Files.readAttributes(file, BasicFileAttributes.class);
        return new Stamp(found.size(), Objects.hashCode(found.fileKey()),
                found.lastModifiedTime().to(TimeUnit.NANOSECONDS));
    }
}
