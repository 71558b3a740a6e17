package org.payledger.server.objects;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.FileFailures;
import org.payledger.storage.files.NamedOutputStream;

/**
 * Objects as files under a directory, which several machines may have mounted. Each is written under another name first. A crash
 * can leave that draft, whose name is the object's with a number and {@code .draft} after it.
 *
 * @param isGuest whether the directory is another user's, so that whatever is made in a folder must become like that folder
 */
public record DirectoryStore(Path root, boolean isGuest) implements ObjectStore {
    public DirectoryStore(Path root) {
        this(root, false);
    }

    /** The name of the object that a file is, or is a draft of. */
    public static String withoutDraft(String name) {
        return name.replaceFirst("(\\.[0-9]+)?\\.draft$", "");
    }

    /** Creates the directory if it is missing, so that only its owner can read it. Many may do that at once. */
    public void createRoot() throws IOException {
        if (Files.isDirectory(root)) return;
        Path parent = root.toAbsolutePath().resolveSibling("");
        createFolders(parent);
        try {
            Files.createDirectories(root,
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        } catch (FileAlreadyExistsException e) {
            throw new IOException(root + " is not a directory", e);
        }
        // A group that may write in the parent could have made the directory itself, and may be the nodes'.
        boolean isShared = isGuest && ((Integer) Files.getAttribute(parent, "unix:mode") & 022) == 020;
        handOver(root, isShared ? 02770 : 0700);
        Disk.sync(parent);
    }

    /** Creates a guest's directory if it is missing, for whoever has another. */
    public void createRootLike(Path model) throws IOException {
        if (Files.isDirectory(root)) return;
        createRoot();
        handOver(root, model, 07777);
    }

    @Override
    public boolean create(String name, byte[] bytes) throws IOException {
        Path file = root.resolve(name);
        Path draft = draftOf(file);
        boolean created = true;
        try {
            Disk.writeGradually(draft, Progress.of(new ByteArrayInputStream(bytes)));
            handOver(draft, 0644);
            link(file, draft);
        } catch (FileAlreadyExistsException _) {
            created = false;
        } finally {
            Files.deleteIfExists(draft);
        }
        Disk.sync(file.resolveSibling("."));
        return created;
    }

    /** It copies, since a link would let damage to the file reach the object. */
    @Override
    public void upload(String name, Path source) throws IOException {
        Path file = root.resolve(name);
        Path draft = draftOf(file);
        try (InputStream contents = Progress.of(Files.newInputStream(source))) {
            FileFailures.naming(source, "reading it", () -> Disk.writeGradually(draft, contents));
            handOver(draft, 0644);
            Progress.report();
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
        Disk.sync(file.resolveSibling("."));
    }

    @Override
    public byte[] read(String name, long from, int mostBytes) throws IOException {
        try (SeekableByteChannel file = open(name)) {
            return Progress.of(Channels.newInputStream(file.position(from))).readNBytes(mostBytes);
        } catch (NoSuchFileException _) {
            throw BadObject.missing(this, name);
        } catch (IOException e) {
            throw FileFailures.of(root.resolve(name), e);
        }
    }

    @Override
    public void download(String name, Path file) throws IOException {
        if (isAbsent(name)) throw BadObject.missing(this, name);
        try (InputStream contents = Progress.of(Channels.newInputStream(open(name)))) {
            Progress.report();
            FileFailures.naming(root.resolve(name), "reading it", () -> {
                try (OutputStream out = new NamedOutputStream(file)) {
                    contents.transferTo(out);
                }
            });
        }
    }

    @Override
    public List<Listed> list(String folder, String after, String before) throws IOException {
        if (isAbsent(folder)) return List.of();
        List<Listed> listed = new ArrayList<>();
        Disk.Wanted inRange = name -> {
            Progress.report();
            return name.compareTo(after) > 0 && (before.isEmpty() || name.compareTo(before) < 0);
        };
        for (Path entry : Disk.list(root.resolve(folder), inRange)) {
            String name = entry.getFileName().toString();
            Progress.report();
            try {
                BasicFileAttributes found = Files.exists(entry)
                        ? Files.readAttributes(entry, BasicFileAttributes.class)
                        : Files.readAttributes(entry, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
                listed.add(found.isDirectory()
                        ? new Listed(name + "/", 0, 0)
                        : new Listed(name, found.size(), found.lastModifiedTime().toMillis()));
            } catch (NoSuchFileException _) {
                // It was a draft, or has been pruned meanwhile.
            }
        }
        listed.sort(Comparator.comparing(Listed::name));
        return listed;
    }

    @Override
    public void delete(String name) throws IOException {
        Path file = root.resolve(name);
        try {
            if (Files.deleteIfExists(file)) Disk.sync(file.resolveSibling("."));
        } catch (DirectoryNotEmptyException _) {
            // Only an empty folder is to go.
        }
    }

    @Override
    public String describe(String name) {
        return root.resolve(name).toString();
    }

    /** {@link Files#notExists} would also say so of what lies behind a root that is no directory. */
    private boolean isAbsent(String name) throws IOException {
        try {
            open(name).close();
            return false;
        } catch (NoSuchFileException _) {
            return true;
        }
    }

    /** NFS remembers for up to a minute that a name was missing, unless its folder is opened. */
    private SeekableByteChannel open(String name) throws IOException {
        try {
            return Files.newByteChannel(root.resolve(name));
        } catch (NoSuchFileException _) {
            Path reached = root;
            for (Path part : root.getFileSystem().getPath(name)) {
                Files.newByteChannel(reached).close();
                reached = reached.resolve(part);
            }
            return Files.newByteChannel(reached);
        }
    }

    /** Unlike a rename, a link never replaces a file, even over NFS. */
    private void link(Path file, Path draft) throws IOException {
        Progress.report();
        try {
            Files.createLink(file, draft);
        } catch (FileAlreadyExistsException | NoSuchFileException e) {
            throw e;
        } catch (FileSystemException e) {
            throw new IOException(root + " must be on a file system with hard links, and making one failed: "
                    + FileFailures.describe(e), e);
        }
    }

    private void createFolders(Path folder) throws IOException {
        Path parent = folder.toAbsolutePath().getParent();
        boolean isNew = isGuest && !Files.isDirectory(folder);
        if (isNew && parent != null) createFolders(parent);
        Disk.createDirectories(folder);
        if (isNew) handOver(folder, 07777);
    }

    /** Gives a guest's file its folder's owner and group, as far as this user may, and those of its permissions that are in a mask. */
    private void handOver(Path made, int mask) throws IOException {
        handOver(made, made.toAbsolutePath().resolveSibling(""), mask);
    }

    private void handOver(Path made, Path folder, int mask) throws IOException {
        if (!isGuest) return;
        for (String name : List.of("unix:gid", "unix:uid", "unix:mode")) {
            int value = (Integer) Files.getAttribute(folder, name);
            try {
                Files.setAttribute(made, name, name.endsWith("mode") ? (value | 0700) & mask : value,
                        LinkOption.NOFOLLOW_LINKS);
            } catch (FileSystemException _) {
                // Only the superuser may give a file away, and some file systems have no owners.
            }
        }
    }

    private Path draftOf(Path file) throws IOException {
        Path folder = file.resolveSibling("");
        if (!Files.isDirectory(folder)) {
            createRoot();
            createFolders(folder);
        }
        return file.resolveSibling(
                file.getFileName() + "." + ThreadLocalRandom.current().nextLong(Long.MAX_VALUE) + ".draft");
    }
}
