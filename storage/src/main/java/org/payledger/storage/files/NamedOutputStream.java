package org.payledger.storage.files;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes a file, and names it if that fails, as on a full disk. */
public final class NamedOutputStream extends OutputStream {
    private final Path file;
    private final OutputStream out;

    public NamedOutputStream(Path file) throws IOException {
        this(file, Files.newOutputStream(file));
    }

    /** For a file that is open already. */
    public NamedOutputStream(Path file, OutputStream out) {
        this.file = file;
        this.out = out;
    }

    @Override
    public void write(int next) throws IOException {
        FileFailures.naming(file, "writing it", () -> out.write(next));
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        FileFailures.naming(file, "writing it", () -> out.write(bytes, offset, length));
    }

    @Override
    public void close() throws IOException {
        FileFailures.naming(file, "writing it", out::close);
    }
}
