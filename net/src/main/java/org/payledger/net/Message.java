package org.payledger.net;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The unit on the wire: payload length (4 bytes), kind (1), service (1), call id (8), the payload's CRC-32C (4), the
 * CRC-32C of those 18 bytes (4), then the payload. The header has its own checksum so that a damaged length is never
 * waited for.
 */
record Message(Kind kind, int service, long id, byte[] payload) {
    enum Kind {
        REQUEST, REPLY, REFUSAL, PING, PONG,
        /** A request whose reply may be held for others to share its packet. */
        PACED_REQUEST
    }

    static final int HEADER_BYTES = 22;
    static final Message PING = new Message(Kind.PING, 0, 0, new byte[0]);
    static final Message PONG = new Message(Kind.PONG, 0, 0, new byte[0]);
    private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;
    private static final Kind[] KINDS = Kind.values();

    int size() {
        return HEADER_BYTES + payload.length;
    }

    void writeTo(ByteBuf out) {
        int start = out.writerIndex();
        out.writeInt(payload.length).writeByte(kind.ordinal()).writeByte(service).writeLong(id);
        out.writeInt(checksum(payload));
        out.writeInt(headerChecksum(out, start)).writeBytes(payload);
    }

    /** Takes the next message from the buffer, or returns null and takes nothing if it is not all there yet. */
    static @Nullable Message readFrom(ByteBuf in) {
        if (in.readableBytes() < HEADER_BYTES) return null;
        int start = in.readerIndex();
        if (in.getInt(start + CHECKED_BYTES) != headerChecksum(in, start)) {
            throw new CorruptedFrameException("a message's header fails its checksum");
        }
        int length = in.getInt(start);
        int kind = in.getUnsignedByte(start + 4);
        if (length < 0 || length > Network.MAX_PAYLOAD_BYTES || kind >= KINDS.length) {
            throw new CorruptedFrameException("a message has kind " + kind + " and length " + length);
        }
        if (in.readableBytes() < HEADER_BYTES + length) return null;
        byte[] payload = new byte[length];
        in.getBytes(start + HEADER_BYTES, payload);
        if (in.getInt(start + 14) != checksum(payload)) {
            throw new CorruptedFrameException("a message's payload fails its checksum");
        }
        var message = new Message(KINDS[kind], in.getUnsignedByte(start + 5), in.getLong(start + 6), payload);
        in.skipBytes(message.size());
        return message;
    }

    private static int checksum(byte[] payload) {
        var crc = new CRC32C();
        crc.update(payload);
        return (int) crc.getValue();
    }

    private static int headerChecksum(ByteBuf buffer, int start) {
        var crc = new CRC32C();
        crc.update(buffer.nioBuffer(start, CHECKED_BYTES));
        return (int) crc.getValue();
    }
}
