package org.payledger.storage;

import java.nio.file.Path;

/** A file is intact, but was written by a release that this one does not know. It must not be treated as damage. */
public final class UnknownFormat extends RuntimeException {
    public UnknownFormat(Path file, String found) {
        super(file + " has " + found
                + ", which this release cannot read; run the release that wrote it, or a later one");
    }
}
