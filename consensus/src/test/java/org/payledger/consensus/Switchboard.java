package org.payledger.consensus;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.payledger.net.CallFailed;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;

/** A network within one process, which loses the messages that a test chooses. */
final class Switchboard implements AutoCloseable {
    /** A message. A reply carries the service, lane and payload of its request. */
    record Letter(int from, int to, Service service, Lane lane, byte[] request, boolean isReply) {}

    /** Says which messages are lost. */
    @FunctionalInterface
    interface Loss {
        boolean loses(Letter letter);
    }

    private record Held(Letter letter, Runnable arrival) {}

    private final Map<Integer, Port> ports = new ConcurrentHashMap<>();
    private final ExecutorService wire = Executors.newSingleThreadExecutor();
    private final Queue<Held> held = new ConcurrentLinkedQueue<>();
    private volatile Loss loss = _ -> false;
    private volatile Predicate<Letter> holding = _ -> false;

    void lose(Loss chosen) {
        loss = chosen;
    }

    /** Keeps the chosen messages back until they are {@linkplain #release released}. */
    void hold(Predicate<Letter> chosen) {
        holding = chosen;
    }

    boolean holds(Predicate<Letter> chosen) {
        return held.stream().anyMatch(one -> chosen.test(one.letter()));
    }

    void release(Predicate<Letter> chosen) {
        for (Held one : List.copyOf(held)) {
            if (chosen.test(one.letter()) && held.remove(one)) wire.execute(one.arrival());
        }
    }

    void isolate(int node) {
        lose(letter -> letter.from() == node || letter.to() == node);
    }

    void heal() {
        lose(_ -> false);
    }

    Network plug(int node) {
        Port port = new Port(node);
        ports.put(node, port);
        return port;
    }

    /** From now on nothing reaches the node's present network or leaves it, as after a crash. */
    void unplug(int node) {
        ports.remove(node);
    }

    @Override
    public void close() {
        wire.shutdownNow();
    }

    private void carry(Letter letter, Port sender, Runnable arrival) {
        try {
            if (!sender.equals(ports.get(sender.node)) || loss.loses(letter)) return;
            if (holding.test(letter)) held.add(new Held(letter, arrival));
            else
                wire.execute(arrival);
        } catch (RejectedExecutionException _) {
            // The test is over.
        }
    }

    private final class Port implements Network {
        private final int node;
        private final Map<Service, Handler> handlers = new ConcurrentHashMap<>();

        Port(int node) {
            this.node = node;
        }

        @Override
        public int self() {
            return node;
        }

        @Override
        public void serve(Service service, Handler handler) {
            handlers.put(service, handler);
        }

        @Override
        public CompletableFuture<byte[]> call(int to, Service service, Lane lane, byte[] request, long timeoutMillis) {
            var answer = new CompletableFuture<byte[]>();
            Port peer = ports.get(to);
            Handler handler = peer == null ? null : peer.handlers.get(service);
            if (peer == null || handler == null) {
                return CompletableFuture.failedFuture(new CallFailed(CallFailed.Reason.UNREACHABLE, "no such node"));
            }
            Letter back = new Letter(to, node, service, lane, request, true);
            Responder responder = new Responder() {
                @Override
                public void reply(byte[] reply) {
                    carry(back, peer, () -> answer.complete(reply));
                }

                @Override
                public void refuse(String why) {
                    carry(back, peer,
                            () -> answer.completeExceptionally(new CallFailed(CallFailed.Reason.REFUSED, why)));
                }
            };
            carry(new Letter(node, to, service, lane, request, false), this, () -> {
                try {
                    handler.handle(node, request, responder);
                } catch (RuntimeException e) {
                    responder.refuse(e.toString());
                }
            });
            return answer.orTimeout(timeoutMillis, TimeUnit.MILLISECONDS);
        }
    }
}
