package org.payledger.consensus;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.payledger.consensus.log.Device;
import org.payledger.consensus.replica.Home;
import org.payledger.consensus.replica.NodeConsensus;
import org.payledger.net.Network;

/** The replicas of one node, and what they share. */
public interface Consensus extends AutoCloseable {
    /** Starts to serve a node's peers. */
    static Consensus start(ConsensusOptions options, Network network) {
        return new NodeConsensus(options, network, Device.REAL);
    }

    /**
     * Writes the first record of a group on one of its founding members. Call it once ever for a node and a group,
     * before {@link #open}: a second call after the disk was emptied would bring back a voter that has forgotten its
     * promises. The group starts when all its founders have opened it.
     */
    static void found(Path directory, int group, int node, List<Integer> members) throws IOException {
        new Home(directory, group).found(node, members, null);
    }

    /** Founds a group whose state starts as a checkpoint, whose files are linked. Every founder needs the same state. */
    static void found(Path directory, int group, int node, List<Integer> members, Path checkpoint) throws IOException {
        new Home(directory, group).found(node, members, checkpoint);
    }

    /**
     * Founds a group on this node while it runs, unless the node has a log of it. Every founder must be given the same
     * members. Call it only while losing all that the group holds would do no harm.
     *
     * @param firstTime whether this node has certainly never opened the group. Its replica then votes at once, and any
     *        files of the group are discarded. Otherwise it first hears from its peers, as an old disk would
     */
    void found(int group, List<Integer> members, boolean firstTime) throws IOException;

    /**
     * Orders a node's replica to go on as the only member of its group, because a majority is gone for good. Whatever
     * was acknowledged but never reached this replica is lost. The replica acts on the order within a second, or when
     * it next starts, and declines if it finds that the group has a leader or a peer has more of the log.
     */
    static void forceQuorum(Path directory, int group) throws IOException {
        new Home(directory, group).orderForcedQuorum();
    }

    /**
     * Starts this node's replica of a group, and returns at once. With nothing on disk the replica never founds the
     * group: it waits to be added, or asks to be taken back if its node is a member.
     *
     * @param peers the nodes that are thought to hold the group now; only a hint of whom to ask
     */
    <A> Replica<A> open(int group, Supplier<? extends Collection<Integer>> peers, StateMachine<A> machine);

    /** Closes the replica of a group that this node has been removed from, if it is open, and deletes its files. */
    void delete(int group) throws IOException;

    /** Closes every replica. */
    @Override
    void close();
}
