package org.payledger.consensus.engine;

import java.util.concurrent.CompletableFuture;
import org.payledger.consensus.log.Member;
import org.payledger.net.Network;

/** The Raft protocol for one replica. Any thread may call it. */
public interface Engine extends AutoCloseable {
    /** Takes a peer's request, without blocking. */
    void receive(int fromNode, byte[] request, Network.Responder responder);

    /** Whether this replica leads and has applied everything that earlier leaders committed. */
    boolean leads();

    /** The node that is thought to lead, or -1. */
    int leader();

    /** The highest index that a leader has told this replica is committed. */
    long leaderCommitIndex();

    /** The last entry applied, counting those that the state machine does not see. */
    long appliedIndex();

    /** The log is no longer needed below this index. */
    long firstIndexNeeded();

    void propose(Proposal proposal);

    /** Proves by a quorum round that this replica still leads, and gives the commit index as of the call. */
    CompletableFuture<Long> confirmLeadership();

    /** Starts a hand-over to a member. Returns false if none can start now. */
    boolean transferLeadership(Member member);

    /** Completes when the member has caught up and the change is committed. */
    CompletableFuture<Void> add(Member member);

    CompletableFuture<Void> remove(Member member);

    CompletableFuture<Void> checkpoint();

    /** Stops at once. A leader asks its best follower to stand. */
    @Override
    void close();
}
