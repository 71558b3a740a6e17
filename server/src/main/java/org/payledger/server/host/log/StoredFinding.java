package org.payledger.server.host.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.payledger.runtime.Loop;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file which says that a replica's {@link UnvouchedWrites} may have used a wrong row, so that it knows that at once after a restart.
 * It holds the shard's time of the finding, and goes once all writes up to then are vouched for. It belongs to the replica's loop.
 */
public final class StoredFinding {
    private static final Logger LOG = LoggerFactory.getLogger(StoredFinding.class);
    private static final long NONE = Long.MAX_VALUE;

    private final Path file;
    private final Loop loop;
    private volatile long time = NONE;
    private CompletableFuture<?> saved = CompletableFuture.completedFuture(true);

    StoredFinding(Path file, Loop loop) {
        this.file = file;
        this.loop = loop;
    }

    /** It blocks. */
    void load() throws IOException {
        byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        time = bytes.length == Long.BYTES ? ByteBuffer.wrap(bytes).getLong() : NONE;
    }

    public boolean exists() {
        return time != NONE;
    }

    /** Call it after each entry. */
    public void update(boolean mayHaveUsedWrongRow, long clock, long vouchedTime) {
        if (mayHaveUsedWrongRow && !exists()) save(clock);
        else if (!mayHaveUsedWrongRow && vouchedTime >= time) save(NONE);
    }

    private void save(long next) {
        time = next;
        saved = saved.thenCompose(_ -> loop.offload(Loop.Workers.URGENT, () -> {
            if (next == NONE) Files.deleteIfExists(file);
            else
                Disk.replace(file, ByteBuffer.allocate(Long.BYTES).putLong(next).array());
            return true;
        })).exceptionally(failure -> {
            LOG.warn("Could not update {}: {}", file, failure.toString());
            return false;
        });
    }
}
