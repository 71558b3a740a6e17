package org.payledger.storage;

import java.nio.file.Path;
import org.payledger.storage.lsm.LsmStorage;

/** A node's stores, with the memory budget and the background threads that they share. Thread-safe. */
public interface Storage extends AutoCloseable {
    /** Starts the engine, with a budget for the write buffers and caches of all stores together. */
    static Storage create(long memoryBytes) {
        return new LsmStorage(memoryBytes);
    }

    /**
     * Opens the store in a directory at its last checkpoint, or an empty one if it has none. The directory is created
     * if it is missing, and belongs to the store alone.
     *
     * @throws DamagedStore if the checkpoint is damaged
     * @throws UnknownFormat if an unknown release wrote it
     */
    DurableStore open(Path directory);

    /** Stops the background threads. Close the stores first. */
    @Override
    void close();
}
