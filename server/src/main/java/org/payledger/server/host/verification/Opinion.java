package org.payledger.server.host.verification;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.Since;

/**
 * What a follower says when its leader has an answer to give.
 *
 * @param time the follower's ledger time when it formed this. For queries it may be later than the leader's
 * @param digest its state's, if it was asked about an entry
 * @param replies a hash of the replies that it would have given to that entry
 * @param frames the same for each frame of queries, if it was asked about those
 */
public record Opinion(Kind kind, long time, long digest, long replies,
        @Since(value = 6, ignorable = true) @Nullable List<Long> frames) {
    public static final Opinion ABSTAINS = new Opinion(Kind.ABSTAINS, 0, 0, 0, null);
    public static final Opinion UNABLE = new Opinion(Kind.UNABLE, 0, 0, 0, null);
    public static final Opinion NONE = new Opinion(Kind.NONE, 0, 0, 0, null);
    /** In place of the hash of replies that a replica does not have. Every other is odd. */
    public static final long NO_HASH = 0;

    enum Kind {
        GIVEN,
        /** It runs another release, which answers in other words. */
        ABSTAINS,
        /** It is away, behind or too busy. */
        NONE,
        /** It runs, but waiting would not help, since it cannot read its rows. Only a leader of its own release is told so. */
        UNABLE
    }

    /**
     * Asks for an opinion. A follower of another release abstains without reading more than the release.
     *
     * @param release the newest cluster version that the leader supports
     * @param index that of a log entry
     * @param queries the {@link #frames} to answer after that entry, or no bytes to ask about the entry itself
     */
    public record Question(int release, long index, byte[] queries) {
        static Question of(int release, long index, List<byte[]> frames) {
            int bytes = 0;
            for (byte[] frame : frames)
                bytes += frame.length + Integer.BYTES;
            Encoder out = new Encoder(bytes);
            frames.forEach(out::writeBytes);
            return new Question(release, index, out.take());
        }

        public boolean isOfEntry() {
            return queries.length == 0;
        }

        public List<byte[]> frames() {
            List<byte[]> frames = new ArrayList<>();
            for (Decoder in = new Decoder(queries); in.hasMore();)
                frames.add(in.readBytes());
            return frames;
        }
    }

    public static Opinion ofEntry(long time, long digest, long replies) {
        return new Opinion(Kind.GIVEN, time, digest, replies, null);
    }

    public static Opinion ofFrames(long time, List<Long> hashes) {
        return new Opinion(Kind.GIVEN, time, 0, 0, hashes);
    }

    /** Whether it has the same answer wherever another has one. */
    boolean bearsOut(Opinion other) {
        if (frames == null || other.frames == null) return digest == other.digest && replies == other.replies;
        for (int i = 0; i < other.frames.size(); i++) {
            if (other.frames.get(i) != NO_HASH && !other.frames.get(i).equals(frames.get(i))) return false;
        }
        return true;
    }

    /** Whether it has an answer wherever another has one, and from the same state. */
    boolean isComparableWith(Opinion other) {
        for (int i = 0; frames != null && other.frames != null && i < other.frames.size(); i++) {
            if (other.frames.get(i) != NO_HASH && frames.get(i) == NO_HASH) return false;
        }
        return time == other.time;
    }
}
