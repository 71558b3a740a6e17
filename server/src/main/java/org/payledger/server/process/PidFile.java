package org.payledger.server.process;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Instant;
import java.util.Optional;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.FileFailures;

/** A node's process id, in a file that stays locked while it runs, so that no second process uses its directory. */
public final class PidFile {
    private PidFile() {}

    /** Locks the directory until the result is closed or the process ends. */
    static FileChannel claim(NodeDirectory directory) throws IOException {
        FileChannel file = FileChannel.open(directory.pid(), CREATE, WRITE);
        if (file.tryLock() == null) {
            file.close();
            throw new IOException("a node is already running in " + directory.root());
        }
        byte[] pid = (ProcessHandle.current().pid() + "\n").getBytes(US_ASCII);
        FileFailures.naming(directory.pid(), "writing it", () -> file.write(ByteBuffer.wrap(pid)));
        file.truncate(pid.length);
        return file;
    }

    /** When the node last started. Its process id does not tell, since in a container that is the same each time. */
    public static Instant claimedAt(NodeDirectory directory) throws IOException {
        return Files.getLastModifiedTime(directory.pid()).toInstant();
    }

    /** The process that runs the directory's node, which must not be this one. */
    public static Optional<ProcessHandle> holder(NodeDirectory directory) throws IOException {
        try (FileChannel file = FileChannel.open(directory.pid(), CREATE, WRITE)) {
            if (file.tryLock() != null) return Optional.empty();
        }
        return ProcessHandle.of(Long.parseLong(Disk.readText(directory.pid()).strip()));
    }
}
