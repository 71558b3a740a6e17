package org.payledger.simulator.disk;

import java.nio.file.Path;

/** A kind of change to a disk. */
public enum Change {
    WRITE,
    SYNC,
    CREATE,
    RENAME,
    DELETE;

    /** Looks at a disk just before each change. It may arrange a crash, which then comes first. */
    @FunctionalInterface
    public interface Watcher {
        /** Returns false to have a sync do nothing, as if the program lacked it. */
        boolean before(Change change, Path path);
    }
}
