package org.payledger.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Fetches the files that a restore by release 0.8.0 has left at its source. Thread-safe. */
@FunctionalInterface
public interface RemoteFiles {
    RemoteFiles NONE = (location, object, _) -> {
        throw new IOException("only a node can fetch " + object + " from " + location);
    };

    /** Copies an object to a file. It blocks. */
    void download(String location, String object, Path file) throws IOException;
}
