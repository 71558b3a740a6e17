package org.payledger.net;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The unit on the wire: the payload's length (4 bytes), kind (1), service (1), flags (1), hops (1), sender (4), receiver
 * (4), call id (8), the body's CRC-32C (4), the CRC-32C of those 28 bytes (4), then the body: a node for each hop
 * (4), and the payload. The header has its own checksum so that a damaged length is never waited for.
 *
 * @param routed whether it goes through the grid
 * @param room whether a routed answer comes from a loop that has {@linkplain Headroom room}. Earlier releases read any flag as
 *        {@code routed}, and drop this one
 * @param via the nodes that have passed a request on, or that have yet to pass its answer back
 * @param id pairs a reply with its request; its first byte names the caller's loop
 */
public record Message(Kind kind, int service, boolean routed, boolean room, int[] via, int from, int to, long id,
        byte[] payload) {
    /** The wire carries the ordinal. A node ignores a kind that it does not know. */
    public enum Kind {
        ONE_WAY, REQUEST, REPLY,
        /** Answers a request with the reason why it was not served. */
        REFUSAL,
        /** Answers a request that a node on its way could not deliver. */
        UNDELIVERABLE, PING, PONG,
        /** Says why the connection is about to close. */
        GOODBYE, UNKNOWN
    }

    static final int HEADER_BYTES = 32;
    static final int[] NO_HOPS = {};
    static final Message PING = onLink(Kind.PING, new byte[0]);
    static final Message PONG = onLink(Kind.PONG, new byte[0]);
    /** The answer of a node that is too cold to relay. Earlier releases read it as any other. */
    static final Message COLD_PONG = onLink(Kind.PONG, new byte[1]);

    private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;
    private static final int BODY_CHECKSUM_OFFSET = CHECKED_BYTES - Integer.BYTES;
    private static final int HOPS_OFFSET = 7;
    private static final int FLAGS_OFFSET = 6;
    private static final int ROUTED = 1;
    private static final int ROOM = 2;
    private static final Kind[] KINDS = Kind.values();

    Message(Kind kind, int service, boolean routed, int[] via, int from, int to, long id, byte[] payload) {
        this(kind, service, routed, false, via, from, to, id, payload);
    }

    /** A message for whoever is at the other end of a connection. */
    static Message onLink(Kind kind, byte[] payload) {
        return new Message(kind, 0, false, NO_HOPS, 0, 0, 0, payload);
    }

    boolean isAnswer() {
        return kind == Kind.REPLY || kind == Kind.REFUSAL || kind == Kind.UNDELIVERABLE;
    }

    Message answer(Kind how, int answerer, byte[] answer) {
        return new Message(how, service, routed, via, answerer, from, id, answer);
    }

    Message passedOnBy(int node) {
        int[] next = Arrays.copyOf(via, via.length + (isAnswer() ? -1 : 1));
        if (!isAnswer()) next[via.length] = node;
        return new Message(kind, service, routed, room, next, from, to, id, payload);
    }

    Message withRoom() {
        return new Message(kind, service, routed, routed, via, from, to, id, payload);
    }

    Message withId(long otherId) {
        return new Message(kind, service, routed, via, from, to, otherId, payload);
    }

    boolean isRoutedRequest() {
        return kind == Kind.REQUEST && routed;
    }

    /** An answer retraces its request's steps, which were open a moment ago. */
    int stepBack() {
        return via.length == 0 ? to : via[via.length - 1];
    }

    /** The request as if it had come directly, so that its answer goes directly. */
    Message straight() {
        return new Message(kind, service, false, NO_HOPS, from, to, id, payload);
    }

    public int size() {
        return HEADER_BYTES + via.length * Integer.BYTES + payload.length;
    }

    void writeTo(ByteBuf out) {
        int start = out.writerIndex();
        out.writeInt(payload.length).writeByte(kind.ordinal()).writeByte(service)
                .writeByte((routed ? ROUTED : 0) | (room ? ROOM : 0)).writeByte(via.length)
                .writeInt(from).writeInt(to).writeLong(id).writeZero(2 * Integer.BYTES);
        for (int node : via)
            out.writeInt(node);
        out.writeBytes(payload);
        out.setInt(start + BODY_CHECKSUM_OFFSET, checksum(out, start + HEADER_BYTES, size() - HEADER_BYTES));
        out.setInt(start + CHECKED_BYTES, checksum(out, start, CHECKED_BYTES));
    }

    /** Takes the next message from the buffer, or returns null and takes nothing if it is not all there yet. */
    static @Nullable Message readFrom(ByteBuf in) {
        if (in.readableBytes() < HEADER_BYTES) return null;
        int start = in.readerIndex();
        if (in.getInt(start + CHECKED_BYTES) != checksum(in, start, CHECKED_BYTES)) {
            throw new CorruptedFrameException("a message's header fails its checksum");
        }
        int length = in.getInt(start);
        if (length < 0 || length > Network.MAX_PAYLOAD_BYTES) {
            throw new CorruptedFrameException("a message has length " + length);
        }
        int hops = in.getUnsignedByte(start + HOPS_OFFSET);
        int bodyBytes = hops * Integer.BYTES + length;
        if (in.readableBytes() < HEADER_BYTES + bodyBytes) return null;
        if (in.getInt(start + BODY_CHECKSUM_OFFSET) != checksum(in, start + HEADER_BYTES, bodyBytes)) {
            throw new CorruptedFrameException("a message's body fails its checksum");
        }
        int flags = in.getUnsignedByte(start + FLAGS_OFFSET);
        in.skipBytes(Integer.BYTES);
        var message = new Message(KINDS[Math.min(in.readUnsignedByte(), Kind.UNKNOWN.ordinal())],
                in.readUnsignedByte(), in.readBoolean(), (flags & ROOM) != 0, new int[in.readUnsignedByte()],
                in.readInt(), in.readInt(), in.readLong(), new byte[length]);
        in.skipBytes(2 * Integer.BYTES);
        for (int hop = 0; hop < hops; hop++)
            message.via[hop] = in.readInt();
        in.readBytes(message.payload);
        return message;
    }

    private static int checksum(ByteBuf buffer, int start, int length) {
        var crc = new CRC32C();
        crc.update(buffer.nioBuffer(start, length));
        return (int) crc.getValue();
    }
}
