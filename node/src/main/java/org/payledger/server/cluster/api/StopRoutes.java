package org.payledger.server.cluster.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Register;
import org.payledger.server.cluster.Census;
import org.payledger.server.cluster.ClusterContext;
import org.payledger.server.http.Lane;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Query;
import org.payledger.server.http.Request;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/**
 * The endpoints that say whether some nodes can stop. A POST records each yes in a register on shard 0, by compare-and-set, so
 * that no two answers together take a shard's majority.
 *
 * @param statuses gives one whose survey begins after the call
 */
record StopRoutes(ClusterContext node, Census census, Supplier<CompletableFuture<ClusterStatus>> statuses) {
    private static final Codec<Stored> CODEC = Codec.of(Stored.class);

    private record Stored(List<StopReservation> reservations) {}

    private record Wave(List<Integer> nodes, String zone) {}

    void addTo(Routes routes) {
        routes.get(StopCheck.PATH, Permission.READ, _ -> Lane.OPERATIONS,
                request -> judge(waveOf(request), List.of()).thenApply(check -> Response.of(200, check)));
        routes.postBare(StopCheck.PATH, Permission.ADMIN, Logged.NO, request -> {
            Wave wave = waveOf(request);
            // A refusal that the status alone explains does not need shard 0.
            return judge(wave, List.of()).thenCompose(check -> check.safe() ? reserve(wave) : completedFuture(check))
                    .thenApply(check -> Response.of(200, check));
        }, "nodes", "zone");
    }

    private static Wave waveOf(Request request) {
        Query query = request.query("nodes", "zone");
        String nodes = query.get("nodes");
        return new Wave(nodes == null
                ? List.of()
                : Stream.of(nodes.split(",", -1)).map(id -> Query.integer("nodes", id, 0, Integer.MAX_VALUE)).toList(),
                Objects.requireNonNullElse(query.get("zone"), ""));
    }

    private CompletableFuture<StopCheck> judge(Wave wave, List<StopReservation> held) {
        return statuses.get().thenApply(status -> {
            try {
                return StopCheck.of(status.nodes(), status.shards(), wave.nodes, wave.zone, nodesOf(held));
            } catch (IllegalArgumentException e) {
                throw Problem.invalid(String.valueOf(e.getMessage()));
            }
        });
    }

    /** The status is taken after a node is seen to have restarted, and so cannot show that node as it was before. */
    private CompletableFuture<StopCheck> reserve(Wave wave) {
        return node.register().gateway.call(ledger -> ledger.register(registerName()))
                .thenCompose(read -> heldIn(read).thenCompose(held -> judge(wave, held).thenCompose(check -> {
                    if (!check.safe()) return completedFuture(check);
                    return store(read, held, check.nodes())
                            .thenCompose(isStored -> isStored ? completedFuture(check) : reserve(wave));
                })));
    }

    private CompletableFuture<List<StopReservation>> heldIn(Register read) {
        List<StopReservation> all = read.version() == 0 ? List.of() : CODEC.decode(read.value()).reservations;
        return census.survey(nodesOf(all))
                .thenApply(
                        reports -> all.stream()
                                .filter(each -> each.holds(reports, node.gossip()::hasPassed)).toList());
    }

    private CompletableFuture<Boolean> store(Register read, List<StopReservation> held, List<Integer> stopping) {
        return census.survey(stopping).thenCompose(reports -> {
            long nowMicros = node.gossip().requireMicros();
            byte[] next = CODEC
                    .encode(new Stored(Stream.concat(held.stream().filter(each -> !stopping.contains(each.node())),
                            stopping.stream().map(id -> StopReservation.of(id, reports, nowMicros))).toList()));
            return node.register().gateway.call(ledger -> ledger.compareAndSet(registerName(), read.version(), next));
        }).thenApply(Optional::isPresent);
    }

    private static List<Integer> nodesOf(List<StopReservation> reservations) {
        return reservations.stream().map(StopReservation::node).toList();
    }

    private String registerName() {
        return "stops/" + node.map().cluster();
    }
}
