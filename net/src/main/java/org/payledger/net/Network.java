package org.payledger.net;

import java.util.concurrent.CompletableFuture;

/**
 * One node's view of its peers, which it knows by number. Any thread may call it. Handlers run and futures complete on
 * the network's own threads, so neither may block. Arrays belong to the receiver once handed over.
 *
 * <p>
 * Requests that one thread sends to one node on one lane arrive in order, at most once each. Requests that are waiting
 * together leave in one write, whichever service they are for.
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
     * Sends a request, connecting first if need be, and never blocks or throws. The future fails with
     * {@link CallFailed} at the timeout, or as soon as the connection fails. A call to {@link #self} uses no socket.
     */
    CompletableFuture<byte[]> call(int node, Service service, Lane lane, byte[] request, long timeoutMillis);

    /** Sets the receiver of a service's one-way messages. Until then they are dropped. */
    default void receive(Service service, Receiver receiver) {
        serve(service, (fromNode, message, responder) -> {
            responder.reply(new byte[0]);
            receiver.receive(fromNode, message);
        });
    }

    /** Sends a message that has no reply. It may be lost, repeated or overtaken. */
    default void send(int node, Service service, byte[] message) {
        call(node, service, Lane.DATA, message, 1_000);
    }

    /** Whether a node's connection was refused or reset and has not come back, as when its process has died. */
    default boolean isDown(int node) {
        return false;
    }
}
