package org.payledger.consensus.log;

import java.io.IOException;
import java.nio.file.Path;

/** A replica's files no longer hold what was written to them, so it must be rebuilt from its peers. */
public final class Damaged extends IOException {
    public Damaged(Path file, String how) {
        super(file + " is damaged: " + how);
    }
}
