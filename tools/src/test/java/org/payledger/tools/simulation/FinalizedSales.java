package org.payledger.tools.simulation;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Views;

/** Finalizes an upgrade over HTTP, and sells as soon as that has been answered. Later terms must withhold all of those sales. */
final class FinalizedSales {
    private static final String MERCHANT = "upgraded";
    private static final List<String> CUSTOMERS = IntStream.range(0, 12).mapToObj(number -> "upgraded-" + number)
            .toList();

    private final Cluster cluster;
    private final Callers callers;
    private final HttpCallers http;
    private boolean hasSold;

    FinalizedSales(Cluster cluster, Callers callers, HttpCallers http) {
        this.cluster = cluster;
        this.callers = callers;
        this.http = http;
    }

    void openAccounts() {
        callers.send(new OpenAccount(MERCHANT, "merchant", "EUR", 0, 0));
        CUSTOMERS.forEach(id -> callers.send(new OpenAccount(id, "customer", "EUR", 10_000, 0)));
        callers.awaitAnswers();
    }

    CompletableFuture<ClusterMap> finalizeThrough(NodeProcess node) {
        return http.call(node, "POST", "/v1/cluster/finalize", NodeApi.ROOT_KEY,
                Map.of("version", ClusterVersions.THIS_RELEASE.newest())).thenApply(reply -> {
                    if (!reply.succeeded()) throw new IllegalStateException(reply.toString());
                    if (!hasSold) sell();
                    return node.map();
                });
    }

    private void sell() {
        hasSold = true;
        var terms = new Views.PayoutTerms(PayoutTerms.MOST_DAYS, 0, 0);
        CompletableFuture
                .allOf(CUSTOMERS.stream()
                        .map(id -> callers.ask(new Operation.Pay("sale to " + id, id, MERCHANT, 100, 0, "EUR", null)))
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
