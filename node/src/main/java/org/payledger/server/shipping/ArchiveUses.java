package org.payledger.server.shipping;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;

/**
 * What a node learns of its archive before the cluster map records an identity, kept as the names of empty files. It tells a cluster
 * that never reached its archive from one that has returned to another store. It blocks.
 */
record ArchiveUses(NodeDirectory directory) {
    /** Call it before anything of the ledger is written to that archive. */
    void noteArchive(long identity) throws IOException {
        note(nameOf(identity));
    }

    void noteUpload(int shard) throws IOException {
        note(uploadOf(shard));
    }

    List<String> all() throws IOException {
        return Files.exists(folder())
                ? Disk.list(folder()).stream().map(file -> file.getFileName().toString())
                        .filter(name -> name.matches("archive-[0-9a-f]{16}|log-[0-9]+")).toList()
                : List.of();
    }

    /** Whether a node's notes agree with an archive that has had these identities, and none of the shard's log. */
    static boolean agreeWithEmpty(List<String> notes, List<Long> identities, int shard) {
        return !notes.contains(uploadOf(shard))
                && notes.stream().filter(name -> name.startsWith("archive-"))
                        .allMatch(identities.stream().map(ArchiveUses::nameOf).toList()::contains);
    }

    private synchronized void note(String name) throws IOException {
        if (Files.exists(folder().resolve(name))) return;
        Disk.createDirectories(folder());
        Disk.replace(folder().resolve(name), new byte[0]);
    }

    private static String nameOf(long identity) {
        return "archive-" + HexFormat.of().toHexDigits(identity);
    }

    private static String uploadOf(int shard) {
        return "log-" + shard;
    }

    private Path folder() {
        return directory.data().resolve("archive-uses");
    }
}
