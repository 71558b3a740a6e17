package org.payledger.storage;

import java.nio.file.Path;

/** A file is missing, cut short or fails its checksum. The replica must be rebuilt from its peers. */
public final class DamagedStore extends RuntimeException {
    public DamagedStore(Path file, String problem) {
        super("stored data is damaged: " + file + ": " + problem);
    }
}
