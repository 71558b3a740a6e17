package org.payledger.server.process;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Path;

/** Loads at the start what storage would first need at a flush, when a failure would halt its replicas. */
final class NativeLibraries {
    private NativeLibraries() {}

    /** The compressor is unpacked to a file and run from there. Hardened systems forbid that in one place or the other. */
    static void load(Path dataDirectory) throws IOException {
        try {
            Native.load();
        } catch (LinkageError inTemporaryDirectory) {
            try {
                Native.load(dataDirectory.toFile());
            } catch (LinkageError e) {
                e.addSuppressed(inTemporaryDirectory);
                throw new IOException(
                        "cannot load the zstd library from " + System.getProperty("java.io.tmpdir") + " or "
                                + dataDirectory + "; mount one of them writable and without noexec",
                        e);
            }
        }
    }
}
