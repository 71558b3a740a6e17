package org.payledger.server.process;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.FileFailures;

/** A node's process id, in a file that stays locked while it runs, so that no second process uses its directory. */
public final class PidFile {
    /** A command that asks whether a node runs holds the lock for a moment. */
    private static final int LOCK_ATTEMPTS = 50;
    private static final long LOCK_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final Path PROCESSES = Path.of("/proc");

    private PidFile() {}

    /** Locks the directory until the result is closed or the process ends. */
    static FileChannel claim(NodeDirectory directory) throws IOException {
        FileChannel file = FileChannel.open(directory.pid(), CREATE, WRITE);
        try {
            for (int attempt = 1; file.tryLock() == null; attempt++) {
                if (attempt == LOCK_ATTEMPTS) throw new IOException("a node is already running in " + directory.root());
                LockSupport.parkNanos(LOCK_RETRY_NANOS);
            }
            byte[] pid = (ProcessHandle.current().pid() + "\n").getBytes(US_ASCII);
            FileFailures.naming(directory.pid(), "writing it", () -> file.write(ByteBuffer.wrap(pid)));
            return file.truncate(pid.length);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** When the node last started. Its process id does not tell, since in a container that is the same each time. */
    public static Instant claimedAt(NodeDirectory directory) throws IOException {
        return Files.getLastModifiedTime(directory.pid()).toInstant();
    }

    /** Whether some process runs the directory's node. It must not be this one. */
    public static boolean isHeld(NodeDirectory directory) throws IOException {
        try (FileChannel file = FileChannel.open(directory.pid(), READ)) {
            return file.tryLock(0, Long.MAX_VALUE, /* shared= */ true) == null;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /**
     * The process that runs the directory's node, if the id in the file is surely that one's. It may be that of an earlier run, if
     * the node has yet to write its own, and it means another process outside the node's container.
     */
    public static Optional<ProcessHandle> holder(NodeDirectory directory) throws IOException {
        if (!isHeld(directory)) return Optional.empty();
        return Optional.of(Disk.readText(directory.pid()).strip()).filter(id -> id.matches("[0-9]{1,18}"))
                .flatMap(id -> ProcessHandle.of(Long.parseLong(id))).filter(process -> runs(process, directory));
    }

    /** Only Linux shows a process's open files. */
    private static boolean runs(ProcessHandle process, NodeDirectory directory) {
        if (!Files.isDirectory(PROCESSES))
            return process.info().commandLine().orElse("").contains("org.payledger.tools.Main node ");
        try {
            return Disk.list(PROCESSES.resolve(process.pid() + "/fd")).stream()
                    .anyMatch(open -> isSameFile(open, directory.pid()));
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean isSameFile(Path open, Path file) {
        try {
            return Files.isSameFile(open, file);
        } catch (IOException _) {
            // It has been closed meanwhile.
            return false;
        }
    }
}
