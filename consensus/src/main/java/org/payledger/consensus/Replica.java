package org.payledger.consensus;

import java.util.concurrent.CompletableFuture;

/**
 * This node's copy of one group. Any thread may call it, and no call but {@link #close} waits for a disk or a peer.
 * Futures fail with {@link ConsensusException}.
 *
 * @param <A> what the proposer of an entry attaches to it
 */
public interface Replica<A> extends AutoCloseable {
    int MAX_ENTRY_BYTES = 16 << 20;

    /**
     * Proposes an entry. The attachment comes back exactly once: in {@link StateMachine#apply} when the entry is
     * durable on a majority, or else in {@link StateMachine#abandon}. The array must not change afterwards. Entries
     * that are in flight together may be logged in any order.
     *
     * @return false if nothing was proposed and the attachment will not come back: this replica does not lead, or too
     *         much is already in flight
     */
    boolean append(byte[] entry, A attachment);

    /**
     * Runs a task on state that holds every entry committed before this call. Only a leader can, and it proves that it
     * still leads by a quorum round that starts after the call. Calls that wait together share one round. Exactly one
     * of the two tasks runs; {@code refused} runs on any thread and must not block.
     */
    void read(Runnable task, Runnable refused);

    /** Runs a task between entries on whatever state this replica has. It is refused unless the replica is caught up. */
    void readLocal(Runnable task, Runnable refused);

    /** Cheap enough to call for every request. */
    ReplicaStatus status();

    /** On the leader: hands leadership to a member that is caught up. Completes when this replica has stepped down. */
    CompletableFuture<Void> transferLeadership(int node);

    /**
     * On the leader: copies the group to a node that has opened a replica of it, and makes that node a member once it
     * has caught up. Does nothing if it is a member. One change of members runs at a time; others fail.
     */
    CompletableFuture<Void> addMember(int node);

    /** On the leader: removes another member. Does nothing if the node is not one. */
    CompletableFuture<Void> removeMember(int node);

    /** Takes a checkpoint now, besides those that the growth of the log causes. */
    CompletableFuture<Void> checkpoint();

    /**
     * Stops the replica because its state cannot be trusted. It keeps its files until the other members have taken it
     * back, and is then rebuilt from them.
     */
    void halt(String reason);

    /** Stops the replica and keeps its files. A leader first tries to hand over. */
    @Override
    void close();
}
