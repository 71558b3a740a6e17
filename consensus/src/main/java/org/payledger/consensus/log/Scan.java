package org.payledger.consensus.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import org.payledger.storage.UnknownFormat;

/** Reads a log's segments, oldest first, and tells a torn tail from damage. */
final class Scan {
    record Header(int version, long serial, int recordBytes) {}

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
        Window file = new Window(segment, segment.channel);
        int offset = 0;
        for (Header header; (header = header(file, offset, segment)) != null && isSound(file, offset, header);) {
            int at = offset + Batch.HEADER_BYTES;
            if (serial != 0 && header.serial() != serial + 1) {
                throw new Damaged(segment.path, "batch " + header.serial() + " follows batch " + serial);
            }
            for (int end = at + header.recordBytes(); at < end;) {
                ByteBuffer record = file.body(at, end);
                if (record == null)
                    throw new Damaged(segment.path, "the record at byte " + at + " changed as it was read");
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
        for (int later = offset + Batch.PAGE_BYTES; later < segment.allocated; later += Batch.PAGE_BYTES) {
            if (header(file, later, segment) != null) {
                throw new Damaged(segment.path, "the batch at byte " + offset + " is bad, and others follow it");
            }
        }
    }

    /** Tests the checksums of a segment's batches up to an offset, through a handle of its own. */
    static void check(Segment segment, int end) throws IOException {
        try (FileChannel channel = FileChannel.open(segment.path)) {
            Window file = new Window(segment, channel);
            for (int offset = 0; offset < end;) {
                Header header = header(file, offset, segment);
                if (header == null || !isSound(file, offset, header)) {
                    throw new Damaged(segment.path, "the batch at byte " + offset + " is bad");
                }
                offset = Batch.roundUp(offset + Batch.HEADER_BYTES + header.recordBytes());
            }
        } catch (NoSuchFileException _) {
            throw new Damaged(segment.path, "it is missing");
        }
    }

    /** Whether anything was ever written to a segment under its present name, judged by its first page. */
    static boolean isStarted(Segment segment) throws IOException {
        return header(new Window(segment, segment.channel), 0, segment) != null;
    }

    private void add(ByteBuffer record, Segment segment, int offset, int length) throws Damaged {
        try {
            contents.add(Batch.decode(record, earlier), segment, offset, length);
        } catch (RuntimeException e) {
            throw new Damaged(segment.path, "the record at byte " + offset + " makes no sense (" + e + ")");
        }
    }

    static @Nullable Header header(Window file, int offset, Segment segment) throws IOException {
        ByteBuffer body = file.body(offset, offset + Batch.HEADER_BYTES);
        if (body == null || body.remaining() != Batch.HEADER_BODY_BYTES) return null;
        int version = body.getInt();
        if (version > Batch.VERSION) throw new UnknownFormat(segment.path, "format version " + version);
        return new Header(version, body.getLong(), body.getInt());
    }

    /** Whether every record of the batch at an offset passes its checksum. */
    static boolean isSound(Window file, int offset, Header header) throws IOException {
        for (int at = offset + Batch.HEADER_BYTES, end = at + header.recordBytes(); at < end;) {
            ByteBuffer body = file.body(at, end);
            if (body == null) return false;
            at += Batch.FRAME_BYTES + body.remaining();
        }
        return true;
    }
}
