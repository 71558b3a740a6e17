package org.payledger.net;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * One node's view of its peers, which it knows by number. Any thread may call it, and a loop does so without a lock.
 * Handlers run on any of the node's loops, so they must not block. Arrays belong to the receiver once handed over.
 *
 * <p>
 * All that a loop sends to one neighbour in one turn leaves in one write, whichever service it is for. Messages
 * usually arrive in order.
 */
public interface Network {
    /** The largest request or reply. */
    int MAX_PAYLOAD_BYTES = 32 << 20;

    /** Answers the requests of one service. If it throws, the caller's request fails. */
    @FunctionalInterface
    interface Handler {
        void handle(int fromNode, byte[] request, Responder responder);
    }

    /** Takes the one-way messages of one service, on any of the node's loops. */
    @FunctionalInterface
    interface Receiver {
        void receive(int fromNode, byte[] message);
    }

    /** Answers one request, once, from any thread. Replies leave in the order in which they are given. */
    interface Responder {
        void reply(byte[] reply);

        /** Fails the caller's future with {@link CallFailed.Reason#REFUSED}. */
        void refuse(String why);
    }

    /** This node's number. */
    int self();

    /** Sets the handler of a service. Until then its requests are refused. */
    void serve(Service service, Handler handler);

    /**
     * Sends a request, connecting first if need be, and never blocks or throws. The future completes on the caller's
     * loop, or else on the node's first, and never inline. It fails with {@link CallFailed} at the timeout or up to 50 ms later, or as soon
     * as the node is known to be out of reach. A call to {@link #self} uses no socket.
     */
    CompletableFuture<byte[]> call(int node, Service service, Lane lane, byte[] request, long timeoutMillis);

    /**
     * Runs a task on the calling loop when a {@linkplain Lane#ROUTED routed} call to a node can next leave, which may be inline. What
     * would have been many calls that wait for one packet can so be made as one.
     */
    default void whenWritable(int node, Runnable task) {
        task.run();
    }

    /**
     * Says when this node is warm. The warm nodes that have found it unreachable route round it until then. Cold ones do not, so
     * nodes that start together use the grid as it is drawn.
     */
    default void relayWhile(BooleanSupplier isWarm) {}

    /** While this node is too busy for as many packets as it could use, the time that it allows for each. Otherwise zero. */
    default long scarcePacketNanos() {
        return 0;
    }

    /** Sets the receiver of a service's one-way messages. Until then they are dropped. */
    void receive(Service service, Receiver receiver);

    /** Sends a message that has no reply. It may be lost, repeated or overtaken. */
    void send(int node, Service service, byte[] message);

    /** Whether the calling loop's latest attempt to connect to a node failed, as it does moments after a kill. */
    boolean isDown(int node);
}
