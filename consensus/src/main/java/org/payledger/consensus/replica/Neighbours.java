package org.payledger.consensus.replica;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.checkpoint.Download;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.engine.Envelope;
import org.payledger.consensus.log.Configuration;
import org.payledger.consensus.log.Log;
import org.payledger.consensus.log.Member;
import org.payledger.ledger.codec.Codec;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;

/** Makes {@link Request}s of the other nodes that may hold a group. */
final class Neighbours {
    static final Codec<Request> REQUESTS = Codec.of(Request.class);
    static final Codec<Standing> STANDINGS = Codec.of(Standing.class);
    static final Codec<Verdict> VERDICTS = Codec.of(Verdict.class);
    static final Codec<Manifest> MANIFESTS = Codec.of(Manifest.class);
    private static final long ASK_MILLIS = 500;
    private static final long BULK_MILLIS = 10_000;

    private final int group;
    private final Network network;
    private final Supplier<? extends Collection<Integer>> hint;
    private final Set<Integer> learned = ConcurrentHashMap.newKeySet();

    Neighbours(int group, Network network, Supplier<? extends Collection<Integer>> hint) {
        this.group = group;
        this.network = network;
        this.hint = hint;
    }

    boolean isHinted(int node) {
        return hint.get().contains(node);
    }

    /** Adds a configuration's nodes to those that are asked. */
    void learn(Configuration configuration) {
        learned.addAll(configuration.nodes());
    }

    /** Forgets the nodes that a configuration, known to be current, does not have. */
    void settle(Configuration configuration) {
        learn(configuration);
        learned.retainAll(configuration.nodes());
    }

    Set<Integer> nodes() {
        Set<Integer> nodes = new TreeSet<>(hint.get());
        nodes.addAll(learned);
        nodes.remove(network.self());
        return nodes;
    }

    /** The standing of each node that answers. */
    CompletableFuture<Map<Integer, Standing>> compare(Log log) {
        return askAll(new Request.Compare(log.self(), log.serial()), STANDINGS);
    }

    /** Asks whoever leads to make this node a member, and says whether the replica should be rebuilt for that. */
    CompletableFuture<Boolean> join(@Nullable Member member, boolean fresh) {
        return askAll(new Request.Join(member, fresh), VERDICTS)
                .thenApply(verdicts -> verdicts.containsValue(Verdict.REBUILD));
    }

    Download.Source checkpointAt(int node, long index) {
        return new Download.Source() {
            @Override
            public CompletableFuture<Manifest> manifest() {
                return ask(node, Lane.BULK, new Request.Describe(index), BULK_MILLIS).thenApply(MANIFESTS::decode);
            }

            @Override
            public CompletableFuture<byte[]> read(int file, long offset, int length) {
                return ask(node, Lane.BULK, new Request.Read(index, file, offset, length), BULK_MILLIS);
            }

            @Override
            public void suspect(int file) {
                ask(node, Lane.BULK, new Request.Suspect(index, file), BULK_MILLIS).exceptionally(_ -> new byte[0])
                        .join();
            }
        };
    }

    private <T> CompletableFuture<Map<Integer, T>> askAll(Request request, Codec<T> codec) {
        Map<Integer, T> answers = new ConcurrentHashMap<>();
        var calls = nodes().stream().map(node -> ask(node, Lane.CONTROL, request, ASK_MILLIS)
                .thenAccept(reply -> answers.put(node, codec.decode(reply))));
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> new TreeMap<>(answers));
    }

    private CompletableFuture<byte[]> ask(int node, Lane lane, Request request, long timeoutMillis) {
        byte[] body = REQUESTS.encode(request);
        return network.call(node, Service.RECOVERY, lane, Envelope.allocate(group, body.length).put(body).array(),
                timeoutMillis);
    }
}
