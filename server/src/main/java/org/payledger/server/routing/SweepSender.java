package org.payledger.server.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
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
 * Sends one read to the node whose turn it is to sweep. If that fails or is late, the next is asked as well, and the first
 * answer counts. No node is remembered as down, since its turn soon ends.
 */
final class SweepSender {
    /** The node that sweeps gives up first, and says why. */
    private static final long TIMEOUT_MILLIS = Replicas.DEADLINE_MILLIS + 500;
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
    private final List<Integer> nodes;
    private final byte[] request;
    private final CompletableFuture<byte[]> reply = new CompletableFuture<>();
    private Loop.Timer late = () -> {};
    private int asked;
    private int failed;

    private SweepSender(Network network, Loop loop, List<Integer> nodes, byte[] request) {
        this.network = network;
        this.loop = loop;
        this.nodes = nodes;
        this.request = request;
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
    static CompletableFuture<byte[]> send(Network network, Loop loop, List<Integer> nodes, byte[] request) {
        var sender = new SweepSender(network, loop, nodes, request);
        sender.askNext();
        return sender.reply;
    }

    private void askNext() {
        if (reply.isDone() || asked == nodes.size()) return;
        late.cancel();
        late = loop.schedule(LATE_NANOS, this::askNext);
        network.call(nodes.get(asked++), Service.SWEEP, Lane.ROUTED, request, TIMEOUT_MILLIS)
                .whenComplete((answer, failure) -> {
                    if (failure == null) {
                        finish(ANSWERS.decode(answer));
                    } else if (++failed == nodes.size()) {
                        finish(new Answer.Failed("the nodes that read this account do not answer",
                                CallFailed.is(failure, CallFailed.Reason.QUEUE_FULL)));
                    } else {
                        askNext();
                    }
                });
    }

    private void finish(Answer answer) {
        late.cancel();
        switch (answer) {
            case Answer.Done(byte[] bytes) -> reply.complete(bytes);
            case Answer.Failed(String why, boolean full) -> reply.completeExceptionally(new Unavailable(why, full));
        }
    }
}
