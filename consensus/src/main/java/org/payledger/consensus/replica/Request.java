package org.payledger.consensus.replica;

import org.jspecify.annotations.Nullable;
import org.payledger.consensus.log.Member;
import org.payledger.ledger.codec.Tag;

/** What one replica asks of another, outside the Raft protocol. */
sealed interface Request {
    /** Asks for a {@link Standing}, and leaves the peer a copy of the sender's serial. */
    @Tag(1)
    record Compare(Member member, long serial) implements Request {}

    /**
     * Asks a leader for a {@link Verdict}.
     *
     * @param member who the sender is, or null if it has no log that it can trust
     * @param fresh whether that member has never been in a configuration
     */
    @Tag(2)
    record Join(@Nullable Member member, boolean fresh) implements Request {}

    /** Asks for the manifest of a checkpoint. */
    @Tag(3)
    record Describe(long index) implements Request {}

    /** Asks for a range of a checkpoint's file. */
    @Tag(4)
    record Read(long index, int file, long offset, int length) implements Request {}

    /** Says that a checkpoint's file arrived with the wrong checksum. */
    @Tag(5)
    record Suspect(long index, int file) implements Request {}
}
