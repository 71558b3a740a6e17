package org.payledger.storage.rocks;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.SealedFile;

/** A checkpoint's log index and files. Each name is a unique prefix, an underscore and RocksDB's own name. */
record FileList(long logIndex, List<String> names) {
    private static final SealedFile FORMAT = new SealedFile(0x504c524b, 1);
    private static final String SUFFIX = ".manifest";

    static String uniqueName(String rocksName) {
        return UUID.randomUUID() + "_" + rocksName;
    }

    static String rocksName(String name) {
        return name.substring(name.indexOf('_') + 1);
    }

    static FileList read(Path file) throws IOException {
        List<String> lines = new String(FORMAT.read(file), StandardCharsets.UTF_8).lines().toList();
        return new FileList(Long.parseLong(lines.getFirst()), lines.subList(1, lines.size()));
    }

    static FileList ofCheckpoint(Path directory) throws IOException {
        List<Path> found = Disk.list(directory).stream().filter(file -> file.toString().endsWith(SUFFIX)).toList();
        if (found.size() != 1) throw new DamagedStore(directory, "expected one manifest, found " + found.size());
        return read(found.getFirst());
    }

    void write(Path file) throws IOException {
        FORMAT.write(file, (logIndex + "\n" + String.join("\n", names)).getBytes(StandardCharsets.UTF_8));
    }

    void link(Path from, Path to) throws IOException {
        Disk.createDirectories(to);
        for (String name : names) {
            if (!Files.exists(from.resolve(name))) throw new DamagedStore(from.resolve(name), "the file is missing");
            if (!Files.exists(to.resolve(name))) Files.createLink(to.resolve(name), from.resolve(name));
            Disk.sync(to.resolve(name));
        }
        Disk.sync(to);
    }

    void publish(Path from, Path to) throws IOException {
        link(from, to);
        write(to.resolve(UUID.randomUUID() + SUFFIX));
    }
}
