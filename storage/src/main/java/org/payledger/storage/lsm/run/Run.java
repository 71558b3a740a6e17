package org.payledger.storage.lsm.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Counted;
import org.payledger.storage.lsm.bytes.Cursor;
import org.payledger.storage.lsm.bytes.MergingCursor;
import org.payledger.storage.lsm.bytes.Prefetch;

/** An open run. Its filter and index are {@link Region}s. Thread-safe. */
public final class Run extends Counted {
    /** Enough for the columns of an index that is read in order. */
    private static final int PAGES_WHEN_ALONE = 8;

    public final RunInfo info;
    public final RunFile file;
    public final Filter filter;
    public final BlockIndex index;
    public final Region filterRegion;
    public final Region indexRegion;
    /** Of its rows' terms, once it has been {@linkplain RunSum read back}. */
    public volatile OptionalLong sum = OptionalLong.empty();
    private final Outline outline;
    private final Consumer<Run> whenUnused;

    public Run(RunFile file, RunInfo info, Outline outline, PageCache pages, Consumer<Run> whenUnused) {
        this.info = info;
        this.file = file;
        this.outline = outline;
        this.whenUnused = whenUnused;
        filterRegion = new Region(file, info.blockBytes(), outline.filter, pages);
        indexRegion = new Region(file, info.blockBytes() + info.filterBytes(), outline.index, pages);
        filter = Filter.read(info, filterRegion);
        index = new BlockIndex(indexRegion, info.blocks());
    }

    /** Opens a file, with its filter and index paged. It checks both, unless their outline is given. */
    public static Run open(RunFile file, RunInfo info, @Nullable Outline known, PageCache pages,
            Consumer<Run> whenUnused)
            throws IOException {
        try {
            file.requireSize(info.fileBytes());
            return new Run(file, info, known != null ? known : Outline.scan(file, info), pages, whenUnused);
        } catch (IOException | RuntimeException e) {
            file.closeIdle();
            throw e;
        }
    }

    /** Opens a file that belongs to no open store. The caller closes it. */
    public static Run alone(Path path, RunInfo info) throws IOException {
        return open(new RunFile(path, true, () -> {}), info, null, newPages(), _ -> {});
    }

    public static PageCache newPages() {
        return new PageCache(PAGES_WHEN_ALONE);
    }

    /** Tests every checksum in a file. */
    public static void verify(Path path, RunInfo info) throws IOException {
        Run run = alone(path, info);
        try {
            BlockReader reader = new BlockReader(run, BlockCache.NONE);
            for (int block = 0; block < info.blocks(); block++)
                reader.check(block);
        } finally {
            run.close();
        }
    }

    /** Loads its filter and index, as far as they are to be held. That blocks. */
    public void load(Readers readers) {
        filterRegion.load(readers);
        indexRegion.load(readers);
    }

    /** Loads what is to be held, or saves the outline of what is not. Returns whether there was any such work. */
    public boolean settle(Readers readers) throws IOException {
        if (filterRegion.awaitsLoading() || indexRegion.awaitsLoading()) load(readers);
        else if (!(filterRegion.isHeld() && indexRegion.isHeld()) && outline.isWorthSaving()) outline.save(file.path);
        else
            return false;
        return true;
    }

    public boolean hasFilterInMemory() {
        return info.filterBytes() > 0 && filterRegion.isHeld();
    }

    public boolean spans(long prefix) {
        return prefix >= info.lowestPrefix() && prefix <= info.highestPrefix();
    }

    public boolean mayHold(long prefix, long hash) {
        return spans(prefix) && filter.mayHold(prefix, hash);
    }

    /** See {@link Filter#mayHold(long[], long[], int, long[])}. A paged filter is not asked, so this does not wait for the disk. */
    public long mayHold(long[] prefixes, long[] hashes, int count, long[] scratch) {
        long held = filterRegion.isHeld()
                ? filter.mayHold(prefixes, hashes, count, scratch)
                : Prefetch.firstBits(count);
        for (long left = held; left != 0; left &= left - 1) {
            if (!spans(prefixes[Long.numberOfTrailingZeros(left)])) held ^= Long.lowestOneBit(left);
        }
        return held;
    }

    public Cursor cursor(byte[] from, BlockCache.Access cache) {
        RunCursor cursor = new RunCursor(this, cache);
        cursor.seek(from, from.length, Bytes.prefix(from, 0, from.length));
        return cursor;
    }

    /** The rows from a key on, of some runs which are listed newest first. */
    public static Cursor merged(List<Run> runs, byte[] from) {
        return new MergingCursor(runs.stream().map(run -> run.cursor(from, BlockCache.NONE)).toList());
    }

    @Override
    protected void dispose() {
        whenUnused.accept(this);
    }

    public void close() throws IOException {
        file.closeIdle();
    }
}
