package org.payledger.server.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Tag;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.net.CallFailed;
import org.payledger.net.CallFailed.Reason;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.runtime.Loop;

/**
 * Sends one loop's wide reads to their sweepers. One that fails or falls silent is passed over for its deputy. If none
 * is left the read fails. Sweeping here would be no better, since in a slow cluster every node would, and make it far
 * slower.
 */
final class SweeperClient {
    /** Asks whether a sweeper is alive. */
    private static final byte[] PROBE = {};
    /** The sweeper gives up first, and says why. */
    private static final long TIMEOUT_MILLIS = Replicas.DEADLINE_MILLIS + 500;
    /** Silence is counted in ticks, so that a pause of this node is not held against another. */
    private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
    private static final int TICKS_TO_PROBE = 3;
    private static final int TICKS_TO_SHUN = 10;
    private static final int TICKS_TO_RETRY = 20;
    /** A shunned node that no read has wanted for this long may no longer be a sweeper. */
    private static final int TICKS_TO_FORGET = 200;
    private static final Codec<Answer> ANSWERS = Codec.of(Answer.class);

    private sealed interface Answer {
        @Tag(1)
        record Done(byte[] reply) implements Answer {}

        @Tag(2)
        record Failed(String why, boolean overloaded) implements Answer {}
    }

    private final Network network;
    private final Loop loop;
    private final Map<Integer, Sweeper> sweepers = new HashMap<>();
    private boolean ticking;

    SweeperClient(Network network, Loop loop) {
        this.network = network;
        this.loop = loop;
    }

    /** Starts to sweep for other nodes. */
    static void serve(Network network, Function<byte[], CompletableFuture<byte[]>> sweep) {
        network.serve(Service.SWEEP, (_, request, responder) -> {
            if (request.length == 0) {
                responder.reply(PROBE);
                return;
            }
            sweep.apply(request).handle((reply, failure) -> failure == null
                    ? new Answer.Done(reply)
                    : new Answer.Failed(String.valueOf(failure.getMessage()),
                            failure instanceof Unavailable unavailable && unavailable.overloaded()))
                    .thenAccept(answer -> responder.reply(ANSWERS.encode(answer)));
        });
    }

    /** Asks the first of some sweepers that answers. Fails only with {@link Unavailable}, and never inline. */
    CompletableFuture<byte[]> call(List<Integer> choices, byte[] request) {
        var read = new Read(choices, request);
        read.next();
        return read.reply;
    }

    private void tick() {
        ticking = false;
        List.copyOf(sweepers.values()).forEach(Sweeper::tick);
    }

    private void keepTicking() {
        if (!ticking) loop.scheduleRound(TICK_NANOS, this::tick);
        ticking = true;
    }

    /** A lost zone may silence a third. More mean that this node or the cluster is slow, which copies would worsen. */
    private boolean fewAreShunned() {
        return sweepers.values().stream().filter(sweeper -> sweeper.shunned).count() < 0.4 * sweepers.size();
    }

    private final class Read {
        final CompletableFuture<byte[]> reply = new CompletableFuture<>();
        private final List<Integer> choices;
        private final byte[] request;
        private int tried;

        Read(List<Integer> choices, byte[] request) {
            this.choices = choices;
            this.request = request;
        }

        void next() {
            keepTicking();
            while (tried < choices.size()) {
                Sweeper sweeper = sweepers.computeIfAbsent(choices.get(tried++), Sweeper::new);
                if (!sweeper.shunned) {
                    sweeper.send(this);
                    return;
                }
                sweeper.unusedTicks = 0;
            }
            loop.execute(() -> fail(false));
        }

        void answer(Answer answer) {
            switch (answer) {
                case Answer.Done(byte[] bytes) -> reply.complete(bytes);
                case Answer.Failed(String why, boolean full) -> reply.completeExceptionally(new Unavailable(why, full));
            }
        }

        void fail(boolean overloaded) {
            answer(new Answer.Failed("the nodes that read this account do not answer", overloaded));
        }
    }

    /** A slow shard silences a sweeper too, so it is probed before it is shunned. Any answer ends that. */
    private final class Sweeper {
        private final int node;
        private final Set<Read> waiting = new LinkedHashSet<>();
        private int silentTicks;
        private boolean shunned;
        private int unusedTicks;

        Sweeper(int node) {
            this.node = node;
        }

        void send(Read read) {
            if (waiting.isEmpty()) silentTicks = 0;
            waiting.add(read);
            call(read.request).whenComplete((reply, failure) -> {
                if (failure == null) heard();
                if (!waiting.remove(read)) return;
                if (failure == null) {
                    read.answer(ANSWERS.decode(reply));
                } else if (CallFailed.is(failure, Reason.UNREACHABLE) || CallFailed.is(failure, Reason.REFUSED)) {
                    read.next();
                    shun();
                } else {
                    read.fail(CallFailed.is(failure, Reason.QUEUE_FULL));
                }
            });
        }

        void tick() {
            if (shunned && ++unusedTicks > TICKS_TO_FORGET) {
                sweepers.remove(node);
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
            call(PROBE).thenRun(this::heard);
        }

        private CompletableFuture<byte[]> call(byte[] request) {
            return network.call(node, Service.SWEEP, Lane.ROUTED, request, TIMEOUT_MILLIS);
        }

        private void heard() {
            silentTicks = 0;
            shunned = false;
        }

        private void shun() {
            silentTicks = 0;
            shunned = true;
            unusedTicks = 0;
            List<Read> stranded = List.copyOf(waiting);
            waiting.clear();
            stranded.forEach(Read::next);
        }
    }
}
