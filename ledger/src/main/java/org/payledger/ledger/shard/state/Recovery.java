package org.payledger.ledger.shard.state;

import java.util.function.Supplier;
import org.payledger.ledger.protocol.Reply;

/**
 * What everyday work asks about a forced quorum, which may have lost log entries. A shard that was never forced is sound,
 * is not in doubt and bars nothing.
 */
public interface Recovery {
    int forcedQuorums();

    /**
     * How many shards may have records, as far as this one knows. A shard records nothing until another has given it slots, and if
     * forced quorums have lost that move, until every shard in use has noted that it was forced.
     */
    int shardsKnown();

    /** Whether the shard may lack reservations, so that it neither makes nor shows one. */
    boolean inDoubt();

    /** Whether the shard has recovered both its reservations and its accounts. */
    boolean isSound();

    /** Whether to put off whatever would spend, refuse or hand over on the strength of rows that may lack something. */
    boolean holdsBack();

    /** The reply to what is put off. */
    Reply doubts();

    /** Answers for a slot's homes once they are sound. Until then one may lack parts, and so show a wrong balance. */
    Reply asSoundHome(int slot, Supplier<Reply> answer);

    /** Whether the reservation may have been lost, and the key reserved again. */
    boolean isFenced(int slot, long reservationTime);

    /** Whether an account's home may have arrived, or a fence gone up, at or after a time. */
    boolean mayHaveArrivedSince(String account, long time);

    /** Whether the present frame lacks the fencing token, so that its sender may be passing on what was lost. */
    boolean barsFrame();

    /** The reply to a frame that is barred. */
    Reply refusal();

    /** Whether a restore or a forced quorum may have changed the past up to a time, since it was first read. */
    boolean mayHaveChanged(long asOf);
}
