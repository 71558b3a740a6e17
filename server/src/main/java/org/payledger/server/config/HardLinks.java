package org.payledger.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.payledger.storage.files.FileFailures;

/** A checkpoint is made of hard links to a store's files, so a node that cannot make them would halt at its first. */
final class HardLinks {
    private static final String PROBE = "link-probe";

    private HardLinks() {}

    /**
     * Tries a link from one directory into each of some others, as far as they exist.
     *
     * @throws IOException if one of them takes files, but no such link
     */
    static void require(Path from, List<Path> targets) throws IOException {
        Path source = from.resolve(PROBE);
        // A disk that is full or failing is for the replicas to report, and they go on once it works.
        if (!canCreate(source)) return;
        try {
            for (Path target : targets)
                link(source, target.resolve(PROBE + "-copy"));
        } finally {
            Files.deleteIfExists(source);
        }
    }

    private static void link(Path source, Path link) throws IOException {
        if (!canCreate(link)) return;
        Files.delete(link);
        try {
            Files.delete(Files.createLink(link, source));
        } catch (IOException e) {
            if (FileFailures.isOfDisk(e)) return;
            throw new IOException(link.getParent() + " must be on the same file system and mount as "
                    + source.getParent() + ", and that must allow hard links, since checkpoints are made of them. "
                    + "Put all of the data directory on one disk (" + e.getMessage() + ")", e);
        }
    }

    private static boolean canCreate(Path file) {
        try {
            Files.write(file, new byte[0]);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
