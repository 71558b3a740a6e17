package org.payledger.storage.lsm;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.payledger.codec.Codec;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.RemoteFiles;
import org.payledger.storage.files.SealedFile;
import org.payledger.storage.lsm.run.Run;
import org.payledger.storage.lsm.run.RunInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that release 0.8.0 put in place of a run which a restore had yet to fetch. It has the run's filter and index, and then
 * says where the run is. A store fetches every such run before it opens.
 */
final class Stub {
    static final String SUFFIX = ".stub";
    static final SealedFile FORMAT = new SealedFile(0x504c5342, 1);
    static final Codec<Source> CODEC = Codec.of(Source.class);
    private static final Logger LOG = LoggerFactory.getLogger(Stub.class);

    record Source(String location, String object) {}

    private Stub() {}

    /** Whether a stub stands in for a run, which may have been fetched since. */
    static boolean standsFor(Path run) {
        return Files.exists(beside(run));
    }

    /** Copies the run that a stub replaces to a file, and checks all of it. A bad source says nothing against this disk. */
    static void fetch(Path run, RunInfo info, RemoteFiles remote, Path copy) throws IOException {
        Source source = read(beside(run), info);
        String name = source.location + "/" + source.object;
        LOG.info("Fetching {}, which a restore had left there", name);
        try {
            remote.download(source.location, source.object, copy);
            Run.verify(copy, info);
        } catch (IOException | DamagedStore e) {
            throw new IOException("a restore has yet to fetch " + name + ", so put a sound copy there: "
                    + e.getMessage(), e);
        }
    }

    private static Source read(Path stub, RunInfo info) throws IOException {
        if (Files.size(stub) <= info.trailerBytes()) throw new DamagedStore(stub, "it is cut short");
        try (InputStream in = Files.newInputStream(stub)) {
            in.skipNBytes(info.trailerBytes());
            return CODEC.decode(FORMAT.open(stub, in.readAllBytes()));
        }
    }

    private static Path beside(Path run) {
        return run.resolveSibling(run.getFileName() + SUFFIX);
    }
}
