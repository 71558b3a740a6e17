package org.payledger.storage.lsm.run;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.payledger.storage.files.NamedOutputStream;

/** Keeps bytes that are to be written later. All but the last megabyte wait in a scratch file. */
final class Spool implements AutoCloseable {
    private static final int MEMORY_BYTES = 1 << 20;

    private final Path scratch;
    private final ByteArrayOutputStream latest = new ByteArrayOutputStream();
    private boolean spilled;

    Spool(Path scratch) {
        this.scratch = scratch;
    }

    void add(byte[] bytes) throws IOException {
        latest.write(bytes);
        if (latest.size() < MEMORY_BYTES) return;
        spilled = true;
        try (OutputStream out = new NamedOutputStream(scratch,
                Files.newOutputStream(scratch, StandardOpenOption.CREATE, StandardOpenOption.APPEND))) {
            latest.writeTo(out);
        }
        latest.reset();
    }

    void writeTo(OutputStream out) throws IOException {
        if (spilled) {
            try (InputStream in = Files.newInputStream(scratch)) {
                in.transferTo(out);
            }
        }
        latest.writeTo(out);
    }

    @Override
    public void close() throws IOException {
        if (spilled) Files.deleteIfExists(scratch);
    }
}
