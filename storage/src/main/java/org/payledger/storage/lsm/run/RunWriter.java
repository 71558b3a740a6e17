package org.payledger.storage.lsm.run;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.NamedOutputStream;
import org.payledger.storage.lsm.bytes.Bytes;
import org.payledger.storage.lsm.bytes.Row;

/**
 * Writes one run. A block is rows, compressed together if the layout says so, then a checksum. A row is:
 *
 * <pre>
 * varint  2 * the bytes that its key shares with the one before, plus 1 if the next two numbers follow
 * varint  key length         } only where either differs from the row before,
 * varint  value length + 1   } which it always does at the start of a block
 * the rest of the key | the value
 * </pre>
 */
public final class RunWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int QUICK_LEVEL = -5;

    private final Shape shape;
    private final RunLayout layout;
    private final String name;
    private final @Nullable Segment segment;
    private final MessageDigest digest;
    private final FileChannel file;
    private final OutputStream out;
    private final Filter.Builder filter;
    private final BlockIndex.Builder index = new BlockIndex.Builder();
    private final @Nullable ZstdCompressCtx compressor;
    private byte[] block = Bytes.NONE;
    private byte[] compressed = Bytes.NONE;
    private int blockLength;
    private byte[] lastKey = Bytes.NONE;
    private int lastKeyLength;
    private int lastValueLength;
    private long lowestPrefix;
    private long rows;
    private long written;
    private long synced;

    public RunWriter(Shape shape, RunLayout layout, Path path, long maxRows, @Nullable Segment segment)
            throws IOException {
        this.shape = shape;
        this.layout = layout;
        this.segment = segment;
        name = segment == null ? path.getFileName().toString() : segment.stem();
        digest = sha256();
        file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        OutputStream plain = new NamedOutputStream(path, Channels.newOutputStream(file));
        out = new BufferedOutputStream(segment == null ? plain : new DigestOutputStream(plain, digest), BUFFER_BYTES);
        filter = layout.newFilter(maxRows, name, path.resolveSibling("filter-of-" + path.getFileName()));
        // The pieces of a journal segment are compressed again when it is sealed.
        int level = shape.use() == Shape.Use.LOG && segment == null ? QUICK_LEVEL : 1;
        compressor = layout.compressed() ? new ZstdCompressCtx().setLevel(level) : null;
    }

    private static MessageDigest sha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    /** Rows come in ascending key order. */
    public void add(Row row) throws IOException {
        int common = Arrays.mismatch(lastKey, 0, lastKeyLength, row.key, row.keyOffset, row.keyOffset + row.keyLength);
        if (rows == 0) {
            common = 0;
            lowestPrefix = row.prefix();
        } else if (common < 0 || common == row.keyLength || (common < lastKeyLength
                && Byte.compareUnsigned(row.key[row.keyOffset + common], lastKey[common]) < 0)) {
            throw new IllegalStateException("rows out of order in " + name);
        }
        boolean first = blockLength == 0;
        if (first) index.startBlock(row, rows == 0 ? 0 : common + 1);
        encode(row, first ? 0 : common, first || row.keyLength != lastKeyLength || row.valueLength != lastValueLength);
        if (lastKey.length < row.keyLength) lastKey = new byte[2 * row.keyLength];
        System.arraycopy(row.key, row.keyOffset, lastKey, 0, row.keyLength);
        lastKeyLength = row.keyLength;
        lastValueLength = row.valueLength;
        rows++;
        if (layout.filterBits() > 0) filter.add(row.prefix(), Bytes.hash(row.key, row.keyOffset, row.keyLength));
        if (blockLength >= layout.blockBytes()) endBlock();
    }

    /**
     * Adds a run's blocks as they are, which saves compressing them again. Only for the journal: its runs follow each
     * other, have no filter, and have keys that are no longer than a prefix.
     */
    public void append(Run run) throws IOException {
        RunInfo info = run.info;
        if (!info.compressed() || (rows > 0 && info.lowestPrefix() <= Bytes.prefix(lastKey, 0, lastKeyLength))) {
            throw new IllegalStateException(info.file() + " cannot follow the rest of " + name);
        }
        if (rows == 0) lowestPrefix = info.lowestPrefix();
        BlockReader reader = new BlockReader(run, BlockCache.NONE);
        Row first = new Row();
        for (int number = 0; number < info.blocks(); number++) {
            first.key = Bytes.ofPrefix(number == 0 ? info.lowestPrefix() : run.index.prefix(number));
            index.startBlock(first, Long.BYTES);
            int length = reader.check(number);
            block = Bytes.atLeast(block, length + Integer.BYTES);
            reader.copyChecked(block);
            writeBlock(block, length);
        }
        rows += info.rows();
        lastKey = Bytes.ofPrefix(info.highestPrefix());
        lastKeyLength = Long.BYTES;
    }

    private void encode(Row row, int shared, boolean newLengths) {
        int valueBytes = Math.max(row.valueLength, 0);
        int needed = blockLength + 3 * Bytes.MAX_VARINT_BYTES + row.keyLength + valueBytes + Integer.BYTES;
        if (block.length < needed) block = Bytes.atLeast(block, needed);
        int at = Bytes.putVarint(block, blockLength, 2 * shared + (newLengths ? 1 : 0));
        if (newLengths) at = Bytes.putVarint(block, Bytes.putVarint(block, at, row.keyLength), row.valueLength + 1);
        System.arraycopy(row.key, row.keyOffset + shared, block, at, row.keyLength - shared);
        at += row.keyLength - shared;
        System.arraycopy(row.value, row.valueOffset, block, at, valueBytes);
        blockLength = at + valueBytes;
    }

    private void endBlock() throws IOException {
        byte[] stored = block;
        int length = blockLength;
        if (compressor != null) {
            int bound = (int) Zstd.compressBound(blockLength);
            compressed = Bytes.atLeast(compressed, bound + Integer.BYTES);
            stored = compressed;
            length = compressor.compressByteArray(stored, 0, bound, block, 0, blockLength);
        }
        blockLength = 0;
        writeBlock(stored, length);
    }

    /** The array has room for the checksum. */
    private void writeBlock(byte[] stored, int length) throws IOException {
        Bytes.putInt(stored, length, RunInfo.blockChecksum(name, index.blocks(), stored, 0, length));
        out.write(stored, 0, length + Integer.BYTES);
        written += length + Integer.BYTES;
        index.endBlock(written);
        if (written - synced >= Disk.SYNC_BYTES) {
            file.force(true);
            synced = written;
        }
    }

    /** Completes the file and syncs it. Returns null if it has no rows. */
    @Nullable
    public RunInfo finish(long newestMicros) throws IOException {
        if (rows == 0) return null;
        if (blockLength > 0) endBlock();
        CheckedOutputStream trailer = new CheckedOutputStream(out, new CRC32C());
        long filterBytes = filter.writeTo(trailer);
        long indexBytes = index.writeTo(trailer);
        out.flush();
        file.force(true);
        return new RunInfo(shape.name(), segment == null ? name : segment.name(digest.digest()), rows, index.blocks(),
                compressor != null, written, filterBytes,
                layout.filterKind(), indexBytes, (int) trailer.getChecksum().getValue(), lowestPrefix,
                Bytes.prefix(lastKey, 0, lastKeyLength), newestMicros);
    }

    @Override
    public void close() throws IOException {
        if (compressor != null) compressor.close();
        try (file) {
            filter.close();
        }
    }
}
