package org.payledger.storage;

import java.io.IOException;

/** Reads the files that a restore has left at its source, until the store has fetched them. Thread-safe. */
@FunctionalInterface
public interface RemoteFiles {
    RemoteFiles NONE = (location, _, _, _) -> {
        throw new IOException("this program cannot reach " + location);
    };

    /** Reads so many bytes of an object, or the rest if it has fewer. It blocks. */
    byte[] read(String location, String object, long offset, int length) throws IOException;
}
