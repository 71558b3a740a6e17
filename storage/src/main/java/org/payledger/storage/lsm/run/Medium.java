package org.payledger.storage.lsm.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** What a disk holds, which the system's cache of a file can hide. It blocks. */
@FunctionalInterface
public interface Medium {
    /** The usual size of a block. A file system with larger ones is not read past its cache. */
    int ALIGNMENT = 1 << 12;

    /** Reads past the cache. */
    Medium DIRECT = (file, offset, into) -> {
        if (!file.getFileSystem().equals(FileSystems.getDefault())) throw new IOException("not a disk's file");
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, directOption())) {
            channel.read(into, offset);
        } catch (ReflectiveOperationException | UnsupportedOperationException | IllegalArgumentException e) {
            throw new IOException(e);
        }
    };

    /** Reads once, up to the file's end. The offset and the buffer's room are multiples of {@link #ALIGNMENT}. */
    void read(Path file, long offset, ByteBuffer into) throws IOException;

    /** It is no part of the standard, so a runtime may lack it. */
    private static OpenOption directOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    }
}
