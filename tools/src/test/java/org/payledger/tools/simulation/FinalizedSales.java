package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Views;

/** Finalizes an upgrade over HTTP, and sells as soon as that has been answered. Later terms must withhold all of those sales. */
final class FinalizedSales {
    private static final int NEWEST = ClusterVersions.THIS_RELEASE.newest();
    private static final String MERCHANT = "upgraded";
    private static final List<String> CUSTOMERS = IntStream.range(0, 12).mapToObj(number -> "upgraded-" + number)
            .toList();

    private final Cluster cluster;
    private final Callers callers;
    private final HttpCallers http;
    private final RandomGenerator random;
    private boolean hasStarved;
    private boolean hasSold;

    FinalizedSales(Cluster cluster, Callers callers, HttpCallers http, RandomGenerator random) {
        this.cluster = cluster;
        this.callers = callers;
        this.http = http;
        this.random = random;
    }

    void openAccounts() {
        callers.send(new OpenAccount(MERCHANT, "merchant", "EUR", 0, 0));
        CUSTOMERS.forEach(id -> callers.send(new OpenAccount(id, "customer", "EUR", 10_000, 0)));
        callers.awaitAnswers();
    }

    CompletableFuture<ClusterMap> finalizeThrough(NodeProcess node) {
        node.node().cluster().maps().onChange(() -> starveOthersOnceRaised(node));
        return http.call(node, "POST", "/v1/cluster/finalize", NodeApi.ROOT_KEY,
                Map.of("version", NEWEST)).thenApply(reply -> {
                    if (!reply.succeeded()) throw new IllegalStateException(reply.toString());
                    if (!hasSold) sell();
                    return node.map();
                });
    }

    /** Some nodes thus hear of the version late. In a small cluster all would otherwise know it before a sale can reach them. */
    private void starveOthersOnceRaised(NodeProcess first) {
        if (hasStarved || first.map().clusterVersion() < NEWEST) return;
        hasStarved = true;
        for (NodeProcess node : cluster.running()) {
            if (node.id != first.id && !node.process.isPaused() && random.nextBoolean())
                node.process.starve(Duration.ofMillis(random.nextInt(1, 150)));
        }
    }

    private void sell() {
        hasSold = true;
        var terms = new Views.PayoutTerms(PayoutTerms.MOST_DAYS, 0, 0);
        CompletableFuture
                .allOf(CUSTOMERS.stream()
                        .map(id -> callers
                                .ask(new Operation.Pay("{" + id + "}sale", id, MERCHANT, 100, 0, "EUR", null)))
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> callers.ask(new Operation.SetTerms("terms of " + MERCHANT, MERCHANT, terms)))
                .thenCompose(_ -> callers.ask(new Operation.ReadPayable(MERCHANT))).thenAccept(reply -> {
                    cluster.diary.reached.add(Rare.SALES_AFTER_FINALIZING);
                    cluster.diary.require(
                            reply.succeeded() && reply.as(Views.Payable.class).delayed() == 100L * CUSTOMERS.size(),
                            "Terms cover every sale from the answer to finalize on", reply::toString);
                });
    }
}
