package org.payledger.server.routing;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Tag;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.net.CallFailed;
import org.payledger.net.CallFailed.Reason;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;

/**
 * Both ends of a service that any of a few nodes can give: relaying or sweeping. A node that fails or falls silent is
 * passed over for the next. If none is left the request fails. Doing the job oneself would be no better, since in a slow
 * cluster every node would, and make it far slower. Any thread may call; all state belongs to one.
 */
final class Delegates {
    /** Asks whether a node is alive. */
    private static final byte[] PROBE = {};
    /** The delegate gives up first, and says why. */
    private static final long TIMEOUT_MILLIS = Courier.DEADLINE_MILLIS + 500;
    private static final long TICK_MILLIS = 50;
    /** Silence is counted in ticks, so that a pause of this node is not held against another. */
    private static final int TICKS_TO_PROBE = 3;
    private static final int TICKS_TO_SHUN = 8;
    private static final int TICKS_TO_RETRY = 20;
    /** A shunned node that no request has wanted for this long may no longer have the job. */
    private static final int TICKS_TO_FORGET = 200;
    private static final Codec<Answer> ANSWERS = Codec.of(Answer.class);

    private sealed interface Answer {
        @Tag(1)
        record Done(byte[] reply) implements Answer {}

        @Tag(2)
        record Failed(String why, boolean overloaded) implements Answer {}
    }

    private final Network network;
    private final Service service;
    private final Loop thread;
    private final Map<Integer, Delegate> delegates = new HashMap<>();
    private boolean ticking;

    Delegates(Network network, Service service, Loop thread) {
        this.network = network;
        this.service = service;
        this.thread = thread;
    }

    /** Starts to do the job for other nodes. It is begun on this object's thread. */
    void serve(Function<byte[], CompletableFuture<byte[]>> job) {
        network.serve(service, (_, request, responder) -> {
            if (request.length == 0) {
                responder.reply(PROBE);
                return;
            }
            CompletableFuture.completedFuture(request).thenComposeAsync(job, thread)
                    .handle((reply, failure) -> failure == null
                            ? new Answer.Done(reply)
                            : new Answer.Failed(String.valueOf(failure.getMessage()),
                                    failure instanceof Unavailable unavailable && unavailable.overloaded()))
                    .thenAccept(answer -> responder.reply(ANSWERS.encode(answer)));
        });
    }

    /**
     * Fails only with {@link Unavailable}.
     *
     * @param request makes the request, which is never empty, given how many copies of it have been sent
     */
    CompletableFuture<byte[]> call(List<Integer> choices, IntFunction<byte[]> request) {
        return CompletableFuture.completedFuture(new Errand(choices, request)).thenComposeAsync(errand -> {
            errand.next();
            return errand.reply;
        }, thread);
    }

    private void tick() {
        ticking = false;
        List.copyOf(delegates.values()).forEach(Delegate::tick);
    }

    private void keepTicking() {
        if (!ticking) thread.after(TICK_MILLIS, this::tick);
        ticking = true;
    }

    /** A lost zone may silence a third. More mean that this node or the cluster is slow, which copies would worsen. */
    private boolean fewAreShunned() {
        return delegates.values().stream().filter(delegate -> delegate.shunned).count() < 0.4 * delegates.size();
    }

    private final class Errand {
        final CompletableFuture<byte[]> reply = new CompletableFuture<>();
        private final List<Integer> choices;
        private final IntFunction<byte[]> request;
        private int tried;
        private int copies;

        Errand(List<Integer> choices, IntFunction<byte[]> request) {
            this.choices = choices;
            this.request = request;
        }

        void next() {
            keepTicking();
            while (tried < choices.size()) {
                Delegate delegate = delegates.computeIfAbsent(choices.get(tried++), Delegate::new);
                if (!delegate.shunned) {
                    delegate.send(this, request.apply(copies++));
                    return;
                }
                delegate.unusedTicks = 0;
            }
            fail(false);
        }

        void answer(Answer answer) {
            switch (answer) {
                case Answer.Done(byte[] bytes) -> reply.complete(bytes);
                case Answer.Failed(String why, boolean full) -> reply.completeExceptionally(new Unavailable(why, full));
            }
        }

        void fail(boolean overloaded) {
            answer(new Answer.Failed("the nodes on the way to a shard do not answer", overloaded));
        }
    }

    /** A slow leader silences a delegate too, so it is probed before it is shunned. Any answer ends that. */
    private final class Delegate {
        private final int node;
        private final Set<Errand> waiting = new LinkedHashSet<>();
        private int silentTicks;
        private boolean shunned;
        private int unusedTicks;

        Delegate(int node) {
            this.node = node;
        }

        void send(Errand errand, byte[] request) {
            if (waiting.isEmpty()) silentTicks = 0;
            waiting.add(errand);
            call(request).whenCompleteAsync((reply, failure) -> {
                if (failure == null) heard();
                if (!waiting.remove(errand)) return;
                if (failure == null) {
                    errand.answer(ANSWERS.decode(reply));
                } else if (CallFailed.is(failure, Reason.UNREACHABLE) || CallFailed.is(failure, Reason.REFUSED)) {
                    errand.next();
                    shun();
                } else {
                    errand.fail(CallFailed.is(failure, Reason.QUEUE_FULL));
                }
            }, thread);
        }

        void tick() {
            if (shunned && ++unusedTicks > TICKS_TO_FORGET) {
                delegates.remove(node);
            } else if (shunned && ++silentTicks >= TICKS_TO_RETRY) {
                silentTicks = 0;
                probe();
            } else if (!waiting.isEmpty() && ++silentTicks == TICKS_TO_PROBE) {
                probe();
            } else if (!waiting.isEmpty() && silentTicks >= TICKS_TO_SHUN && fewAreShunned()) {
                shun();
            }
            if (shunned || !waiting.isEmpty()) keepTicking();
        }

        private void probe() {
            call(PROBE).thenRunAsync(this::heard, thread);
        }

        private CompletableFuture<byte[]> call(byte[] request) {
            return network.call(node, service, Lane.PACED_FRAMES, request, TIMEOUT_MILLIS);
        }

        private void heard() {
            silentTicks = 0;
            shunned = false;
        }

        private void shun() {
            silentTicks = 0;
            shunned = true;
            unusedTicks = 0;
            List<Errand> stranded = List.copyOf(waiting);
            waiting.clear();
            stranded.forEach(Errand::next);
        }
    }
}
