package org.payledger.net;

import java.util.concurrent.CompletableFuture;

/** Makes a node's connections. The server has real ones, and the simulation faulty ones. */
public interface Sockets {
    /** Takes a connection that a peer has made, on the loop that is to own it. */
    @FunctionalInterface
    interface Acceptor {
        void accept(int loop, boolean bulk, Connection connection);
    }

    /**
     * Connects to the address that the cluster map gives a node. The future completes on the given loop, never inline,
     * and within a few seconds.
     */
    CompletableFuture<Connection> dial(int loop, int node, boolean bulk);

    /** Whether the cluster map, as far as this node has it, gives a node an address. */
    boolean isListed(int node);
}
