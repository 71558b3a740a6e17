package org.payledger.storage.files;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** File operations that the JDK leaves to its callers. A failure {@linkplain FileFailures names its file}. */
public final class Disk {
    /** Is asked of each name in a directory, as it arrives. */
    @FunctionalInterface
    public interface Wanted {
        boolean test(String name) throws IOException;
    }

    /** A large file that is synced after each so many bytes does not hold up the replicated log's syncs all at once. */
    public static final int SYNC_BYTES = 4 << 20;
    private static final int BUFFER_BYTES = SYNC_BYTES / 64;
    /** What macOS, Windows and file servers put in any directory that they see. */
    private static final Pattern LITTER = Pattern
            .compile("\\._.*|\\.DS_Store|\\.AppleDouble|@eaDir|Thumbs\\.db|desktop\\.ini");

    private Disk() {}

    public static byte[] read(Path file) throws IOException {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw FileFailures.named(file, "reading it", e);
        }
    }

    public static String readText(Path file) throws IOException {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw FileFailures.named(file, "reading it", e);
        }
    }

    public static void writeText(Path file, CharSequence text) throws IOException {
        FileFailures.naming(file, "writing it", () -> Files.writeString(file, text));
    }

    /**
     * The place that the system takes a path to mean, named from the root and with no dots. {@link Path#normalize} would take
     * {@code link/..} for the directory that holds the link. Links that no {@code ..} leaves stay in the name.
     *
     * @throws UncheckedIOException if a {@code ..} leaves what is not a directory
     */
    public static Path locate(Path path) {
        Path whole = path.toAbsolutePath();
        Path parent = whole.getParent();
        if (parent == null) return whole;
        Path directory = locate(parent);
        Path name = whole.getName(whole.getNameCount() - 1);
        try {
            if (name.toString().equals("..")) {
                if (!Files.isDirectory(directory)) throw new IOException(directory + " is not a directory");
                if (Files.isSymbolicLink(directory)) directory = directory.toRealPath();
            }
            return directory.resolve(name).normalize();
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /** Makes a file's contents, or a directory's list of names, durable. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        } catch (IOException e) {
            throw FileFailures.named(path, Files.isDirectory(path) ? "syncing that directory" : "syncing it", e);
        }
    }

    /** Makes a file, or a directory with all in it, durable. What may not be read, such as lost+found, is not ours. */
    public static void syncTree(Path root) throws IOException {
        if (!Files.isReadable(root)) return;
        if (Files.isDirectory(root)) {
            for (Path entry : list(root))
                syncTree(entry);
        } else if (!Files.isRegularFile(root)) {
            return;
        }
        sync(root);
    }

    /** Makes the names that lead to a file durable, up to the root of its file system. */
    public static void syncParents(Path file) throws IOException {
        Path real = file.toRealPath();
        Object device = Files.getAttribute(real, "unix:dev");
        for (Path parent = real.getParent(); parent != null
                && Files.getAttribute(parent, "unix:dev").equals(device); parent = parent.getParent()) {
            if (Files.isReadable(parent)) sync(parent);
        }
    }

    /**
     * Creates a directory and its missing parents, durably. One that exists is made durable too, since the process that
     * made it may have been killed before it could. That cannot be so under a parent that is closed to us.
     */
    public static void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent == null) return;
        if (!Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            sync(parent);
        } else if (Files.isWritable(parent) && Files.isReadable(parent)) {
            sync(parent);
        }
    }

    /** Writes a file so that a crash leaves either its old contents or its new ones. */
    public static void replace(Path file, byte[] contents) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".draft");
        FileFailures.naming(draft, "writing it", () -> Files.write(draft, contents));
        sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        sync(file.toAbsolutePath().resolveSibling("."));
    }

    /** Writes a file in pieces of {@link #SYNC_BYTES}, and makes each durable before the next. */
    public static void writeGradually(Path file, InputStream contents) throws IOException {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (var out = new NamedOutputStream(file)) {
            long written = 0;
            for (int count; (count = contents.readNBytes(buffer, 0, buffer.length)) > 0;) {
                out.write(buffer, 0, count);
                written += count;
                if (written % SYNC_BYTES == 0) sync(file);
            }
        }
        sync(file);
    }

    /** A directory's entries, by name, without those that only a desktop or a file server wants. */
    public static List<Path> list(Path directory) throws IOException {
        return list(directory, _ -> true);
    }

    /** The same for those that are wanted. It holds no others, so its memory does not grow with the directory. */
    public static List<Path> list(Path directory, Wanted wanted) throws IOException {
        List<Path> found = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            for (Path entry : entries) {
                String name = entry.getFileName().toString();
                if (wanted.test(name) && !LITTER.matcher(name).matches()) found.add(entry);
            }
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
        return found.stream().sorted().toList();
    }

    /** The regular files at any depth, but for those that {@link #list} leaves out. */
    public static List<Path> filesUnder(Path root) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path entry : list(root)) {
            BasicFileAttributes found = Files.readAttributes(entry, BasicFileAttributes.class);
            if (found.isDirectory()) files.addAll(filesUnder(entry));
            else if (found.isRegularFile()) files.add(entry);
        }
        return files.stream().sorted().toList();
    }

    /** The size of the files at any depth, or 0 if the directory does not exist. */
    public static long bytesUnder(Path root) throws IOException {
        long bytes = 0;
        for (Path file : Files.exists(root) ? filesUnder(root) : List.<Path>of())
            bytes += Files.size(file);
        return bytes;
    }

    /** Deletes a file, or a directory with all that it holds, if it exists. */
    public static void deleteTree(Path root) throws IOException {
        if (!Files.exists(root)) return;
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList())
                Files.delete(path);
        }
    }
}
