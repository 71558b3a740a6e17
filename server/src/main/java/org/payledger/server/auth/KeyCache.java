package org.payledger.server.auth;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Register;
import org.payledger.runtime.Loop;
import org.payledger.storage.files.SealedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the key register on its own disk. Losing it costs only a read of the register. A second file says that
 * this release has written it, since one of 0.3.0 may lack a revocation that no shard's list has.
 */
final class KeyCache implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(KeyCache.class);
    private static final SealedFile FORMAT = new SealedFile(0x504C414B, 1);
    private static final Codec<Register> CODEC = Codec.of(Register.class);

    private final Path file;
    private final Path mark;
    private final Loop loop;
    private final AtomicReference<@Nullable Register> unsaved = new AtomicReference<>();
    private final AtomicBoolean failed = new AtomicBoolean();
    private volatile Register saved = Register.UNSET;

    KeyCache(Path file, Loop loop) {
        this.file = file;
        mark = file.resolveSibling(file.getFileName() + ".leased");
        this.loop = loop;
    }

    Optional<Register> load() {
        try {
            if (!Files.exists(file)) return Optional.empty();
            saved = CODEC.decode(FORMAT.read(file));
            return Optional.of(saved);
        } catch (IOException | RuntimeException e) {
            LOG.warn("Ignoring {}; the API keys will be read from the cluster: {}", file, e.toString());
            return Optional.empty();
        }
    }

    /** Whether the shards' lists have every revocation that the saved copy may lack. */
    boolean isCoveredByLists() {
        return Files.exists(mark);
    }

    /** What the node would go by if it started again now. */
    Register saved() {
        return saved;
    }

    /** Returns at once. The last copy that was given is the last to be written. */
    void save(Register register) {
        unsaved.set(register);
        writeSoon();
    }

    /** Tries again if the last write has failed, as on a full disk. */
    void retry() {
        if (failed.getAndSet(false)) writeSoon();
    }

    private void writeSoon() {
        loop.offload(Loop.Workers.BACKGROUND, Executors.callable(this::write));
    }

    @Override
    public void close() {
        write();
    }

    private synchronized void write() {
        Register register = unsaved.getAndSet(null);
        if (register == null) return;
        try {
            FORMAT.write(file, CODEC.encode(register));
            saved = register;
            if (!isCoveredByLists()) FORMAT.write(mark, new byte[0]);
        } catch (IOException e) {
            LOG.warn("Could not write {}: {}", file, e.toString());
            unsaved.compareAndSet(null, register);
            failed.set(true);
        }
    }
}
