package org.payledger.tools.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.payledger.client.Json;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.Account;
import org.payledger.client.model.FirstAnswer;
import org.payledger.client.model.TrialBalance;
import org.payledger.tools.cluster.TestCluster;
import tools.jackson.databind.node.ObjectNode;

/** Compares a running cluster with the old ledger that it has taken over from. */
record Comparison(OldBooks books, Map<String, String> newIds, TestCluster cluster, LedgerClient ledger) {
    Comparison(OldBooks books, Map<String, String> newIds, TestCluster cluster) {
        this(books, newIds, cluster, cluster.client().build());
    }

    /** For a ledger in which nothing has moved since the cut-over. */
    void assertBalances() {
        for (String id : books.entries.keySet()) {
            Account account = ledger.account(id).orElseThrow();
            assertThat(account.balance().subtract(account.owed())).as(id).isEqualTo(books.balanceAt(id, books.now()));
        }
    }

    /** Differences are separate entries, so each moment's are summed. */
    void assertHistory() {
        Instant end = books.now().plusNanos(1000);
        books.entries.forEach((id, entries) -> {
            Map<Instant, Long> left = entries.stream()
                    .collect(Collectors.toMap(OldBooks.Posted::time, OldBooks.Posted::amount, Long::sum, TreeMap::new));
            ledger.statement(id, null, end).entries()
                    .forEach(line -> left.merge(line.time(), -line.amount(), Long::sum));
            left.values().removeIf(amount -> amount == 0);
            left.remove(end);
            assertThat(left).as("what the statement of " + id + " lacks").isEmpty();
            Instant past = entries.get(entries.size() / 2).time();
            assertThat(ledger.account(id, past).orElseThrow().balance()).as(id + " at " + past)
                    .isEqualTo(books.balanceAt(id, past));
        });
        // No record has either time, so it does not matter which ends a period includes.
        Instant from = books.sales.get(books.sales.size() / 4).time.plusNanos(1000);
        Instant to = books.sales.get(books.sales.size() / 2).time.plusNanos(1000);
        List<TrialBalance.Row> rows = ledger.trialBalance(from, to).data();
        assertThat(rows).extracting(TrialBalance.Row::kind).contains("customer", "merchant", "fees", "funding",
                "processor");
        for (TrialBalance.Row row : rows)
            assertThat(List.of(row.opening(), row.closing())).as(row.kind()).containsExactly(sumOf(row.kind(), from),
                    sumOf(row.kind(), to));
    }

    /** Sends each recent request again, and then another one under its key. */
    void assertOldKeysPayNothing() throws IOException, InterruptedException {
        List<OldBooks.Request> recent = books.requests.stream()
                .filter(each -> each.time().isAfter(books.now().minus(Duration.ofDays(32)))).toList();
        assertThat(recent).extracting(OldBooks.Request::kind).contains("payment", "transfer", "refund", "transaction",
                "reversal", "update", "answered");
        try (var http = HttpClient.newHttpClient()) {
            for (OldBooks.Request old : recent) {
                assertThat(post(http, "/v1/transfers", old.key(),
                        "{\"from\":\"funding:USD\",\"to\":\"fees:USD\",\"amount\":1,\"currency\":\"USD\"}")
                        .body()).as("%s", old).contains("idempotency_key_reused");
                if (old.kind().equals("answered")) {
                    assertThat(ledger.firstAnswer(old.key()).map(FirstAnswer::status).orElse(0))
                            .isEqualTo(old.body().contains("code") ? 402 : 0);
                    continue;
                }
                var body = (ObjectNode) Json.MAPPER.readTree(old.body().replace('\'', '"'));
                for (String field : List.of("payment", "transaction")) {
                    if (body.has(field)) body.put(field, newIds.get(body.get(field).asString()));
                }
                String path = old.kind().equals("update")
                        ? "/v1/accounts/" + body.remove("account").asString() + "/updates"
                        : "/v1/" + old.kind() + "s";
                HttpResponse<String> again = post(http, path, old.key(), body.toString());
                assertThat(again.headers().firstValue("Idempotent-Replayed")).as("%s: %s", old, again.body())
                        .contains("true");
                assertThat(again.statusCode()).isBetween(200, 201);
                if (!List.of("update", "refund").contains(old.kind()))
                    assertThat(again.body()).contains(newIds.get(old.id()));
            }
        }
    }

    private BigInteger sumOf(String kind, Instant time) {
        return BigInteger.valueOf(books.entries.keySet().stream().filter(id -> id.startsWith(kind))
                .mapToLong(id -> books.balanceAt(id, time)).sum());
    }

    /** Retries as a client must. The test's own timeout ends that. */
    private HttpResponse<String> post(HttpClient http, String path, String key, String body)
            throws IOException, InterruptedException {
        for (;; Thread.sleep(100)) {
            HttpResponse<String> response = http.send(HttpRequest
                    .newBuilder(cluster.nodes().urls().getFirst().resolve(path))
                    .header("Authorization", "Bearer " + cluster.nodes().apiKey()).header("Idempotency-Key", key)
                    .header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofString(body)).build(),
                    HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() != 503 && response.statusCode() != 429) return response;
        }
    }
}
