package org.payledger.consensus.replica;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.MalformedException;
import org.payledger.codec.Since;
import org.payledger.consensus.core.Entry;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Message;

/**
 * The bytes between replicas: a version, the group, and then a {@link Request}, or the sender's lineage and a
 * {@link Message}. Bytes beyond the known fields are ignored, so a later release can add some.
 */
final class Wire {
    /**
     * What arrives one way. A packet with no message only tells a replica that it has been overruled.
     *
     * @param led in such a packet, whether its sender has a leader
     */
    record Packet(Lineage lineage, @Nullable Message message,
            @Since(value = 6, ignorable = true) @Nullable Boolean led) {
        static Packet of(Lineage lineage, Message message) {
            return new Packet(lineage, message, null);
        }

        static Packet overruling(Lineage lineage, boolean led) {
            return new Packet(lineage, null, led);
        }

        boolean isFromLeader() {
            return message instanceof Message.Append || message instanceof Message.Offer;
        }

        boolean showsLeader() {
            return isFromLeader() || Boolean.TRUE.equals(led);
        }

        /**
         * The one rule for when a replica gives way. A lineage that only {@linkplain Lineage#disputes disputes} its own must show that it
         * has a leader, which that lineage's lookout prevents while this one is in reach.
         */
        boolean overrules(Lineage own) {
            return lineage.disputes(own) ? showsLeader() : lineage.overrules(own);
        }
    }

    static final Codec<Lineage> LINEAGES = Codec.of(Lineage.class);
    static final Codec<Request.Answer> ANSWERS = Codec.of(Request.Answer.class);
    private static final int VERSION = 2;
    private static final Codec<Packet> PACKETS = Codec.of(Packet.class);
    private static final Codec<Request> REQUESTS = Codec.of(Request.class);

    private Wire() {}

    static byte[] encode(int group, Packet packet) {
        int bytes = 128;
        if (packet.message instanceof Message.Append append) {
            for (Entry entry : append.entries())
                bytes += entry.data().length + 48;
        }
        Encoder out = begin(group, bytes);
        PACKETS.write(out, packet);
        return out.take();
    }

    static byte[] encode(int group, Request request) {
        Encoder out = begin(group, 64);
        REQUESTS.write(out, request);
        return out.take();
    }

    /** Reads the start of anything that arrives. */
    static int group(Decoder in) {
        int version = in.readByte();
        if (version != VERSION) throw new MalformedException("consensus format " + version + " is not " + VERSION);
        return in.readInt();
    }

    static Packet packet(Decoder in) {
        return PACKETS.read(in);
    }

    static Request request(Decoder in) {
        return REQUESTS.read(in);
    }

    private static Encoder begin(int group, int capacity) {
        Encoder out = new Encoder(capacity);
        out.writeByte(VERSION);
        out.writeInt(group);
        return out;
    }
}
