package org.payledger.tools.chaos.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A node's {@code data/}. The node must be paused or dead while it is touched. */
record DataDirectory(Path path) {
    void empty() throws IOException {
        for (Path file : contents().reversed())
            Files.delete(file);
    }

    /** Copies this directory over the one that {@link #restoreCopy} puts back. */
    void saveCopy() throws IOException {
        Files.createDirectories(copy().path);
        copy().replaceWith(this);
    }

    void restoreCopy() throws IOException {
        replaceWith(copy());
    }

    /** Flips a bit in, shortens or deletes a random file, and says what it did. */
    String damage(RandomGenerator random) throws IOException {
        List<Path> files = contents().stream().filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0)
                .toList();
        Path file = files.get(random.nextInt(files.size()));
        byte[] bytes = Files.readAllBytes(file);
        int used = bytes.length;
        while (used > 1 && bytes[used - 1] == 0)
            used--; // A log's preallocated tail holds nothing to damage.
        int at = random.nextInt(used);
        String name = path.relativize(file).toString();
        return switch (random.nextInt(4)) {
            case 0 -> {
                Files.delete(file);
                yield name + " deleted";
            }
            case 1 -> {
                Files.write(file, Arrays.copyOf(bytes, at));
                yield name + " cut to " + at + " of " + used + " bytes";
            }
            default -> {
                bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
                Files.write(file, bytes);
                yield name + " with a bit flipped in byte " + at + " of " + used;
            }
        };
    }

    private DataDirectory copy() {
        return new DataDirectory(path.resolve("../../old-data").normalize());
    }

    private void replaceWith(DataDirectory source) throws IOException {
        empty();
        for (Path file : source.contents())
            Files.copy(file, path.resolve(source.path.relativize(file)));
    }

    /** Everything inside, each directory before its contents. */
    private List<Path> contents() throws IOException {
        try (Stream<Path> files = Files.walk(path)) {
            return files.skip(1).sorted().toList();
        }
    }
}
