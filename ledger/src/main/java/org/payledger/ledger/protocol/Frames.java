package org.payledger.ledger.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.Operation;

/**
 * A frame is a version byte, the sender's clock, and then messages until the end. The clock is what makes causes
 * precede their effects across shards.
 */
public final class Frames {
    public static final Codec<Command> COMMANDS = Codec.of(Command.class);
    public static final Codec<Operation> OPERATIONS = Codec.of(Operation.class);
    public static final Codec<Query> QUERIES = Codec.of(Query.class);
    public static final Codec<Reply> REPLIES = Codec.of(Reply.class);

    /** Once a frame of replies has this size, it leaves out the rest, whose outcome is then unknown to their callers. */
    public static final int FULL_REPLY_BYTES = 16 << 20;
    /** The same for the replies to queries. Their gateway asks again for those that were left out. */
    public static final int FULL_READ_BYTES = 4 << 20;
    /** A page of rows ends early once it has this size. */
    public static final int FULL_PAGE_BYTES = 512 << 10;

    private static final int VERSION = 1;
    private static final int HEADER_BYTES = 1 + Long.BYTES;
    private static final int SMALL_BYTES = 128;
    private static final int GET_REGISTER = Codec.tagOf(Query.GetRegister.class);

    private Frames() {}

    public static void start(Encoder out) {
        out.writeByte(VERSION);
        out.writeFixed(0);
    }

    /** Takes the frame from the encoder and stamps it. */
    public static byte[] finish(Encoder out, long clock) {
        return ByteBuffer.wrap(out.take()).putLong(1, clock).array();
    }

    /** Reads a frame's header and returns its sender's clock. */
    public static long open(Decoder in) {
        int version = in.readByte();
        if (version != VERSION) throw new MalformedException("frame version " + version + " is not " + VERSION);
        return in.readFixed();
    }

    /** The most that any query of a frame needs. A malformed frame needs the most of all. */
    public static Traits.Freshness freshnessOf(byte[] frame) {
        try {
            Traits.Freshness most = Traits.Freshness.TIMELESS;
            Decoder in = new Decoder(frame);
            for (open(in); in.hasMore();) {
                Traits.Freshness needed = Traits.freshnessOf(QUERIES.read(in));
                if (needed.compareTo(most) > 0) most = needed;
            }
            return most;
        } catch (MalformedException _) {
            return Traits.Freshness.TODAY;
        }
    }

    /** Whether a frame has only a few queries, of which the first reads a register. */
    public static boolean isSmallReadOfRegister(byte[] frame) {
        return frame.length > HEADER_BYTES && frame.length <= SMALL_BYTES
                && Byte.toUnsignedInt(frame[HEADER_BYTES]) == GET_REGISTER;
    }

    /** Whether a frame of queries has a part of a sweep or of a gather, which finish admitted work. It decodes the frame. */
    public static boolean hasSweep(byte[] frame) {
        try {
            Decoder in = new Decoder(frame);
            for (open(in); in.hasMore();) {
                Query query = QUERIES.read(in);
                if (query instanceof Query.SharesOf || query instanceof Query.PartOf
                        || query instanceof Query.HomeAndSales
                        || query instanceof Query.PartAndSales || (query instanceof Query.HomeOf && query.asOf() == 0))
                    return true;
            }
            return false;
        } catch (MalformedException _) {
            return false;
        }
    }

    /** A frame of queries without the first so many. */
    public static byte[] withoutQueries(byte[] frame, int count) {
        Decoder in = new Decoder(frame);
        long clock = open(in);
        for (int i = 0; i < count; i++) {
            QUERIES.read(in);
        }
        Encoder rest = new Encoder(frame.length);
        start(rest);
        rest.writeRaw(frame, in.position(), frame.length - in.position());
        return finish(rest, clock);
    }

    /**
     * The first so many queries of a frame, to be answered in full, and with pages of at most so many steps. A leader sends
     * it only to followers of its own release. Its steps take the place of the clock, which queries do not use.
     */
    public static byte[] fixed(byte[] frame, int count, int steps) {
        Decoder in = new Decoder(frame);
        open(in);
        for (int i = 0; i < count; i++) {
            QUERIES.read(in);
        }
        return ByteBuffer.wrap(Arrays.copyOf(frame, in.position())).putLong(1, -steps).array();
    }

    /** The steps of a {@link #fixed} frame with this clock, or 0 for any other. */
    public static int stepsIn(long clock) {
        return clock < 0 ? (int) -clock : 0;
    }

    /** A frame of one command, from a sender that has seen no shard's clock. */
    public static byte[] of(Command command) {
        return of(List.of(command));
    }

    public static byte[] of(List<Command> commands) {
        Encoder out = new Encoder(64);
        start(out);
        commands.forEach(command -> COMMANDS.write(out, command));
        return finish(out, 0);
    }
}
