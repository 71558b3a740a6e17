package org.payledger.consensus.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Position;

/** What one replica asks of another, outside the Raft protocol. */
sealed interface Request {
    /** The answer to a proposal, or to a request to be excused. */
    enum Answer {
        AGREED,
        /** The peer is still opening or checking its files. */
        NOT_YET,
        HAS_LEADER,
        /** The peer has more of the log, or cannot rule that out. */
        HAS_MORE,
        HAS_FORCE_REQUEST,
        /** The peer agrees to a proposal, and has no log of its own. */
        HAS_NOTHING,
        /** The leader needs the asker or has damaged files itself, or the peer does not lead. */
        NOT_EXCUSED
    }

    /** What a node does when it agrees to a proposal. */
    enum Purpose {
        /** Nothing. The sender's log has one voter, and it asks only whether anybody holds more. */
        INQUIRE,
        /** It gives up its own request to force a quorum. */
        ANNOUNCE,
        /** It also becomes unsure. */
        BIND
    }

    /**
     * What goes with a proposal.
     *
     * @param gone the nodes of the group that the sender takes to have stopped
     */
    record Terms(Purpose purpose, List<Integer> gone) {}

    /** Says that the sender is about to go on alone. The reply is a {@link Verdict}. */
    @Tag(1)
    record ForceProposal(Lineage lineage, Position last,
            @Since(value = 5, ignorable = true) @Nullable Terms terms) implements Request {
        Purpose purpose() {
            return terms == null ? Purpose.ANNOUNCE : terms.purpose;
        }

        List<Integer> gone() {
            return terms == null ? List.of() : terms.gone;
        }
    }

    /**
     * Asks a leader whether the group can do without the sender's files, and replace them.
     *
     * @param running whether the sender still runs. It then asks only whether to stop, and asks again afterwards
     * @param lineage of the sender's files. A leader whom it overrules cannot replace them
     */
    @Tag(2)
    record Excuse(boolean running, @Since(value = 5, ignorable = true) @Nullable Lineage lineage) implements Request {}

    /** Asks for the peer's lineage. */
    @Tag(3)
    record Compare() implements Request {}

    /** Asks about the checkpoint at an index. */
    @Tag(4)
    record OfCheckpoint(long index, Part part, int file, long offset, int length) implements Request {
        /** In place of an index, asks for the manifest of all that the peer has applied. Earlier releases refuse it. */
        static final long FRESH = Long.MAX_VALUE;
    }

    /** Asks for the origin of the peer's state. Release 0.4.0 refuses it. */
    @Tag(9)
    record Whence() implements Request {}

    /** Says that the sender's force request has been declined, so that the peer may take one. Release 0.6.0 refuses it. */
    @Tag(10)
    record Release() implements Request {}

    /**
     * Says that the sender is copying the checkpoint at an index. The peer {@linkplain Answer#AGREED agrees} if it has the log that
     * follows.
     */
    @Tag(11)
    @Since(Copying.VERSION)
    record Copying(long index) implements Request {
        static final int VERSION = 8;
    }

    /** What is asked about a checkpoint. */
    enum Part {
        MANIFEST,
        /** A range of a file. */
        RANGE,
        /** A file arrived with the wrong checksum, so the peer should check its own copy. */
        SUSPECT
    }
}
