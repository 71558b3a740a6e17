package org.payledger.simulator.disk;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.FileTime;
import java.nio.file.spi.FileSystemProvider;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.simulator.disk.NameJournal.Edit;

/** The operations on a simulated disk's names. */
final class DiskProvider extends FileSystemProvider {
    private record Attributes(Inode fileKey) implements BasicFileAttributes {
        @Override
        public FileTime lastModifiedTime() {
            return FileTime.fromMillis(0);
        }

        @Override
        public FileTime lastAccessTime() {
            return lastModifiedTime();
        }

        @Override
        public FileTime creationTime() {
            return lastModifiedTime();
        }

        @Override
        public boolean isRegularFile() {
            return fileKey instanceof Inode.File;
        }

        @Override
        public boolean isDirectory() {
            return !isRegularFile();
        }

        @Override
        public boolean isSymbolicLink() {
            return false;
        }

        @Override
        public boolean isOther() {
            return false;
        }

        @Override
        public long size() {
            return fileKey instanceof Inode.File file ? file.size() : 0;
        }
    }

    private record Listing(List<Path> paths) implements DirectoryStream<Path> {
        @Override
        public Iterator<Path> iterator() {
            return paths.iterator();
        }

        @Override
        public void close() {}
    }

    private final SimulatedDisk disk;

    DiskProvider(SimulatedDisk disk) {
        this.disk = disk;
    }

    @Override
    public synchronized FileChannel newFileChannel(Path path, Set<? extends OpenOption> options,
            FileAttribute<?>... attributes)
            throws IOException {
        boolean writes = options.contains(StandardOpenOption.WRITE) || options.contains(StandardOpenOption.APPEND);
        if (writes && (options.contains(StandardOpenOption.CREATE_NEW)
                || (options.contains(StandardOpenOption.CREATE) && disk.find(path) == null))) {
            add(path, disk.asNew(new Inode.File()));
        }
        var channel = new DiskChannel(disk, path, disk.get(path), options.contains(StandardOpenOption.DSYNC)
                || options.contains(StandardOpenOption.SYNC));
        if (writes && options.contains(StandardOpenOption.TRUNCATE_EXISTING)) channel.truncate(0);
        return options.contains(StandardOpenOption.APPEND) ? channel.position(channel.size()) : channel;
    }

    @Override
    public SeekableByteChannel newByteChannel(Path path, Set<? extends OpenOption> options,
            FileAttribute<?>... attributes) throws IOException {
        return newFileChannel(path, options);
    }

    @Override
    public synchronized DirectoryStream<Path> newDirectoryStream(Path path, DirectoryStream.Filter<? super Path> filter)
            throws IOException {
        List<Path> paths = new ArrayList<>();
        for (String name : directory(path).entries.keySet()) {
            if (filter.accept(path.resolve(name))) paths.add(path.resolve(name));
        }
        return new Listing(paths);
    }

    @Override
    public synchronized void createDirectory(Path path, FileAttribute<?>... attributes) throws IOException {
        add(path, new Inode.Directory());
    }

    @Override
    public synchronized void createLink(Path link, Path existing) throws IOException {
        add(link, disk.get(existing));
    }

    @Override
    public synchronized void delete(Path path) throws IOException {
        Inode inode = disk.get(path);
        requireEmpty(path, inode);
        disk.beforeChange(Change.DELETE, path, false);
        if (inode instanceof Inode.Directory directory) directory.deleted = true;
        disk.names.change(edit(path, null));
    }

    @Override
    public synchronized void copy(Path source, Path target, CopyOption... options) throws IOException {
        if (List.of(options).contains(StandardCopyOption.REPLACE_EXISTING)) deleteIfExists(target);
        Files.write(target, Files.readAllBytes(source), StandardOpenOption.CREATE_NEW);
    }

    @Override
    public synchronized void move(Path source, Path target, CopyOption... options) throws IOException {
        Inode moved = disk.get(source);
        Inode replaced = disk.find(target);
        if (moved.equals(replaced)) return;
        if (replaced != null && options.length == 0) throw new FileAlreadyExistsException(target.toString());
        requireEmpty(target, replaced);
        disk.beforeChange(Change.RENAME, source, false);
        disk.names.change(edit(source, null), edit(target, moved));
    }

    @Override
    public synchronized boolean isSameFile(Path one, Path other) throws IOException {
        return disk.get(one).equals(disk.get(other));
    }

    @Override
    public synchronized void checkAccess(Path path, AccessMode... modes) throws IOException {
        disk.get(path);
    }

    @Override
    public synchronized boolean exists(Path path, LinkOption... options) {
        return disk.find(path) != null;
    }

    @Override
    public synchronized <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type,
            LinkOption... options)
            throws IOException {
        if (!type.equals(BasicFileAttributes.class)) throw new UnsupportedOperationException(type.getName());
        return type.cast(new Attributes(disk.get(path)));
    }

    @Override
    public boolean isHidden(Path path) {
        return false;
    }

    @Override
    public <V extends FileAttributeView> @Nullable V getFileAttributeView(Path path, Class<V> type,
            LinkOption... options) {
        return null;
    }

    @Override
    public String getScheme() {
        return "simulated";
    }

    @Override
    public FileSystem getFileSystem(URI uri) {
        return disk.fileSystem();
    }

    @Override
    public FileSystem newFileSystem(URI uri, Map<String, ?> environment) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Path getPath(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileStore getFileStore(Path path) {
        throw new UnsupportedOperationException();
    }

    @Override
    public synchronized Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options)
            throws IOException {
        if (!attributes.equals("unix:ino,ctime") || !(disk.get(path) instanceof Inode.File file)) {
            throw new UnsupportedOperationException(attributes);
        }
        return Map.of("ino", file.madeAt, "ctime", FileTime.fromMillis(file.changedAt));
    }

    @Override
    public void setAttribute(Path path, String attribute, Object value, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    private void add(Path path, Inode inode) throws IOException {
        if (disk.find(path) != null) throw new FileAlreadyExistsException(path.toString());
        Edit edit = edit(path, inode);
        disk.beforeChange(Change.CREATE, path, true);
        disk.names.change(edit);
    }

    private Edit edit(Path path, @Nullable Inode inode) throws IOException {
        return new Edit(directory(path.resolve("..")), SimulatedDisk.namesIn(path).getLast(), inode);
    }

    private Inode.Directory directory(Path path) throws IOException {
        if (disk.get(path) instanceof Inode.Directory directory) return directory;
        throw new NotDirectoryException(path.toString());
    }

    private static void requireEmpty(Path path, @Nullable Inode inode) throws DirectoryNotEmptyException {
        if (inode instanceof Inode.Directory directory && !directory.entries.isEmpty()) {
            throw new DirectoryNotEmptyException(path.toString());
        }
    }
}
