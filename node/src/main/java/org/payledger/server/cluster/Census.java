package org.payledger.server.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.payledger.net.Network;

/** Collects every node's report. In a large cluster it asks through deputies, so that no node calls all the others. */
public final class Census {
    private static final int FAN_OUT = 32;
    private static final long TIMEOUT_MILLIS = 1_000;
    /** How many nodes of a group are tried as its deputy before the rest are asked directly. */
    private static final int DEPUTIES = 2;

    private final Network network;
    private final Supplier<NodeReport> own;

    public Census(Network network, Supplier<NodeReport> own) {
        this.network = network;
        this.own = own;
    }

    public NodeReport own() {
        return own.get();
    }

    /** The reports of the nodes that answer. Never fails. */
    public CompletableFuture<List<NodeReport>> survey(List<Integer> nodes) {
        if (nodes.equals(List.of(network.self()))) return CompletableFuture.completedFuture(List.of(own.get()));
        if (nodes.size() <= FAN_OUT) return merge(nodes.stream().map(node -> ask(List.of(node), 1)));
        int groupSize = (int) Math.ceil(Math.sqrt(nodes.size()));
        return merge(nodes.stream().gather(Gatherers.windowFixed(groupSize)).map(group -> ask(group, DEPUTIES)));
    }

    private CompletableFuture<List<NodeReport>> ask(List<Integer> group, int deputies) {
        if (group.isEmpty() || deputies == 0) return survey(group);
        long timeout = group.size() == 1 ? TIMEOUT_MILLIS : 2 * TIMEOUT_MILLIS;
        return new Question.Survey(group).ask(network, group.getFirst(), timeout, Question.Reports.class)
                .thenApply(Question.Reports::reports)
                .exceptionallyCompose(_ -> ask(group.subList(1, group.size()), deputies - 1));
    }

    private static CompletableFuture<List<NodeReport>> merge(Stream<CompletableFuture<List<NodeReport>>> parts) {
        var started = parts.toList();
        return CompletableFuture.allOf(started.toArray(CompletableFuture[]::new)).thenApply(_ -> {
            List<NodeReport> all = new ArrayList<>();
            started.forEach(part -> all.addAll(part.join()));
            return all;
        });
    }
}
