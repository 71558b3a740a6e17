package org.payledger.storage.lsm.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.UnknownFormat;
import org.payledger.storage.files.SealedFile;

/**
 * The {@link PageSums} of a run's filter and index. The manifest has only one checksum for both, so they are found by reading
 * both. A run that is paged keeps them in a file beside it, which spares the next start that.
 */
public final class Outline {
    public static final String SUFFIX = ".pages";
    private static final SealedFile FORMAT = new SealedFile(0x504c5047, 1);
    private static final int STEP_BYTES = 1 << 18;

    final PageSums filter;
    final PageSums index;
    private final RunInfo run;
    private final CRC32C all = new CRC32C();
    private long scanned;
    private volatile boolean saved;

    /** One that has yet to be {@linkplain #scanSome scanned}. */
    public Outline(RunInfo run) {
        this.run = run;
        filter = new PageSums(run.filterBytes(), 0);
        index = new PageSums(run.indexBytes(), run.blocks());
    }

    public static Path beside(Path run) {
        return run.resolveSibling(run.getFileName() + SUFFIX);
    }

    /** The saved one, unless it is missing or cannot be used. */
    public static @Nullable Outline saved(Path path, RunInfo run) {
        if (Files.notExists(beside(path))) return null;
        Outline outline = new Outline(run);
        try {
            ByteBuffer in = ByteBuffer.wrap(FORMAT.read(beside(path)));
            if (in.remaining() != outline.encodedBytes() || in.getInt() != run.trailerChecksum()) return null;
            outline.filter.read(in);
            outline.index.read(in);
        } catch (IOException | DamagedStore | UnknownFormat _) {
            return null;
        }
        outline.saved = true;
        return outline;
    }

    static Outline scan(RunFile file, RunInfo run) {
        Outline outline = new Outline(run);
        byte[] buffer = outline.newBuffer();
        for (boolean done = false; !done;)
            done = outline.scanSome(file, buffer);
        return outline;
    }

    public byte[] newBuffer() {
        return new byte[(int) Math.min(STEP_BYTES, run.trailerBytes())];
    }

    /** Returns whether it has now read and checked everything. */
    public boolean scanSome(RunFile file, byte[] buffer) {
        boolean inFilter = scanned < run.filterBytes();
        PageSums region = inFilter ? filter : index;
        long offset = inFilter ? scanned : scanned - run.filterBytes();
        int length = (int) Math.min(buffer.length, region.regionBytes - offset);
        file.read(run.blockBytes() + scanned, ByteBuffer.wrap(buffer, 0, length));
        all.update(buffer, 0, length);
        region.note(offset, buffer, length);
        scanned += length;
        if (scanned < run.trailerBytes()) return false;
        if ((int) all.getValue() != run.trailerChecksum()) throw file.damaged("its index fails its checksum");
        return true;
    }

    /** Whether a file of it would save the next start any reading. */
    boolean isWorthSaving() {
        return !saved && run.trailerBytes() > 2 * PageSums.PAGE_BYTES;
    }

    /** It is tried only once. */
    void save(Path path) throws IOException {
        saved = true;
        ByteBuffer out = ByteBuffer.allocate(encodedBytes()).putInt(run.trailerChecksum());
        filter.write(out);
        index.write(out);
        FORMAT.write(beside(path), out.array());
    }

    private int encodedBytes() {
        return Integer.BYTES + filter.encodedBytes() + index.encodedBytes();
    }
}
