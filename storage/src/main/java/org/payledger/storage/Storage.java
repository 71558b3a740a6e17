package org.payledger.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.payledger.runtime.Loop;
import org.payledger.storage.lsm.LsmStorage;

/** A node's stores, with the memory budget that they share. It has no threads and reads no clock. Thread-safe. */
public interface Storage {
    /**
     * @param memoryBytes a budget for the write buffers and caches of all stores together; the tables that they
     *     hold whole may take four times as much, as far as {@link MemoryLimits} allow
     * @param maxIndexBytes the most memory for filters and indexes, which {@link MemoryLimits} bound too
     * @param random names files and salts hashes, so no two processes may share its sequence; the engine takes it over
     */
    static Storage create(long memoryBytes, long maxIndexBytes, RandomGenerator random) {
        return new LsmStorage(memoryBytes, maxIndexBytes, random);
    }

    /** The same, for checkpoints that may lack some {@link RemoteFiles}. A store fetches those before it opens. */
    static Storage create(long memoryBytes, long maxIndexBytes, RandomGenerator random, RemoteFiles remote) {
        return new LsmStorage(memoryBytes, maxIndexBytes, random, remote);
    }

    static Storage create(long memoryBytes, RandomGenerator random) {
        return create(memoryBytes, Long.MAX_VALUE, random);
    }

    static Storage create(long memoryBytes) {
        return create(memoryBytes, new SecureRandom());
    }

    /**
     * Opens the store in a directory at its last checkpoint, or an empty one if it has none. The directory is created
     * if it is missing, and belongs to the store alone. This call blocks. Afterwards the loop owns the store, and the
     * loop's workers do its slow work.
     *
     * @throws DamagedStore if the checkpoint is damaged
     * @throws UnknownFormat if an unknown release wrote it
     */
    DurableStore open(Path directory, Loop loop);

    /** Opens a store and {@linkplain DurableStore#restore restores} it, without first loading the state that it had. */
    DurableStore openAt(Path checkpoint, Path directory, Loop loop);

    /** Opens a store for a program that has no loop. Each call does the slow work that it causes before it returns. */
    DurableStore open(Path directory);

    /**
     * The same for a program that leaves the slow work to other threads, which never rest. Checkpoints finish on those, and they run
     * the tasks that wake the owner.
     */
    DurableStore openWithWorkers(Path directory, Executor workers);

    StorageWork work();

    /**
     * Reads all of one file in a checkpoint's directory. This call blocks.
     *
     * @throws DamagedStore if it fails a checksum
     */
    void verify(Path checkpoint, String file) throws IOException;

    /**
     * Reads one record of a checkpoint's journal without opening it as a store. This call blocks.
     *
     * @return null if the journal does not reach that position
     * @throws DamagedStore if it fails a checksum
     */
    byte @Nullable [] readJournal(Path checkpoint, long position) throws IOException;
}
