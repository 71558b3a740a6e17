package org.payledger.storage.lsm;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * An open run. Its filter and index are checked once and then kept outside the heap, where damage to the file cannot
 * turn into a false "no such key". Thread-safe.
 */
final class Run extends Counted {
    private static final int READ_BYTES = 1 << 20;

    final RunInfo info;
    final RunFile file;
    final Filter filter;
    final BlockIndex index;
    private final Arena arena = Arena.ofShared();
    private final Consumer<Run> whenUnused;

    /** @param whenMissing throws if a missing file is no damage */
    Run(Path path, RunInfo info, Consumer<Run> whenUnused, Runnable whenMissing) throws IOException {
        this.info = info;
        this.whenUnused = whenUnused;
        file = new RunFile(path, !Segment.isSealed(info.file()), whenMissing);
        try {
            MemorySegment summary = readSummary(path);
            filter = Filter.read(info, summary.asSlice(0, info.filterBytes()));
            index = new BlockIndex(summary.asSlice(info.filterBytes()), info.blocks());
        } catch (IOException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Tests every checksum in a file. */
    static void verify(Path path, RunInfo info) throws IOException {
        Run run = new Run(path, info, _ -> {}, () -> {});
        try {
            BlockReader reader = new BlockReader(run, BlockCache.NONE);
            for (int block = 0; block < info.blocks(); block++)
                reader.check(block);
        } finally {
            run.close();
        }
    }

    private MemorySegment readSummary(Path path) throws IOException {
        if (Files.notExists(path)) throw file.damaged("the file is missing");
        if (Files.size(path) != info.fileBytes()) {
            throw file.damaged("it has " + Files.size(path) + " bytes, not " + info.fileBytes());
        }
        MemorySegment summary = arena.allocate(info.summaryBytes(), BloomFilter.LINE_BYTES);
        CRC32C crc = new CRC32C();
        for (long at = 0; at < summary.byteSize(); at += READ_BYTES) {
            ByteBuffer part = summary.asSlice(at, Math.min(READ_BYTES, summary.byteSize() - at)).asByteBuffer();
            file.read(info.blockBytes() + at, part);
            crc.update(part.flip());
        }
        if ((int) crc.getValue() != info.summaryChecksum()) throw file.damaged("its index fails its checksum");
        return summary;
    }

    boolean mayHold(long prefix, long hash) {
        return prefix >= info.lowestPrefix() && prefix <= info.highestPrefix() && filter.mayHold(prefix, hash);
    }

    /** See {@link Filter#mayHold(long[], long[], int, long[])}. */
    long mayHold(long[] prefixes, long[] hashes, int count, long[] scratch) {
        long held = filter.mayHold(prefixes, hashes, count, scratch);
        for (long left = held; left != 0; left &= left - 1) {
            long prefix = prefixes[Long.numberOfTrailingZeros(left)];
            if (prefix < info.lowestPrefix() || prefix > info.highestPrefix()) held ^= Long.lowestOneBit(left);
        }
        return held;
    }

    Cursor cursor(byte[] from, BlockCache.Access cache) {
        RunCursor cursor = new RunCursor(this, cache);
        cursor.seek(from, from.length, Bytes.prefix(from, 0, from.length));
        return cursor;
    }

    /** All rows of some runs, which are listed newest first. */
    static Cursor merged(List<Run> runs) {
        return new MergingCursor(runs.stream().map(run -> run.cursor(Bytes.NONE, BlockCache.NONE)).toList());
    }

    @Override
    void dispose() {
        whenUnused.accept(this);
    }

    void close() throws IOException {
        arena.close();
        file.closeIdle();
    }
}
