package org.payledger.storage.lsm.run;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.payledger.storage.lsm.bytes.Bytes;

/** Reads, checks and decompresses a run's blocks. It keeps the last one, and reads ahead when they come in order. */
public final class BlockReader {
    private static final int MAX_READ_AHEAD_BYTES = 1 << 17;
    /** The most that Zstandard can shrink anything. */
    private static final long MAX_COMPRESSION = 1 << 15;

    /** Making a context costs more than a small block does. There are only as many as were ever in use at once. */
    private static final Queue<ZstdDecompressCtx> CONTEXTS = new ConcurrentLinkedQueue<>();

    /** The loaded block's rows lie between {@link #start} and {@link #end}. */
    byte[] rows = Bytes.NONE;
    int start;
    int end;

    private final BlockCache.Access cache;
    private Run run;
    private byte[] buffer = Bytes.NONE;
    private byte[] inflated = Bytes.NONE;
    private int loaded = -1;
    private int firstBuffered;
    private int endBuffered;

    public BlockReader(Run run, BlockCache.Access cache) {
        this.cache = cache;
        this.run = run;
    }

    Run run() {
        return run;
    }

    @SuppressWarnings("ReferenceEquality")
    void switchTo(Run other) {
        if (run == other) return;
        run = other;
        loaded = -1;
        firstBuffered = 0;
        endBuffered = 0;
    }

    void load(int block) {
        if (block == loaded) return;
        byte[] cached = cache.get(run, block);
        if (cached != null) {
            rows = cached;
            start = 0;
            end = cached.length;
        } else {
            check(block);
            rows = buffer;
            if (run.info.compressed()) inflate(block);
            cache.offer(run, block, rows, start, end);
        }
        loaded = block;
    }

    /** Reads a block and tests its checksum, without loading its rows. Returns its length as stored. */
    public int check(int block) {
        loaded = -1;
        if (block < firstBuffered || block >= endBuffered) fill(block);
        start = (int) (run.index.start(block) - run.index.start(firstBuffered));
        end = (int) (run.index.start(block + 1) - run.index.start(firstBuffered)) - Integer.BYTES;
        if (Bytes.getInt(buffer, end) != run.info.blockChecksum(block, buffer, start, end - start)) {
            throw run.file.damaged("block " + block + " fails its checksum");
        }
        return end - start;
    }

    /** Copies the block that has just been checked, as it is stored. */
    void copyChecked(byte[] into) {
        System.arraycopy(buffer, start, into, 0, end - start);
    }

    private void fill(int block) {
        BlockIndex index = run.index;
        long from = index.start(block);
        long wanted = block == endBuffered
                ? Math.min(MAX_READ_AHEAD_BYTES, 2 * (from - index.start(firstBuffered)))
                : 0;
        int after = block + 1;
        while (after < index.blocks() && index.start(after + 1) - from <= wanted)
            after++;
        int length = (int) (index.start(after) - from);
        firstBuffered = 0;
        endBuffered = 0;
        buffer = Bytes.atLeast(buffer, length);
        run.file.read(from, ByteBuffer.wrap(buffer, 0, length));
        firstBuffered = block;
        endBuffered = after;
    }

    private void inflate(int block) {
        ZstdDecompressCtx context = Objects.requireNonNullElseGet(CONTEXTS.poll(), ZstdDecompressCtx::new);
        try {
            long length = Zstd.getFrameContentSize(buffer, start, end - start);
            if (length <= 0 || length > Math.min(Integer.MAX_VALUE, (end - start) * MAX_COMPRESSION)) {
                throw run.file.damaged("block " + block + " claims " + length + " bytes");
            }
            inflated = Bytes.atLeast(inflated, (int) length);
            end = context.decompressByteArray(inflated, 0, (int) length, buffer, start, end - start);
        } catch (ZstdException e) {
            throw run.file.damaged("block " + block + " does not decompress: " + e.getMessage());
        } finally {
            CONTEXTS.add(context);
        }
        rows = inflated;
        start = 0;
    }
}
