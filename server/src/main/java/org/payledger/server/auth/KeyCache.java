package org.payledger.server.auth;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.model.Register;
import org.payledger.storage.files.SealedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's copy of the key register on its own disk. Losing it costs only a read of the register. */
final class KeyCache implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KeyCache.class);
    private static final SealedFile FORMAT = new SealedFile(0x504C414B, 1);
    private static final Codec<Register> CODEC = Codec.of(Register.class);

    private final Path file;
    private final ExecutorService writer = new ThreadPoolExecutor(0, 1, 1, TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("key-cache").daemon().factory());

    KeyCache(Path file) {
        this.file = file;
    }

    Optional<Register> load() {
        try {
            return Files.exists(file) ? Optional.of(CODEC.decode(FORMAT.read(file))) : Optional.empty();
        } catch (IOException | RuntimeException e) {
            LOG.warn("Ignoring {}; the API keys will be read from the cluster: {}", file, e.toString());
            return Optional.empty();
        }
    }

    /** Returns at once. Writes happen in order. */
    void save(Register register) {
        writer.execute(() -> {
            try {
                FORMAT.write(file, CODEC.encode(register));
            } catch (IOException e) {
                LOG.warn("Could not write {}: {}", file, e.toString());
            }
        });
    }

    @Override
    public void close() {
        writer.close();
    }
}
