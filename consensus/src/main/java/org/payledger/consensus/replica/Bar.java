package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import org.payledger.storage.files.Disk;

/** What keeps a replica from standing for election. Each is a file, so that no restart forgets it. It blocks. */
enum Bar {
    /** Its arbiter has to agree first. */
    SUSPENDED,
    /** Its state is from a copy outside the group. Whatever followed that copy is lost, and only a force request mends such a loss. */
    ADOPTED;

    static Set<Bar> in(ReplicaDirectory directory) {
        Set<Bar> found = EnumSet.allOf(Bar.class);
        found.removeIf(bar -> Files.notExists(bar.fileIn(directory)));
        return found;
    }

    void set(ReplicaDirectory directory, boolean holds) throws IOException {
        Path file = fileIn(directory);
        if (holds) Disk.replace(file, new byte[0]);
        else if (Files.deleteIfExists(file)) Disk.sync(file.resolveSibling(""));
    }

    private Path fileIn(ReplicaDirectory directory) {
        return directory.log().resolveSibling(name().toLowerCase(Locale.ROOT));
    }
}
