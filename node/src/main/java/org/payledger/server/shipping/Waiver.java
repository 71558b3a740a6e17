package org.payledger.server.shipping;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;

/** The file through which {@code skip-archive} lets elections go on without an archive that cannot be read. It blocks. */
public record Waiver(NodeDirectory directory) {
    /** For how long it counts, so that none is left over for the next outage. */
    static final Duration LIFE = Duration.ofMinutes(1);

    public void give(long wallMicros) throws IOException {
        Disk.replace(file(), ByteBuffer.allocate(Long.BYTES).putLong(wallMicros).array());
    }

    /** The node takes it only while one of its replicas waits for the archive. */
    public boolean isWaiting() {
        return Files.exists(file());
    }

    /** Returns false if the node has taken it. */
    public boolean withdraw() throws IOException {
        boolean wasWaiting = Files.deleteIfExists(file());
        Disk.sync(directory.data());
        return wasWaiting;
    }

    boolean take(long wallMicros) throws IOException {
        if (!isWaiting()) return false;
        long givenMicros = ByteBuffer.wrap(Disk.read(file())).getLong();
        return withdraw() && Math.abs(wallMicros - givenMicros) < LIFE.toNanos() / 1000;
    }

    private Path file() {
        return directory.data().resolve("skip-archive");
    }
}
