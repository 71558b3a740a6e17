package org.payledger.consensus;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;

/** The room on a node's disk for what its replicas keep or copy to catch each other up. Its methods may block. */
@FunctionalInterface
public interface LogRoom {
    /** How much old log the node may keep, over all its replicas, for peers that are away. It is negative if the disk is short of room. */
    long mostBytes(long keptBytes) throws IOException;

    default long freeBytes() throws IOException {
        return Long.MAX_VALUE;
    }

    /** How much more room copies of some size need, or 0. They take an eighth more, for the log that follows and the first merges. */
    static long shortBytes(long copiedBytes, long freeBytes) {
        return Math.max(0, copiedBytes + copiedBytes / 8 - freeBytes);
    }

    /** A tenth of the file system that holds a directory, and nothing that would leave less than a tenth free. */
    static LogRoom on(Path directory) {
        // A FileStore would look for the mount point, which a chroot may hide.
        File disk = directory.toFile();
        return new LogRoom() {
            @Override
            public long mostBytes(long keptBytes) {
                long tenth = disk.getTotalSpace() / 10;
                return Math.min(tenth, keptBytes + disk.getUsableSpace() - tenth);
            }

            @Override
            public long freeBytes() {
                return disk.getUsableSpace();
            }
        };
    }
}
