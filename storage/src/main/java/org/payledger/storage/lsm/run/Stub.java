package org.payledger.storage.lsm.run;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

import org.payledger.codec.Codec;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.NotFetched;
import org.payledger.storage.RemoteFiles;

import org.payledger.storage.files.NamedOutputStream;
import org.payledger.storage.files.SealedFile;

/**
 * The file that stands in for a <b>remote</b> run, which a restore has left at its source. It has the run's filter and index, and
 * then says where the run is. So only blocks are read from there, and each is checked as one from the disk is. Thread-safe.
 */
public final class Stub {
    public static final String SUFFIX = ".stub";
    private static final SealedFile FORMAT = new SealedFile(0x504c5342, 1);
    private static final Codec<Source> CODEC = Codec.of(Source.class);
    private static final int PIECE_BYTES = 4 << 20;
    private static final int MAX_SOURCE_BYTES = 1 << 14;

    /** Where a run is. */
    public record Source(String location, String object) {
        @Override
        public String toString() {
            return location + "/" + object;
        }
    }

    public final Source source;
    private final RunInfo run;
    private final RunFile trailer;
    private final RemoteFiles remote;

    private Stub(Source source, RunInfo run, RunFile trailer, RemoteFiles remote) {
        this.source = source;
        this.run = run;
        this.trailer = trailer;
        this.remote = remote;
    }

    /** Where the stub of a run's file would be. */
    public static Path beside(Path run) {
        return run.resolveSibling(run.getFileName() + SUFFIX);
    }

    /** Whether a run's file is missing, and a stub stands in for it. */
    public static boolean replaces(Path run) {
        return Files.notExists(run) && Files.exists(beside(run));
    }

    /**
     * Writes and checks the stub of a run's file. It does not sync it.
     *
     * @throws DamagedStore if the source has the wrong size, or a wrong filter or index
     */
    public static void write(Path path, RunInfo run, Source source, RemoteFiles remote) throws IOException {
        try (OutputStream out = new NamedOutputStream(beside(path))) {
            for (long at = run.blockBytes(); at < run.fileBytes(); at += PIECE_BYTES) {
                int length = (int) Math.min(PIECE_BYTES, run.fileBytes() - at);
                boolean isLast = at + length == run.fileBytes();
                byte[] piece = remote.read(source.location, source.object, at, isLast ? length + 1 : length);
                if (piece.length != length) throw new DamagedStore(path, "its source has the wrong size");
                out.write(piece);
            }
            out.write(FORMAT.seal(CODEC.encode(source)));
        }
        verify(path, run);
    }

    /** Tests every checksum in the stub of a run's file. */
    public static void verify(Path path, RunInfo run) throws IOException {
        var file = new RunFile(path, false, () -> {});
        file.useStub(open(path, run, RemoteFiles.NONE, () -> {}));
        Outline.scan(file, run);
    }

    /** @param path the run's own */
    public static Stub open(Path path, RunInfo run, RemoteFiles remote, Runnable whenMissing) throws IOException {
        var file = new RunFile(beside(path), false, whenMissing);
        if (Files.notExists(file.path)) throw file.damaged("the file is missing");
        long sourceBytes = Files.size(file.path) - run.trailerBytes();
        if (sourceBytes <= 0 || sourceBytes > MAX_SOURCE_BYTES) throw file.damaged("it has the wrong size");
        byte[] sealed = new byte[(int) sourceBytes];
        file.read(run.trailerBytes(), ByteBuffer.wrap(sealed));
        return new Stub(CODEC.decode(FORMAT.open(file.path, sealed)), run, file, remote);
    }

    /** Reads a range of the run's file, which lies within its blocks or after them. */
    void read(long offset, ByteBuffer into) {
        if (offset >= run.blockBytes()) {
            trailer.read(offset - run.blockBytes(), into);
            return;
        }
        try {
            byte[] bytes = remote.read(source.location, source.object, offset, into.remaining());
            if (bytes.length != into.remaining()) throw failure("it is cut short");
            into.put(bytes);
        } catch (IOException e) {
            throw failure("cannot be read: " + e.getMessage());
        }
    }

    NotFetched failure(String problem) {
        return new NotFetched(source.toString(), problem);
    }
}
