package org.payledger.consensus.log;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.Position;

/**
 * The layout of a batch, and a reusable buffer that builds one.
 *
 * <pre>
 * batch  = frame(version:4 serial:8 recordBytes:4) record* zeros to the end of the page
 * record = frame(2 kind:1 term:8 index:8 hash:8 data) | frame(3 change)
 * frame  = checksum:4 length:4 body
 * </pre>
 *
 * A checksum is CRC-32C over the segment's number, the frame's offset, its length and its body. So what a recycled file
 * still holds, and a write that landed in the wrong place, fail the check.
 */
final class Batch {
    static final int VERSION = 2;
    static final int PAGE_BYTES = 4096;
    static final int FRAME_BYTES = 2 * Integer.BYTES;
    static final int HEADER_BODY_BYTES = Integer.BYTES + Long.BYTES + Integer.BYTES;
    static final int HEADER_BYTES = FRAME_BYTES + HEADER_BODY_BYTES;
    private static final byte ENTRY = 2;
    private static final byte CHANGE = 3;
    private static final List<Entry.Kind> KINDS = List.of(Entry.Kind.values());
    private static final Codec<Change> CHANGES = Codec.of(Change.class);
    private static final byte[] ZEROS = new byte[PAGE_BYTES];

    private ByteBuffer buffer = ByteBuffer.allocateDirect(PAGE_BYTES);
    private long segment;
    private int start;

    /** Begins a batch that will be written at an offset of a segment. */
    void begin(long segmentNumber, int offset) {
        segment = segmentNumber;
        start = offset;
        buffer.clear().position(HEADER_BYTES);
    }

    /** The offset in the segment at which the next record will lie. */
    int offset() {
        return start + buffer.position();
    }

    void add(Entry entry) {
        Position position = entry.position();
        int frame = open(2 + 3 * Long.BYTES + entry.data().length);
        buffer.put(ENTRY).put((byte) entry.kind().ordinal()).putLong(position.term()).putLong(position.index())
                .putLong(position.hash()).put(entry.data());
        seal(frame, buffer.position());
    }

    /** Reads the body of a record. */
    static Change decode(ByteBuffer body, Log.Format earlier) {
        byte type = body.get(0);
        if (type < ENTRY) return earlier.decode(body);
        body.position(1);
        if (type == CHANGE) return CHANGES.read(new Decoder(Log.Format.rest(body)));
        Entry.Kind kind = KINDS.get(body.get());
        return new Change.Appended(new Entry(new Position(body.getLong(), body.getLong(), body.getLong()), kind,
                Log.Format.rest(body)));
    }

    void add(Change change) {
        byte[] bytes = CHANGES.encode(change);
        int frame = open(1 + bytes.length);
        buffer.put(CHANGE).put(bytes);
        seal(frame, buffer.position());
    }

    /** Returns the batch, followed by zeros up to a page boundary that is at least at the given offset. */
    ByteBuffer finish(long serial, int zerosUpTo) {
        buffer.putInt(FRAME_BYTES, VERSION).putLong(FRAME_BYTES + Integer.BYTES, serial)
                .putInt(HEADER_BYTES - Integer.BYTES, buffer.position() - HEADER_BYTES);
        seal(0, HEADER_BYTES);
        int zeros = roundUp(Math.max(offset(), zerosUpTo)) - offset();
        reserve(zeros);
        for (; zeros > 0; zeros -= PAGE_BYTES)
            buffer.put(ZEROS, 0, Math.min(zeros, PAGE_BYTES));
        return buffer.flip();
    }

    static int roundUp(int offset) {
        return Math.ceilDiv(offset, PAGE_BYTES) * PAGE_BYTES;
    }

    /**
     * The body of the frame at an index of a buffer, or null unless a sound frame lies there.
     *
     * @param offset where in the segment the frame was read
     */
    static @Nullable ByteBuffer body(ByteBuffer bytes, int at, long segment, int offset) {
        if (bytes.limit() - at < FRAME_BYTES) return null;
        int length = bytes.getInt(at + Integer.BYTES);
        if (length <= 0 || length > bytes.limit() - at - FRAME_BYTES) return null;
        boolean sound = bytes.getInt(at) == checksum(bytes, at, length, segment, offset);
        return sound ? bytes.slice(at + FRAME_BYTES, length) : null;
    }

    private int open(int bodyBytes) {
        reserve(FRAME_BYTES + bodyBytes);
        int frame = buffer.position();
        buffer.position(frame + FRAME_BYTES);
        return frame;
    }

    private void seal(int frame, int end) {
        int length = end - frame - FRAME_BYTES;
        buffer.putInt(frame + Integer.BYTES, length);
        buffer.putInt(frame, checksum(buffer, frame, length, segment, start + frame));
    }

    private void reserve(int bytes) {
        if (buffer.remaining() >= bytes) return;
        int needed = buffer.position() + bytes;
        buffer = ByteBuffer.allocateDirect(roundUp(needed + needed / 2)).put(buffer.flip());
    }

    private static int checksum(ByteBuffer bytes, int frame, int length, long segment, int offset) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(segment).putInt(offset).array());
        crc.update(bytes.slice(frame + Integer.BYTES, Integer.BYTES + length));
        return (int) crc.getValue();
    }
}
