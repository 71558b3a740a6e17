package org.payledger.consensus.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;

/**
 * A copy of a log's serial, kept beside the running system where a restore of the data directory does not reach. It is
 * raised after each fsync and before anything is acknowledged. It is never synced, so it counts only until the machine
 * next boots, and only for the log that it was made for.
 */
final class Witness {
    private static final long VERSION = 1;
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
    private static final int SERIAL_OFFSET = 3 * Long.BYTES;
    private static final int BYTES = SERIAL_OFFSET + Long.BYTES;

    private final MappedByteBuffer page;

    private Witness(MappedByteBuffer page) {
        this.page = page;
    }

    /** Starts to vouch for a log. */
    static Witness start(Path file, long logId, long serial) throws IOException {
        Files.createDirectories(file.toAbsolutePath().resolveSibling("."));
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ,
                StandardOpenOption.WRITE)) {
            channel.write(heading(logId).putLong(serial).flip(), 0);
            return new Witness(channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES));
        }
    }

    /** The serial that this log is known to have reached. */
    static OptionalLong read(Path file, long logId) throws IOException {
        if (!Files.isRegularFile(file) || Files.size(file) != BYTES) return OptionalLong.empty();
        ByteBuffer found = ByteBuffer.wrap(Files.readAllBytes(file));
        boolean ours = found.slice(0, SERIAL_OFFSET).equals(heading(logId).flip());
        return ours ? OptionalLong.of(found.getLong(SERIAL_OFFSET)) : OptionalLong.empty();
    }

    void raise(long serial) {
        page.putLong(SERIAL_OFFSET, serial);
    }

    private static ByteBuffer heading(long logId) throws IOException {
        String boot = Files.isReadable(BOOT_ID)
                ? Files.readString(BOOT_ID)
                : ProcessHandle.of(1).flatMap(first -> first.info().startInstant()).toString();
        return ByteBuffer.allocate(BYTES).putLong(VERSION).putLong(logId).putLong(boot.hashCode());
    }
}
