package org.payledger.consensus.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.UnknownFormat;

/** Reads a log's segments, oldest first, and tells a torn tail from damage. */
final class Scan {
    private record Header(int version, long serial, int recordBytes) {}

    final Contents contents = new Contents();
    /** The serial of the last sound batch, or 0. */
    long serial;
    /** Where the last sound batch begins in its segment. */
    int lastBatch;
    /** The format of the last sound batch. */
    int version = Batch.VERSION;
    private final Log.Format earlier;

    Scan(Log.Format earlier) {
        this.earlier = earlier;
    }

    /**
     * Adds a segment's sound batches to the contents, and sets its end. Whether a bad batch at the end of a segment
     * was torn shows in the next segment: only then does that one reuse its serial.
     */
    void read(Segment segment) throws IOException {
        ByteBuffer file = segment.read(0, segment.allocated);
        int offset = 0;
        for (Header header; (header = header(file, offset, offset, segment)) != null;) {
            int at = offset + Batch.HEADER_BYTES;
            List<ByteBuffer> records = records(file, at, at, header, segment);
            if (records == null) break;
            if (serial != 0 && header.serial() != serial + 1) {
                throw new Damaged(segment.path, "batch " + header.serial() + " follows batch " + serial);
            }
            for (ByteBuffer record : records) {
                int length = Batch.FRAME_BYTES + record.remaining();
                add(record, segment, at, length);
                at += length;
            }
            serial = header.serial();
            lastBatch = offset;
            version = header.version();
            offset = Batch.roundUp(at);
        }
        segment.end = offset;
        for (int later = offset + Batch.PAGE_BYTES; later < file.limit(); later += Batch.PAGE_BYTES) {
            if (header(file, later, later, segment) != null) {
                throw new Damaged(segment.path, "the batch at byte " + offset + " is bad, and others follow it");
            }
        }
    }

    /** Tests the checksums of a segment's batches up to an offset, through a handle of its own. */
    static void check(Segment segment, int end) throws IOException {
        ByteBuffer batch = ByteBuffer.allocate(Batch.PAGE_BYTES);
        try (FileChannel file = FileChannel.open(segment.path)) {
            for (int offset = 0; offset < end;) {
                Segment.fill(file, batch.clear().limit(Batch.HEADER_BYTES), offset);
                Header header = header(batch, 0, offset, segment);
                if (header == null) throw new Damaged(segment.path, "the batch at byte " + offset + " is bad");
                if (batch.capacity() < header.recordBytes()) batch = ByteBuffer.allocate(2 * header.recordBytes());
                int first = offset + Batch.HEADER_BYTES;
                Segment.fill(file, batch.clear().limit(header.recordBytes()), first);
                if (records(batch, 0, first, header, segment) == null) {
                    throw new Damaged(segment.path, "the batch at byte " + offset + " is bad");
                }
                offset = Batch.roundUp(first + header.recordBytes());
            }
        } catch (NoSuchFileException _) {
            throw new Damaged(segment.path, "it is missing");
        }
    }

    /** Whether anything was ever written to a segment under its present name, judged by its first page. */
    static boolean isStarted(Segment segment) throws IOException {
        return header(segment.read(0, Batch.HEADER_BYTES), 0, 0, segment) != null;
    }

    private void add(ByteBuffer record, Segment segment, int offset, int length) throws Damaged {
        try {
            contents.add(Batch.decode(record, earlier), segment, offset, length);
        } catch (RuntimeException e) {
            throw new Damaged(segment.path, "the record at byte " + offset + " makes no sense (" + e + ")");
        }
    }

    /** Reads from an index of a buffer what lies at an offset of the segment. */
    private static @Nullable Header header(ByteBuffer bytes, int index, int offset, Segment segment)
            throws IOException {
        if (bytes.limit() - index < Batch.HEADER_BYTES) return null;
        ByteBuffer body = Batch.body(bytes.slice(index, Batch.HEADER_BYTES), 0, segment.number, offset);
        if (body == null || body.remaining() != Batch.HEADER_BODY_BYTES) return null;
        int version = body.getInt();
        if (version > Batch.VERSION) throw new UnknownFormat(segment.path, "format version " + version);
        return new Header(version, body.getLong(), body.getInt());
    }

    private static @Nullable List<ByteBuffer> records(ByteBuffer bytes, int index, int offset, Header header,
            Segment segment) {
        List<ByteBuffer> records = new ArrayList<>();
        for (int at = 0; at < header.recordBytes();) {
            ByteBuffer body = Batch.body(bytes, index + at, segment.number, offset + at);
            if (body == null) return null;
            records.add(body);
            at += Batch.FRAME_BYTES + body.remaining();
        }
        return records;
    }
}
