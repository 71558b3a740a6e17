package org.payledger.tools.simulation;

import static org.payledger.tools.chaos.history.Views.JSON;

import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.payledger.tools.chaos.history.Reply;

/** Reaches the nodes of a run through their {@link NodeApi}s. */
final class HttpCallers {
    /** Earlier seeds have no HTTP, so that they stay what they were. */
    static final long FIRST_SEED = 150_000_000_000L;

    /** These may turn the API keys off, and a node then makes a new one with a secret that no seed repeats. */
    private static final Set<Fault> FORCING = EnumSet.of(Fault.NEEDLESS_FORCE_REQUEST, Fault.FORCED_QUORUM,
            Fault.FORCED_QUORUM_WITH_LOSS);
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final Cluster cluster;
    private final RandomGenerator random;
    private final Map<NodeProcess, NodeApi> apis = new HashMap<>();

    HttpCallers(Cluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
    }

    static boolean areIn(long seed, Plan plan) {
        return seed >= FIRST_SEED && plan.faults().stream().noneMatch(FORCING::contains);
    }

    NodeApi of(NodeProcess node) {
        return apis.computeIfAbsent(node, _ -> new NodeApi(node, 1 << random.nextInt(12, 22)));
    }

    /** Fails the run if a node answers 500, or fails to answer. */
    CompletableFuture<Reply> call(NodeProcess node, String method, String path, String apiKey, Object body) {
        return of(node).call(method, path, apiKey, body.equals(Map.of()) ? "" : JSON.writeValueAsString(body))
                .whenComplete((reply, failure) -> {
                    if (failure != null || reply.status() == 500)
                        cluster.diary.fail("Every request is answered or refused", path + " " + reply, failure);
                    else
                        cluster.scheduler.record(reply.status());
                });
    }

    /** An admin's request, which goes to one node after another until it has succeeded. */
    CompletableFuture<Reply> command(String method, String path, Object body) {
        return insist(node -> call(node, method, path, NodeApi.ROOT_KEY, body).thenApply(reply -> {
            cluster.diary.require(reply.succeeded() || reply.status() == 429 || reply.status() == 503
                    || reply.status() == 0, "An admin's command is carried out", () -> path + " " + reply);
            if (!reply.succeeded()) throw new IllegalStateException(reply.toString());
            return reply;
        }));
    }

    /** Makes an attempt through any node, again until one succeeds. */
    <T> CompletableFuture<T> insist(Function<NodeProcess, CompletableFuture<T>> attempt) {
        var result = new CompletableFuture<T>();
        var over = new CompletableFuture<Boolean>();
        List<NodeProcess> nodes = cluster.running();
        if (!nodes.isEmpty()) {
            attempt.apply(nodes.get(random.nextInt(nodes.size()))).thenAccept(result::complete)
                    .whenComplete((_, _) -> over.complete(true));
        }
        cluster.scheduler.after(PATIENCE, () -> over.complete(true));
        over.thenRun(() -> cluster.scheduler.after(Duration.ofMillis(random.nextInt(300)), () -> {
            if (!result.isDone()) insist(attempt).thenAccept(result::complete);
        }));
        return result.thenApplyAsync(value -> value, task -> cluster.scheduler.after(0, task));
    }
}
