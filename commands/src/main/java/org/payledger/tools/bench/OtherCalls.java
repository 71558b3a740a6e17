package org.payledger.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;
import org.payledger.client.Json;
import org.payledger.tools.load.Request;
import tools.jackson.databind.JsonNode;

/**
 * Times the rest of the API, one call at a time, on the ledger that the load has left. The merchant is the busiest one,
 * so its sub-accounts and its statement are the largest. This moves money that the books know nothing of, so it runs
 * after the final check.
 */
final class OtherCalls {
    private static final int ROUNDS = 100;
    private static final int UNTIMED_ROUNDS = 30;
    private static final long MOST_NANOS = 30_000_000_000L;

    private final Function<Request, JsonNode> cluster;
    private final Population population;
    private final Workload workload;
    private final Mismatches mismatches;
    private final SplittableRandom random = new SplittableRandom();
    private final Map<String, Histogram> latencies = new LinkedHashMap<>();

    OtherCalls(Function<Request, JsonNode> cluster, Population population, Workload workload, Mismatches mismatches) {
        this.cluster = cluster;
        this.population = population;
        this.workload = workload;
        this.mismatches = mismatches;
    }

    List<StepReport.Latency> time() {
        rounds(UNTIMED_ROUNDS);
        latencies.clear();
        rounds(ROUNDS);
        List<StepReport.Latency> rows = new ArrayList<>();
        latencies.forEach((call, micros) -> rows.add(StepReport.Latency.of(call, micros)));
        return rows;
    }

    private void rounds(int most) {
        long startNanos = System.nanoTime();
        for (int round = 0; round < most && System.nanoTime() - startNanos < MOST_NANOS; round++) {
            String customer = population.id(random.nextInt(workload.customers()));
            String merchant = population.id(workload.customers());
            String before = call("snapshot", Request.post("/v1/snapshots", new byte[0]), has("as_of")).path("as_of")
                    .asString();
            takeCard(merchant);
            write(customer, merchant);
            read(customer, merchant, before);
        }
    }

    private void takeCard(String merchant) {
        String key = UUID.randomUUID().toString();
        String payment = call("card payment", Request.keyed("/v1/payments", key, json(Map.of("processor", "bench",
                "merchant", merchant, "amount", 1000, "fee", 59, "currency", workload.currency(), "reference", key))),
                is("reference", key)).path("id").asString();
        Predicate<JsonNode> findsIt = answer -> is("id", payment).test(answer.path("data").path(0));
        call("payments by reference", Request.get("/v1/payments?reference=" + key), findsIt);
        call("transactions by reference", Request.get("/v1/transactions?reference=" + key), findsIt);
        call("first answer of a key", Request.get("/v1/keys?key=" + key),
                answer -> is("id", payment).test(answer.path("body")));
    }

    private void write(String customer, String merchant) {
        String currency = workload.currency();
        String id = customer + "-" + Long.toHexString(random.nextLong());
        call("open account",
                Request.post("/v1/accounts", json(Map.of("id", id, "kind", "customer", "currency", currency))),
                is("id", id));
        String key = UUID.randomUUID().toString();
        Request pay = Request.keyed("/v1/payments", key,
                json(Map.of("customer", customer, "merchant", merchant, "amount", 1000, "fee", 59, "currency",
                        currency)));
        String payment = call("payment", pay, is("amount", 1000)).path("id").asString();
        call("retry", pay, is("id", payment));
        call("payment by id", Request.get("/v1/payments/" + payment), is("id", payment));
        call("payment by key", Request.get("/v1/payments?key=" + key), is("id", payment));
        keyed("refund", "/v1/refunds", Map.of("payment", payment, "amount", 100), is("payment", payment));
        call("timeline", Request.get("/v1/payments/" + payment + "/timeline"),
                answer -> answer.path("data").size() == 2);
        keyed("top-up", "/v1/transfers",
                Map.of("from", "funding:" + currency, "to", customer, "amount", 500, "currency", currency),
                is("to", customer));
        String hold = keyed("hold", "/v1/holds",
                Map.of("customer", customer, "merchant", merchant, "amount", 900, "currency", currency),
                is("status", "open")).path("id").asString();
        keyed("capture", "/v1/holds/" + hold + "/capture", Map.of("amount", 800, "fee", 53), is("amount", 800));
        long available = call("merchant balance", Request.get("/v1/accounts/" + merchant), is("id", merchant))
                .path("available").longValue();
        keyed("payout of the whole balance", "/v1/transfers",
                Map.of("from", merchant, "to", "funding:" + currency, "amount", available, "currency", currency),
                is("amount", available));
    }

    private void read(String customer, String merchant, String before) {
        call("customer balance", Request.get("/v1/accounts/" + customer), is("id", customer));
        call("past merchant balance", Request.get("/v1/accounts/" + merchant + "?as_of=" + before), is("id", merchant));
        page("customer statement", "/v1/accounts/" + customer + "/entries?");
        page("merchant statement, 1,000 rows", "/v1/accounts/" + merchant + "/entries?");
        page("the same, newest first", "/v1/accounts/" + merchant + "/entries?order=desc&");
        page("merchant statement from a time", "/v1/accounts/" + merchant + "/entries?from=" + before + "&");
        page("merchant payments, 1,000 rows", "/v1/payments?merchant=" + merchant + "&");
        page("balances, 1,000 rows", "/v1/balances?as_of=" + before + "&");
        page("feed, 1,000 rows", "/v1/feed/0?");
        call("trial balance", Request.get("/v1/trial_balance?from=" + before), has("as_of"));
    }

    private void page(String name, String path) {
        call(name, Request.get(path + "limit=1000"), answer -> !answer.path("data").isEmpty());
    }

    private JsonNode keyed(String name, String path, Map<String, ?> body, Predicate<JsonNode> right) {
        return call(name, Request.keyed(path, UUID.randomUUID().toString(), json(body)), right);
    }

    private JsonNode call(String name, Request request, Predicate<JsonNode> right) {
        long startNanos = System.nanoTime();
        JsonNode answer = cluster.apply(request);
        latencies.computeIfAbsent(name, _ -> new Histogram(3)).recordValue((System.nanoTime() - startNanos) / 1000);
        if (!right.test(answer))
            mismatches.add("expected the right answer to " + request.path() + " " + new String(request.body(), UTF_8),
                    answer);
        return answer;
    }

    private static Predicate<JsonNode> is(String field, Object value) {
        return answer -> answer.path(field).asString("").equals(value.toString());
    }

    private static Predicate<JsonNode> has(String field) {
        return answer -> answer.has(field);
    }

    private static byte[] json(Map<String, ?> body) {
        return Json.MAPPER.writeValueAsBytes(body);
    }
}
