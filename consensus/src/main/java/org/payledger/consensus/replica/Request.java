package org.payledger.consensus.replica;

import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Position;
import org.payledger.ledger.codec.Tag;

/** What one replica asks of another, outside the Raft protocol. */
sealed interface Request {
    /** The answer to a claim, or to a request to be excused. */
    enum Answer {
        AGREED,
        /** The peer is still opening or checking its files. */
        NOT_YET,
        HAS_LEADER,
        HAS_MORE,
        HAS_ORDER,
        /** The peer agrees to a claim, and has no log of its own. */
        HAS_NOTHING,
        /** The leader needs the asker or has damaged files itself, or the peer does not lead. */
        NOT_EXCUSED
    }

    /** Says that the sender is about to force a quorum. */
    @Tag(1)
    record Claim(Lineage lineage, Position last) implements Request {}

    /**
     * Asks a leader whether the group can do without the sender's files, and replace them.
     *
     * @param running whether the sender still runs. It then asks only whether to stop, and asks again afterwards
     */
    @Tag(2)
    record Excuse(boolean running) implements Request {}

    /** Asks for the peer's lineage. */
    @Tag(3)
    record Compare() implements Request {}

    /** Asks about the checkpoint at an index. */
    @Tag(4)
    record OfCheckpoint(long index, Part part, int file, long offset, int length) implements Request {}

    /** What is asked about a checkpoint. */
    enum Part {
        MANIFEST,
        /** A range of a file. */
        RANGE,
        /** A file arrived with the wrong checksum, so the peer should check its own copy. */
        SUSPECT
    }
}
