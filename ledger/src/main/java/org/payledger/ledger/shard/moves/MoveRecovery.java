package org.payledger.ledger.shard.moves;

import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Milestones;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.Recovery;

/** What a move of slots asks and tells about forced quorums, beyond what all work asks. */
public interface MoveRecovery extends Recovery {
    MilestoneBook milestones();

    /** Null while no forced quorum has touched the shard. */
    @Nullable
    Long password();

    /** Whether the shard must end its search before it sends anything more of the slots that are leaving. */
    boolean searchesFirst();

    /** Whether another shard has put up a fence here after more forced quorums than these. */
    boolean hasBeenForcedSince(int shard, int forcedQuorums);

    /** Notes that slots have arrived, with whatever their source doubts about them. */
    void received(Move move, Reply.Doubting from);

    Milestones.Recovery recovery();

    Milestones.Older olderMilestones();
}
