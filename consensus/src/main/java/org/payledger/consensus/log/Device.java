package org.payledger.consensus.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** How a log reaches the disk. Tests put a failing or hanging disk in its place. */
@FunctionalInterface
public interface Device {
    Device REAL = (file, bytes, offset) -> {
        for (long at = offset; bytes.hasRemaining();)
            at += file.write(bytes, at);
        file.force(false);
    };

    /** Writes the bytes, and returns when they are durable. */
    void persist(FileChannel file, ByteBuffer bytes, long offset) throws IOException;
}
