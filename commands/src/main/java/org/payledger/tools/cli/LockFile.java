package org.payledger.tools.cli;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** A lock that ends with its process. The system also drops it if that process opens and closes the file in any other way. */
public final class LockFile {
    private LockFile() {}

    /** Creates the file if need be, and holds it until the result is closed. Null if another holds it, or has just deleted it. */
    public static @Nullable FileChannel tryLock(Path file) throws IOException {
        FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        boolean held = false;
        try {
            held = channel.tryLock() != null && Files.exists(file);
        } catch (OverlappingFileLockException _) {
            // The holder runs in this process.
        } finally {
            if (!held) channel.close();
        }
        return held ? channel : null;
    }
}
