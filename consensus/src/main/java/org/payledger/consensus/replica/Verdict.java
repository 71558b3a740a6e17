package org.payledger.consensus.replica;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.codec.Since;
import org.payledger.consensus.replica.Request.Answer;

/**
 * A node's reply to a {@link Request.ForceProposal}. Its bytes start with the answer, which is all that 0.4.0 reads or writes.
 *
 * @param grounds null from a node of 0.4.0
 */
record Verdict(Answer answer, @Nullable Grounds grounds) {
    /**
     * What the answer alone does not say.
     *
     * @param numbered how many nodes the answering one knows the cluster to have had
     * @param objection why it may know of more of the log, if it does not simply hold more. It follows the node's name
     * @param newestVersion the latest cluster version that it can serve
     */
    record Grounds(int numbered, @Nullable String objection,
            @Since(value = 6, ignorable = true) @Nullable Integer newestVersion) {}

    private static final Codec<Grounds> GROUNDS = Codec.of(Grounds.class);

    static Verdict of(Site site, Answer answer) {
        return new Verdict(answer, new Grounds(site.roster().numbered(), null, site.roster().newestVersion()));
    }

    static Verdict objecting(Site site, String objection) {
        return new Verdict(Answer.HAS_MORE,
                new Grounds(site.roster().numbered(), objection, site.roster().newestVersion()));
    }

    static Verdict decode(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new Verdict(Wire.ANSWERS.read(in), in.hasMore() ? GROUNDS.read(in) : null);
    }

    byte[] encode() {
        Encoder out = new Encoder(16);
        Wire.ANSWERS.write(out, answer);
        if (grounds != null) GROUNDS.write(out, grounds);
        return out.take();
    }

    boolean supports(int clusterVersion) {
        return grounds != null && grounds.newestVersion != null && grounds.newestVersion >= clusterVersion;
    }

    boolean agrees() {
        return answer == Answer.AGREED || answer == Answer.HAS_NOTHING;
    }

    /** Why the proposal must fail, in words that follow the node's name, or null if it agrees or has yet to say. */
    @Nullable
    String objection() {
        if (grounds != null && grounds.objection != null) return grounds.objection;
        return switch (answer) {
            case HAS_LEADER -> "knows a leader";
            case HAS_MORE -> "has more of its log, so give the force request there";
            case HAS_FORCE_REQUEST -> "has the same force request, and a better proposal";
            case AGREED, HAS_NOTHING, NOT_YET, NOT_EXCUSED -> null;
        };
    }
}
