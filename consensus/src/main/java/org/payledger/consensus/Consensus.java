package org.payledger.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.payledger.consensus.replica.NodeConsensus;
import org.payledger.consensus.replica.ReplicaDirectory;
import org.payledger.net.Network;
import org.payledger.runtime.Loops;

/** The replicas of one node, and what they share. Any thread may call it, and only its static methods block. */
public interface Consensus {
    /** Starts to serve a node's peers. */
    static Consensus start(ConsensusOptions options, Network network, Loops loops, Roster roster) {
        return new NodeConsensus(options, network, loops, roster);
    }

    /**
     * Writes the first record of a group on one of its founding members, before that node first starts. The group
     * starts when all its founders have opened it.
     */
    static void found(Path directory, int group, int node, List<Integer> members) throws IOException {
        new ReplicaDirectory(directory, group).found(node, members, null, new SecureRandom().nextLong());
    }

    /** Founds a group whose state starts as a checkpoint, whose files are linked. Every founder needs the same state. */
    static void found(Path directory, int group, int node, List<Integer> members, Path checkpoint) throws IOException {
        new ReplicaDirectory(directory, group).found(node, members, checkpoint, new SecureRandom().nextLong());
    }

    /**
     * Founds a group on this node while it runs, unless the node has a log of it. Every founder must be given the same
     * members. Call it only while losing all that the group holds would do no harm, and while it is not open here.
     *
     * @param firstTime whether this node has certainly never opened the group. Its replica is then sure at once, and
     *        any files of the group are set aside. Otherwise it starts unsure, as an old disk would
     */
    CompletableFuture<Void> found(int group, List<Integer> members, boolean firstTime);

    /**
     * Asks a node's replica to go on as the only member of its group, because a majority is gone for good. Whatever
     * was acknowledged but never reached this replica is lost. Only a replica that is running takes the force request,
     * within a second. It declines if it restarts or is paused first, if the group has a leader, if it holds nothing of a group
     * that was used, if any other node has a better proposal, has files that it cannot read, runs an older release or is silent
     * without being gone, or if its state machine's {@link Examination} says so.
     */
    static void forceQuorum(Path directory, int group, ForceRequest forceRequest) throws IOException {
        new ReplicaDirectory(directory, group).giveForceRequest(forceRequest);
    }

    /** Lets a node's replica answer for force requests on which other groups have counted, and whose own copy never obeyed. */
    static void inheritForceRequests(Path directory, int group, List<Long> ids) throws IOException {
        for (long id : ids)
            new ReplicaDirectory(directory, group).forceRequests().save(id);
    }

    /** Whether a node has a log of a group. */
    static boolean hasLog(Path directory, int group) throws IOException {
        return new ReplicaDirectory(directory, group).hasLog();
    }

    /** A node's former replicas of a group that held entries which a forced quorum has overruled. */
    static List<SetAside> setAside(Path directory, int group) throws IOException {
        return new ReplicaDirectory(directory, group).overruled();
    }

    /** Whether a force request lies ready for a node's replica. */
    static boolean hasForceRequest(Path directory, int group) {
        return new ReplicaDirectory(directory, group).forceRequests().isGiven();
    }

    /** Why a node's replica has not obeyed its last force request, once it has said. See {@link ForceRequest#DECLINED}. */
    static Optional<String> answerToForceRequest(Path directory, int group) throws IOException {
        return new ReplicaDirectory(directory, group).forceRequests().answer();
    }

    /** How often a group's quorum has been forced, as far as a node's files know. */
    static int forcedQuorums(Path directory, int group) throws IOException {
        return new ReplicaDirectory(directory, group).lineage().forcedQuorums();
    }

    /**
     * Makes this node's replica of a group. It calls its state machine only once it has been {@linkplain #start started}.
     *
     * @param peers the nodes that are thought to hold the group now; only a hint of whom to ask
     */
    <A> Replica<A> create(int group, Supplier<? extends Collection<Integer>> peers, StateMachine<A> machine);

    /** Opens a replica that it has made. With nothing on disk the replica never founds the group: it waits for a leader to send it the log. */
    void start(Replica<?> replica);

    /**
     * Closes the replica of a group that this node has been removed from, if it is open, and deletes its files. Those
     * that a forced quorum has overruled are set aside instead, so it fails unless one of the group's nodes answers. It also fails on another node's files.
     *
     * @param peers the nodes that hold the group now
     */
    CompletableFuture<Void> delete(int group, Collection<Integer> peers);

    /** Closes every replica. */
    CompletableFuture<Void> close();
}
