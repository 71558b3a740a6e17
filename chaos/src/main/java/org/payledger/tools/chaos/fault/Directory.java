package org.payledger.tools.chaos.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One of a node's directories. The node must be paused or dead while it is touched. */
public record Directory(Path path) {
    public void empty() throws IOException {
        for (Path file : contents().reversed())
            Files.delete(file);
    }

    /** Copies this directory over another, and returns that. */
    public Directory copyTo(Path target) throws IOException {
        var copy = new Directory(target);
        copy.replaceWith(this);
        return copy;
    }

    /** Files keep their times, as when a disk is put back to a snapshot. */
    public void replaceWith(Directory source) throws IOException {
        Files.createDirectories(path);
        empty();
        for (Path file : source.contents())
            Files.copy(file, path.resolve(source.path.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
    }

    /** Flips a bit in, shortens or deletes a random file, and says what it did. */
    String damage(RandomGenerator random) throws IOException {
        if (random.nextBoolean()) return flipBit(random);
        Path file = pickFile(random);
        if (random.nextBoolean()) {
            Files.delete(file);
            return path.relativize(file) + " deleted";
        }
        int length = pickOffset(file, random);
        try (var open = new RandomAccessFile(file.toFile(), "rw")) {
            open.setLength(length);
        }
        return path.relativize(file) + " cut to " + length + " bytes";
    }

    String flipBit(RandomGenerator random) throws IOException {
        Path file = pickFile(random);
        int offset = pickOffset(file, random);
        try (var open = new RandomAccessFile(file.toFile(), "rw")) {
            open.seek(offset);
            int flipped = open.read() ^ (1 << random.nextInt(Byte.SIZE));
            open.seek(offset);
            open.write(flipped);
        }
        return path.relativize(file) + " with a bit flipped in byte " + offset;
    }

    /** Each type of file is as likely as any other, however many there are of it. */
    private Path pickFile(RandomGenerator random) throws IOException {
        List<List<Path>> types = List.copyOf(contents().stream()
                .filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0)
                .collect(Collectors.groupingBy(file -> file.toFile().getName().replaceAll(".*\\.|\\d", ""))).values());
        List<Path> files = types.get(random.nextInt(types.size()));
        return files.get(random.nextInt(files.size()));
    }

    private static int pickOffset(Path file, RandomGenerator random) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int used = bytes.length;
        while (used > 1 && bytes[used - 1] == 0)
            used--; // A log's preallocated tail holds nothing to damage.
        return random.nextInt(used);
    }

    /** Everything inside, each directory before its contents. */
    List<Path> contents() throws IOException {
        if (!Files.exists(path)) return List.of();
        try (Stream<Path> files = Files.walk(path)) {
            return files.skip(1).sorted().toList();
        }
    }
}
