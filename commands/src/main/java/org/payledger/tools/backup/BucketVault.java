package org.payledger.tools.backup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.storage.lsm.CheckpointFiles;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.Housekeeping;

/** A vault in a bucket. Each file passes through this machine's temporary directory, and is deleted there at once. */
final class BucketVault extends Vault {
    private static final String LOCKS = "payledger-locks/";
    private static final Duration RENEW_EVERY = Duration.ofSeconds(20);
    /** By the bucket's dates. After this, a lock is that of a command that has died or is paused. */
    private static final Duration LEASE = Duration.ofMinutes(2);

    private final String own = UUID.randomUUID().toString();

    BucketVault(Location location) {
        this(location, location.open());
    }

    BucketVault(Location location, ObjectStore store) {
        super(location, store);
    }

    /** Each writer adds its lock before it looks for others, so of two that start together at least one gives way. */
    @Override
    Closeable lock() throws IOException {
        Path note = Files.writeString(scratch().resolve("lock"), "a backup is writing here\n");
        store.upload(LOCKS + own, note);
        List<ObjectStore.Listed> locks = store.list(LOCKS);
        long now = locks.stream().mapToLong(ObjectStore.Listed::modifiedMillis).max().orElse(0);
        for (ObjectStore.Listed lock : locks) {
            if (lock.name().equals(own) || lock.bytes() == 0) continue;
            boolean isLive = now - lock.modifiedMillis() < LEASE.toMillis();
            release(isLive ? own : lock.name());
            if (isLive) {
                throw new CommandFailure("another backup is writing to " + location + ", or was within the last "
                        + LEASE.toMinutes() + " minutes");
            }
        }
        ScheduledExecutorService renewer = Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
        renewer.scheduleWithFixedDelay(
                () -> Housekeeping.attempt("renew the lock", _ -> {}, () -> {
                    requireLock();
                    store.upload(LOCKS + own, note);
                }),
                RENEW_EVERY.toSeconds(), RENEW_EVERY.toSeconds(), TimeUnit.SECONDS);
        return () -> {
            renewer.close();
            // The lease ends it otherwise.
            Housekeeping.attempt("release the lock", _ -> {}, () -> release(own));
        };
    }

    /** An empty lock is no lock, since keys for backups often have no right to delete. */
    private void release(String lock) throws IOException {
        try {
            store.delete(LOCKS + lock);
        } catch (IOException _) {
            store.upload(LOCKS + lock, Files.write(scratch().resolve("released"), new byte[0]));
        }
    }

    @Override
    void requireLock() throws IOException {
        if (store.sizes(LOCKS).getOrDefault(own, 0L) == 0) {
            throw runAgain("this command was silent for over " + LEASE.toMinutes()
                    + " minutes, so another backup has taken its lock on " + location);
        }
    }

    @Override
    Path draftOf(String name) throws IOException {
        return scratch().resolve(name + ".draft");
    }

    @Override
    void keep(Path draft, String name) throws IOException {
        store.upload(shared.folder() + name, draft);
        Files.delete(draft);
    }

    @Override
    void check(CheckpointFiles files, String name) throws IOException {
        try {
            shared.fetch(files, name, draftOf(name));
        } finally {
            Files.deleteIfExists(draftOf(name));
        }
    }
}
