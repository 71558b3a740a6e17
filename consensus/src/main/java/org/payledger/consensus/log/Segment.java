package org.payledger.consensus.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.payledger.storage.files.UnreadableFile;

/** One file of a log. */
final class Segment implements Closeable {
    static final String NAME_PATTERN = "\\d{12}\\.log";

    final long number;
    final Path path;
    final FileChannel channel;
    /** Where the next batch goes. */
    volatile int end;
    /** How much of the file exists. An fsync within that part need not touch the file system's own journal. */
    int allocated;
    /** The highest index ever written here. */
    long highestIndex;

    Segment(Path directory, long number) throws IOException {
        this(directory, number, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    private Segment(Path directory, long number, StandardOpenOption... options) throws IOException {
        this.number = number;
        path = path(directory, number);
        channel = FileChannel.open(path, options);
        allocated = (int) Math.min(channel.size(), Integer.MAX_VALUE / 2);
    }

    static Segment toRead(Path directory, long number) throws IOException {
        return new Segment(directory, number, StandardOpenOption.READ);
    }

    static Path path(Path directory, long number) {
        String digits = Long.toString(number);
        return directory.resolve("0".repeat(12 - digits.length()) + digits + ".log");
    }

    static long number(Path file) {
        return Long.parseLong(file.getFileName().toString().substring(0, 12));
    }

    /** Writes bytes, and returns when they are durable. */
    static void persist(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
        for (long at = offset; bytes.hasRemaining();)
            at += file.write(bytes, at);
        file.force(false);
    }

    /** Reads as much of a range as the file holds. */
    ByteBuffer read(int offset, int length) throws IOException {
        return fill(channel, ByteBuffer.allocate(length), offset);
    }

    /** Reads until the buffer is full or the file ends, and flips the buffer. */
    ByteBuffer fill(FileChannel file, ByteBuffer bytes, int offset) throws IOException {
        int read = 0;
        while (read >= 0 && bytes.hasRemaining()) {
            // The JDK keeps, for each thread, a native buffer as large as its largest read.
            ByteBuffer part = bytes.slice(bytes.position(), Math.min(bytes.remaining(), 1 << 20));
            read = UnreadableFile.read(file, path, part, (long) offset + bytes.position());
            bytes.position(bytes.position() + part.position());
        }
        return bytes.flip();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
