package org.payledger.consensus.checkpoint;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.payledger.storage.files.CheckedFiles;

/**
 * One file of a checkpoint. Files with equal descriptions are taken to be equal, hence a
 * {@linkplain CheckedFiles#readChecksum checksum} of 64 bits.
 *
 * @param name a relative path, with {@code /} between its parts
 */
public record StoredFile(String name, long bytes, long checksum) {
    public StoredFile {
        for (String part : name.split("/", -1)) {
            if (part.isEmpty() || part.equals(".") || part.equals("..") || part.indexOf(0) >= 0) {
                throw new IllegalArgumentException("'" + name + "' is not a name within a checkpoint");
            }
        }
        if (bytes < 0) throw new IllegalArgumentException(name + " cannot have " + bytes + " bytes");
    }

    /** Reads a whole file to describe it. */
    static StoredFile of(Path root, String name) throws IOException {
        Path file = root.resolve(name);
        return new StoredFile(name, Files.size(file), CheckedFiles.readChecksum(file));
    }

    boolean hasSizeIn(Path root) throws IOException {
        Path file = root.resolve(name);
        // A look that fails says nothing against the file, so it must throw.
        return !Files.notExists(file) && !Files.isDirectory(file) && Files.size(file) == bytes;
    }

    boolean isSoundIn(Path root) throws IOException {
        return hasSizeIn(root) && equals(of(root, name));
    }
}
