package org.payledger.simulator.disk;

import java.net.URI;
import java.nio.file.FileSystem;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.ProviderMismatchException;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import org.jspecify.annotations.Nullable;

/** A path on a simulated disk. A path of the real file system does the parsing, and is never opened. */
record DiskPath(DiskFileSystem fileSystem, Path text) implements Path {
    @Override
    public FileSystem getFileSystem() {
        return fileSystem;
    }

    @Override
    public boolean isAbsolute() {
        return text.isAbsolute();
    }

    @Override
    public @Nullable Path getRoot() {
        return wrapIfAny(text.getRoot());
    }

    @Override
    public @Nullable Path getFileName() {
        return wrapIfAny(text.getFileName());
    }

    @Override
    public @Nullable Path getParent() {
        return wrapIfAny(text.getParent());
    }

    @Override
    public int getNameCount() {
        return text.getNameCount();
    }

    @Override
    public Path getName(int index) {
        return wrap(text.getName(index));
    }

    @Override
    public Path subpath(int begin, int end) {
        return wrap(text.subpath(begin, end));
    }

    @Override
    public boolean startsWith(Path other) {
        return text.startsWith(textOf(other));
    }

    @Override
    public boolean endsWith(Path other) {
        return text.endsWith(textOf(other));
    }

    @Override
    public Path normalize() {
        return wrap(text.normalize());
    }

    @Override
    public Path resolve(Path other) {
        return wrap(text.resolve(textOf(other)));
    }

    @Override
    public Path relativize(Path other) {
        return wrap(text.relativize(textOf(other)));
    }

    @Override
    public URI toUri() {
        return URI.create("simulated:" + toAbsolutePath());
    }

    @Override
    public Path toAbsolutePath() {
        return wrap(Path.of("/").resolve(text));
    }

    @Override
    public Path toRealPath(LinkOption... options) {
        return toAbsolutePath().normalize();
    }

    @Override
    public WatchKey register(WatchService watcher, WatchEvent.Kind<?>[] events, WatchEvent.Modifier... modifiers) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int compareTo(Path other) {
        return text.compareTo(textOf(other));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DiskPath path && fileSystem.equals(path.fileSystem) && text.equals(path.text);
    }

    /** Leaves out the file system, whose hash differs between runs. */
    @Override
    public int hashCode() {
        return text.hashCode();
    }

    @Override
    public String toString() {
        return text.toString();
    }

    private Path wrap(Path other) {
        return new DiskPath(fileSystem, other);
    }

    private @Nullable Path wrapIfAny(@Nullable Path other) {
        return other == null ? null : wrap(other);
    }

    private static Path textOf(Path other) {
        if (other instanceof DiskPath path) return path.text;
        throw new ProviderMismatchException(other + " is not on a simulated disk");
    }
}
