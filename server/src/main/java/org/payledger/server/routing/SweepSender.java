package org.payledger.server.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.payledger.codec.Codec;
import org.payledger.codec.Tag;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.net.CallFailed;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.runtime.Loop;

/**
 * Sends one loop's reads to the node whose turn it is to sweep. If that cannot be reached, the next is asked. No node is
 * remembered as down, since its turn soon ends.
 *
 * <p>A read that is only late may be <b>hedged</b>: the next node is asked as well, and the first answer counts. That helps if a
 * node has stopped, but doubles the work if the shards are behind. So one read is hedged at a time, and more only for as long as
 * hedges are answered promptly.
 */
final class SweepSender {
    /** The node that sweeps gives up first, and says why. It may ask a shard again for two seconds. */
    private static final long TIMEOUT_MILLIS = Replicas.DEADLINE_MILLIS + 2_500;
    private static final long LATE_NANOS = MILLISECONDS.toNanos(300);
    private static final Codec<Answer> ANSWERS = Codec.of(Answer.class);

    private sealed interface Answer {
        @Tag(1)
        record Done(byte[] reply) implements Answer {}

        @Tag(2)
        record Failed(String why, boolean overloaded) implements Answer {}
    }

    private final Network network;
    private final Loop loop;
    /** The late reads that wait to be hedged, oldest first. */
    private final SequencedSet<Read> late = new LinkedHashSet<>();
    private int hedged;
    private int mostHedged = 1;

    SweepSender(Network network, Loop loop) {
        this.network = network;
        this.loop = loop;
    }

    /** Starts to sweep for other nodes. */
    static void serve(Network network, Function<byte[], CompletableFuture<byte[]>> sweep) {
        network.serve(Service.SWEEP, (_, request, responder) -> sweep.apply(request)
                .whenComplete((reply, failure) -> responder.reply(ANSWERS.encode(failure == null
                        ? new Answer.Done(reply)
                        : new Answer.Failed(String.valueOf(failure.getMessage()),
                                failure instanceof Unavailable unavailable && unavailable.overloaded())))));
    }

    /** Fails only with {@link Unavailable}, and never inline. */
    CompletableFuture<byte[]> send(List<Integer> nodes, byte[] request) {
        var read = new Read(nodes, request);
        read.askNext();
        return read.reply;
    }

    private void hedgeSome() {
        while (hedged < mostHedged && !late.isEmpty()) {
            Read read = late.getFirst();
            read.isHedged = true;
            hedged++;
            read.askNext();
        }
        if (hedged == 0) mostHedged = 1;
    }

    /** One read, over all the nodes that it asks. */
    private final class Read {
        private final List<Integer> nodes;
        private final byte[] request;
        private final CompletableFuture<byte[]> reply = new CompletableFuture<>();
        private Loop.Timer timer = () -> {};
        private int asked;
        private int failed;
        private boolean isHedged;

        Read(List<Integer> nodes, byte[] request) {
            this.nodes = nodes;
            this.request = request;
        }

        void askNext() {
            stopWaiting();
            if (asked == nodes.size()) return;
            int node = nodes.get(asked++);
            if (asked < nodes.size()) timer = loop.schedule(LATE_NANOS, this::turnLate);
            boolean isHedge = isHedged;
            long askedNanos = loop.nanoTime();
            network.call(node, Service.SWEEP, Lane.ROUTED, request, TIMEOUT_MILLIS).whenComplete((bytes, failure) -> {
                if (reply.isDone()) return;
                if (failure == null) {
                    Answer answer = ANSWERS.decode(bytes);
                    finish(answer,
                            isHedge && answer instanceof Answer.Done && loop.nanoTime() - askedNanos < LATE_NANOS);
                } else {
                    fail(failure);
                }
            });
        }

        private void turnLate() {
            if (isHedged) {
                askNext();
            } else {
                late.add(this);
                hedgeSome();
            }
        }

        /** A node that has had all its time may still be at work on the read, so no other takes its place. */
        private void fail(Throwable failure) {
            failed++;
            if (!CallFailed.is(failure, CallFailed.Reason.TIMED_OUT)) askNext();
            if (failed < asked) return;
            finish(new Answer.Failed("the nodes that read this account do not answer",
                    CallFailed.is(failure, CallFailed.Reason.QUEUE_FULL)), false);
        }

        private void finish(Answer answer, boolean hedgeHelped) {
            stopWaiting();
            if (isHedged) {
                hedged--;
                mostHedged = hedgeHelped ? mostHedged + 1 : 1;
                hedgeSome();
            }
            switch (answer) {
                case Answer.Done(byte[] bytes) -> reply.complete(bytes);
                case Answer.Failed(String why, boolean full) ->
                    reply.completeExceptionally(new Unavailable(why, full));
            }
        }

        private void stopWaiting() {
            timer.cancel();
            late.remove(this);
        }
    }
}
