package org.payledger.consensus;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.runtime.Loop;

/**
 * This node's copy of one group. No call blocks, and any thread may make any that does not name the loop. Tasks run and futures
 * complete on the replica's loop. Futures fail with {@link ConsensusException}.
 *
 * @param <A> what the proposer of an entry attaches to it
 */
public interface Replica<A> {
    int MAX_ENTRY_BYTES = 16 << 20;

    /**
     * Proposes an entry, which leaves in this turn. Call it on the replica's loop, best at {@link Loop.Stage#PROPOSE}. The
     * attachment comes back exactly once: in {@link StateMachine#apply} when the entry is durable on a majority, or
     * else in {@link StateMachine#abandon}. The array must not change afterwards. The caller bounds what is in flight.
     *
     * @return false if nothing was proposed and the attachment will not come back, as this replica does not lead
     */
    boolean append(byte[] entry, A attachment);

    /**
     * Runs a task on state that holds every entry that was in the log at this call. Only a leader can, and it proves that it
     * still leads by a quorum round that starts after the call. Calls that wait together share one round. Exactly one
     * of the two tasks runs.
     */
    void read(Runnable task, Runnable refused);

    /** Runs a task between entries on whatever state this replica has. It is refused unless the replica is caught up. */
    void readLocal(Runnable task, Runnable refused);

    /** The same on a replica that is not caught up, too. It is for checking the state, and never for answering from it. */
    default void inspect(Runnable task, Runnable refused) {
        readLocal(task, refused);
    }

    /** On the loop: the index of the last entry in its log, or 0 while it does not run. */
    long lastIndex();

    /** On a leader's loop: the least time in which a majority has answered, or 0 if that is not known. */
    long roundTripNanos();

    /** See {@link org.payledger.net.Network#scarcePacketNanos}. */
    default long scarcePacketNanos() {
        return 0;
    }

    /** On a leader's loop: its followers, with those first that get its entries soonest. Empty on any other replica. */
    List<Integer> promptFollowers();

    /** On a leader's loop: has a follower apply all that is now in the log, as soon as each entry is committed. */
    void hasten(int node);

    /**
     * On a leader's loop: completes once every voter that is heard from has all that is committed now on its disk. It also
     * completes after the wait, or if this replica does not lead.
     */
    CompletableFuture<?> whenEveryVoterHasAll(Duration longestWait);

    AppliedLog appliedLog();

    Origin origin();

    /** When the group's quorum was last forced, by the survivor's clock, or 0. */
    long forcedAtMicros();

    /** Says that this copy has been found the same as a replica of another origin, or as all others. It is then its own origin. */
    void compared(Origin copy);

    /** How long the quickest of its log's latest writes took, over a second or more. It is 0 until that is known. */
    long writeNanos();

    ReplicaFigures figures();

    /** Cheap enough to call for every request. */
    ReplicaStatus status();

    /** On the leader: hands leadership to a member that is caught up. Completes when this replica has stepped down. */
    CompletableFuture<Void> transferLeadership(int node);

    /**
     * On the leader: copies the group to a node that has opened a replica of it, and makes that node a voter once it
     * has caught up. Does nothing if it is one.
     */
    CompletableFuture<Void> addMember(int node);

    /**
     * The same, for a node that takes a voter's place. Until one of the two is removed they share one vote, so the group outlives
     * the loss of both as it would the loss of one.
     */
    CompletableFuture<Void> addSuccessor(int node, int predecessor);

    /**
     * On the leader: removes another member. Does nothing if the node is not one. It fails while another change is being
     * committed, or if the rest have no quorum.
     */
    CompletableFuture<Void> removeMember(int node);

    /** Takes a checkpoint now, besides those that the growth of the log causes. */
    CompletableFuture<Void> checkpoint();

    /**
     * Reads back the log and the latest checkpoint's manifest, as a restart would, and says what is damaged. Damage is
     * then treated as by {@link #reportDamage}.
     */
    CompletableFuture<Optional<String>> checkFiles();

    /**
     * Says that a file of the state machine fails its checksum. The replica is rebuilt once a peer with sound files can do
     * that, and runs on until then.
     */
    void reportDamage(String what);

    /**
     * Takes the failure of a read of the state machine's files. A checksum that failed is treated as by
     * {@link #reportDamage}, and so is a read that the disk goes on failing for a few seconds.
     *
     * @return false if neither is behind the failure
     */
    boolean reportFault(Throwable failure);

    /** Whether it ran a moment ago with no entry in its log. It has then only heard of its forced quorums. */
    boolean holdsNothing();

    /** Whether any of its files is known to be damaged, or failed its last read. */
    boolean isDamaged();

    /**
     * Stops the replica because its state is known to be wrong. It stays stopped, across restarts too, until a majority of the others take it
     * back, and keeps its files until it has caught up from them.
     */
    void rebuild(String reason);

    /**
     * Stops it until it has a peer's state. Unlike {@link #rebuild}, this needs no leader, so most replicas may do it at once. A restart
     * forgets it.
     */
    void giveUpState(String reason);

    /** Stops the replica and keeps its files. It completes when nothing touches them any more. */
    CompletableFuture<Void> close();
}
