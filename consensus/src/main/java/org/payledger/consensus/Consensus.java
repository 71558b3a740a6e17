package org.payledger.consensus;

import java.io.IOException;
import java.util.Collection;
import java.util.function.Supplier;

/** The replicas of one node, and what they share. */
public interface Consensus extends AutoCloseable {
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
