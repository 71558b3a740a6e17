package org.payledger.consensus;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;

/** How much old log a node may keep, over all its replicas, for peers that are away. */
@FunctionalInterface
public interface LogRoom {
    /** It may block, and may be negative if the disk is short of room. */
    long mostBytes(long keptBytes) throws IOException;

    /** A tenth of the file system that holds a directory, and nothing that would leave less than a tenth free. */
    static LogRoom on(Path directory) {
        return keptBytes -> {
            FileStore disk = Files.getFileStore(directory);
            long tenth = disk.getTotalSpace() / 10;
            return Math.min(tenth, keptBytes + disk.getUsableSpace() - tenth);
        };
    }
}
