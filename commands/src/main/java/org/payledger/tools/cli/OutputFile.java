package org.payledger.tools.cli;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.NamedOutputStream;

/** A file that a command writes. It appears under its name only when it is whole, and then survives a power failure. */
public final class OutputFile implements AutoCloseable {
    private final Path file;
    private final Path partial;
    private final OutputStream out;

    public OutputFile(Path name) throws IOException {
        boolean exists = Files.exists(name);
        if (exists && !Files.isRegularFile(name)) {
            throw new CommandFailure(name + " is not a regular file; leave out --output to write to a pipe");
        }
        file = exists ? name.toRealPath() : name.toAbsolutePath();
        if (!Files.isDirectory(directory())) throw new CommandFailure("no such directory: " + directory());
        partial = file.resolveSibling(file.getFileName() + "." + ProcessHandle.current().pid() + ".partial");
        partial.toFile().deleteOnExit();
        out = new BufferedOutputStream(new NamedOutputStream(partial));
        // A file that was private stays so.
        if (exists) Files.setPosixFilePermissions(partial, Files.getPosixFilePermissions(file));
    }

    public OutputStream out() {
        return out;
    }

    /** Puts what was written in the file's place, durably. */
    public void commit() throws IOException {
        out.close();
        Disk.sync(partial);
        Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
        // A drop box takes files, but cannot be opened.
        if (Files.isReadable(directory())) Disk.sync(directory());
    }

    private Path directory() {
        return file.resolveSibling("");
    }

    /** Discards what was not committed. */
    @Override
    public void close() throws IOException {
        Files.deleteIfExists(partial);
        out.close();
    }
}
