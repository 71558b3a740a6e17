package org.payledger.ledger.shard;

import java.util.BitSet;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Traits;

/** Those of a frame's queries that a follower must {@linkplain Traits#isConfirmed confirm}. */
public final class ComparedQueries {
    private final byte[] frame;
    /** The places in the whole frame of the queries that are left out. */
    private final BitSet others;

    private ComparedQueries(byte[] frame, BitSet others) {
        this.frame = frame;
        this.others = others;
    }

    /** Null if a frame has none. */
    public static @Nullable ComparedQueries in(byte[] whole) {
        Decoder in = new Decoder(whole);
        long clock = Frames.open(in);
        Encoder kept = new Encoder(whole.length);
        Frames.start(kept);
        BitSet others = new BitSet();
        int count = 0;
        for (; in.hasMore(); count++) {
            int start = in.position();
            if (Traits.isConfirmed(Frames.QUERIES.read(in))) kept.writeRaw(whole, start, in.position() - start);
            else
                others.set(count);
        }
        return others.cardinality() == count ? null : new ComparedQueries(Frames.finish(kept, clock), others);
    }

    /** Takes a frame that has no other queries. */
    public static ComparedQueries all(byte[] frame) {
        return new ComparedQueries(frame, new BitSet());
    }

    /** A frame of these queries alone. */
    public byte[] frame() {
        return frame;
    }

    /** Null unless the whole frame's replies end at a point that depends on how this replica's files lie, or on the other queries. */
    public Reading.@Nullable Cut ownCutOf(Reading.Answered answer) {
        Reading.Cut cut = answer.cut();
        return cut != null && cut.isBySize() && others.isEmpty() ? null : cut;
    }

    /** A hash of their replies, among those to the whole frame. It is empty if another replica may have ended them elsewhere. */
    public OptionalLong hash(Reading.Answered answer) {
        if (ownCutOf(answer) != null) return OptionalLong.empty();
        byte[] replies = answer.replies();
        Decoder in = new Decoder(replies);
        Frames.open(in);
        if (others.isEmpty())
            return OptionalLong.of(Hashes.quick(replies, in.position(), replies.length - in.position()));
        Encoder kept = new Encoder(replies.length);
        for (int place = 0; in.hasMore(); place++) {
            int start = in.position();
            Frames.REPLIES.read(in);
            if (!others.get(place)) kept.writeRaw(replies, start, in.position() - start);
        }
        return OptionalLong.of(Hashes.quick(kept.array(), 0, kept.size()));
    }
}
