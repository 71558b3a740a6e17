package org.payledger.server.archive;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Fixed;
import org.payledger.codec.Since;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.ObjectStore;

/**
 * Consecutive entries of a shard's log, as one object: the length of its head, the head with a checksum of its own, and the entries,
 * compressed. So the head can be read alone.
 */
public final class Chunk {
    /**
     * @param lastHash of the last entry and all before it
     * @param checksum of the compressed entries
     * @param termStart of the last entry's term, if the chunk's writer knew it
     */
    public record Head(String cluster, int shard, long first, long last, @Fixed long lastHash, Standing end,
            @Fixed long checksum, @Since(FULL_VERSION) @Nullable TermStart termStart) {}

    /** The first entry of a term. It is random, so it tells apart two histories that have each held one election. */
    public record TermStart(long term, long index, @Fixed long hash) {
        public static TermStart of(LogMark mark) {
            return new TermStart(mark.term(), mark.index(), mark.hash());
        }
    }

    /** From this cluster version on, a chunk has a spare and a term's start. An earlier release could not prune or read those. */
    public static final int FULL_VERSION = 8;
    /** The greatest index that a name can hold. */
    static final long BEYOND_ALL = 999_999_999_999_999_999L;
    /** Enough for most heads. */
    static final int HEAD_BYTES = 4 << 10;
    /** See "Compressing the log" in journal/archive.md. */
    private static final int LEVEL = 1;
    private static final Sealed<Head> HEAD = new Sealed<>(0x504c414c, Head.class);
    /** The collector that small machines get cannot run during a call of the compressor, so each call must be short. */
    private static final int SLICE_BYTES = 32 << 10;

    final Head head;
    final byte[] bytes;

    private Chunk(Head head, byte[] bytes) {
        this.head = head;
        this.bytes = bytes;
    }

    static String nameOf(long index) {
        return String.format(Locale.ROOT, "%018d", index);
    }

    static boolean isName(String name) {
        return name.matches("[0-9]{18}");
    }

    static Chunk of(String cluster, int shard, long first, List<LogEntry> entries, Standing end,
            @Nullable TermStart termStart) throws IOException {
        var compressed = new ByteArrayOutputStream(
                entries.stream().mapToInt(entry -> entry.data().length).sum() / 2 + 256);
        try (var out = new DataOutputStream(
                new BufferedOutputStream(new ZstdOutputStreamNoFinalizer(compressed, LEVEL), SLICE_BYTES))) {
            for (LogEntry entry : entries) {
                out.writeLong(entry.term());
                out.writeLong(entry.hash());
                out.writeByte(entry.kind());
                out.writeInt(entry.data().length);
                for (int at = 0; at < entry.data().length; at += SLICE_BYTES)
                    out.write(entry.data(), at, Math.min(SLICE_BYTES, entry.data().length - at));
            }
        }
        byte[] body = compressed.toByteArray();
        var head = new Head(cluster, shard, first, first + entries.size() - 1, entries.getLast().hash(), end,
                checksum(body, 0, body.length), termStart);
        byte[] sealed = HEAD.seal(head);
        return new Chunk(head, ByteBuffer.allocate(Integer.BYTES + sealed.length + body.length).putInt(sealed.length)
                .put(sealed).put(body).array());
    }

    /** Where the entries begin, according to a chunk's first bytes. It may be anything if they are damaged. */
    static long bodyStart(byte[] start) {
        return start.length < Integer.BYTES
                ? Long.MAX_VALUE
                : Integer.BYTES + Integer.toUnsignedLong(ByteBuffer.wrap(start).getInt());
    }

    /** @param bytes may end anywhere after the head */
    static Chunk open(ObjectStore store, String name, byte[] bytes) throws IOException {
        if (bodyStart(bytes) > bytes.length) throw BadObject.damaged(store, name, "it is cut short");
        return new Chunk(HEAD.open(store, name, Arrays.copyOfRange(bytes, Integer.BYTES, (int) bodyStart(bytes))),
                bytes);
    }

    /** Whether its entries match the head's checksum. */
    boolean isWhole() {
        int start = (int) bodyStart(bytes);
        return checksum(bytes, start, bytes.length - start) == head.checksum();
    }

    /** It must be {@linkplain #isWhole whole}. */
    List<LogEntry> entries() throws IOException {
        int start = (int) bodyStart(bytes);
        List<LogEntry> entries = new ArrayList<>();
        try (var in = new DataInputStream(new BufferedInputStream(
                new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(bytes, start, bytes.length - start)),
                SLICE_BYTES))) {
            for (long index = head.first(); index <= head.last(); index++)
                entries.add(new LogEntry(in.readLong(), in.readLong(), in.readByte(), in.readNBytes(in.readInt())));
        }
        return entries;
    }

    private static long checksum(byte[] bytes, int from, int length) {
        var crc = new CRC32C();
        crc.update(bytes, from, length);
        return crc.getValue();
    }
}
