package org.payledger.server.archive;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;
import org.payledger.codec.Codec;
import org.payledger.codec.Encoder;
import org.payledger.codec.Fixed;
import org.payledger.consensus.LogEntry;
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
     */
    public record Head(String cluster, int shard, long first, long last, @Fixed long lastHash, Standing end,
            int plainBytes, @Fixed long checksum) {}

    private record Entries(List<LogEntry> all) {}

    /** The greatest index that a name can hold. */
    static final long BEYOND_ALL = 999_999_999_999_999_999L;
    /** Enough for most heads. */
    static final int HEAD_BYTES = 4 << 10;
    /** See "Compressing the log" in journal/archive.md. */
    private static final int LEVEL = 1;
    private static final Sealed<Head> HEAD = new Sealed<>(0x504c414c, Head.class);
    private static final Codec<Entries> ENTRIES = Codec.of(Entries.class);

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

    static Chunk of(String cluster, int shard, long first, List<LogEntry> entries, Standing end) {
        var plain = new Encoder(entries.stream().mapToInt(entry -> entry.data().length + 32).sum() + 8);
        ENTRIES.write(plain, new Entries(entries));
        byte[] body = new byte[Math.toIntExact(Zstd.compressBound(plain.size()))];
        int size = (int) Zstd.compressByteArray(body, 0, body.length, plain.array(), 0, plain.size(), LEVEL);
        var head = new Head(cluster, shard, first, first + entries.size() - 1, entries.getLast().hash(), end,
                plain.size(), checksum(body, 0, size));
        byte[] sealed = HEAD.seal(head);
        return new Chunk(head, ByteBuffer.allocate(Integer.BYTES + sealed.length + size).putInt(sealed.length)
                .put(sealed).put(body, 0, size).array());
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

    List<LogEntry> entries(ObjectStore store, String name) throws BadObject {
        int start = (int) bodyStart(bytes);
        if (checksum(bytes, start, bytes.length - start) != head.checksum())
            throw BadObject.damaged(store, name, "the checksum does not match");
        byte[] plain = new byte[head.plainBytes()];
        Zstd.decompressByteArray(plain, 0, plain.length, bytes, start, bytes.length - start);
        return ENTRIES.decode(plain).all();
    }

    private static long checksum(byte[] bytes, int from, int length) {
        var crc = new CRC32C();
        crc.update(bytes, from, length);
        return crc.getValue();
    }
}
