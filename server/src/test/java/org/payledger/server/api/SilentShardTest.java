package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class SilentShardTest {
    private static List<JsonNode> batch(TestNode node, Stream<String> items) {
        return node.post("/v1/batch", items.collect(Collectors.joining(",", "{'requests':[", "]}"))).json()
                .required("results").valueStream().toList();
    }

    private static List<String> placeHolds(TestNode node) {
        String sale = "'body':{'processor':'acme','merchant':'m','amount':1,'currency':'USD'";
        batch(node, IntStream.range(0, 30)
                .mapToObj(i -> "{'path':'/v1/payments','key':'p" + i + "'," + sale + ",'fee':0}}"));
        return batch(node,
                IntStream.range(0, 900).mapToObj(i -> "{'path':'/v1/holds','key':'h" + i + "'," + sale + "}}"))
                .stream().map(result -> result.at("/body/id").asString()).toList();
    }

    private static List<JsonNode> capture(TestNode node, List<String> holds) {
        return batch(node, holds.stream().map(
                id -> "{'path':'/v1/holds/" + id + "/capture','key':'c" + id + "','body':{'amount':1,'fee':0}}"));
    }

    /** Each frame for such a shard waits for its deadline, while the captures behind it wait for room. */
    @Test
    void aBatchOfCapturesWaitsForItOnceAndMakesAllThatDoNotNeedIt(@TempDir Path directory) {
        var ledger = new MemoryLedger(3);
        try (TestNode node = new TestNode(ledger, directory).withAccounts()) {
            List<String> holds = placeHolds(node);
            AtomicLong frames = ledger.silence(2);
            List<JsonNode> results = capture(node, holds);
            assertThat(frames).as("only those of the first captures").hasValueBetween(1, 12);
            for (int i = 0; i < holds.size(); i += 10) {
                boolean needsIt = node.get("/v1/holds/" + holds.get(i)).status() == 503
                        || node.get("/v1/keys?key=c" + holds.get(i)).status() == 503;
                assertThat(results.get(i).required("status").asInt()).isEqualTo(needsIt ? 503 : 201);
            }
        }
    }

    /** Its items start one after another, so each would wait for a deadline of its own. */
    @Test
    void aLimitedKeysBatchWaitsForItOnceAndMakesAllThatDoNotNeedIt(@TempDir Path directory) {
        var ledger = new MemoryLedger(3);
        try (TestNode node = new TestNode(ledger, directory)) {
            String secret = node.post("/v1/api_keys", "{'name':'job','role':'read-write','max_in_flight':1}")
                    .text("secret");
            batch(node, IntStream.range(0, 60).mapToObj(i -> account("a" + i)));
            AtomicLong frames = ledger.silence(2);
            Stream<IntFunction<String>> kinds = Stream.of(i -> account("b" + i), i -> "{'path':'/v1/transfers','key':'t"
                    + i + "','body':{'from':'a" + i + "','to':'funding:USD','amount':1,'currency':'USD'}}");
            kinds.forEach(kind -> {
                String body = IntStream.range(0, 60).mapToObj(kind)
                        .collect(Collectors.joining(",", "{'requests':[", "]}"));
                frames.set(0);
                List<Integer> limited = statuses(node, body, secret);
                assertThat(frames).as("only the first item's").hasValueBetween(1, 3);
                assertThat(limited).contains(201, 503).isEqualTo(statuses(node, body, TestNode.ROOT_KEY));
            });
        }
    }

    private static String account(String id) {
        return "{'path':'/v1/accounts','body':{'id':'" + id
                + "','kind':'customer','currency':'USD','opening_balance':5}}";
    }

    private static List<Integer> statuses(TestNode node, String batch, String key) {
        return node.call("POST", "/v1/batch", batch, TestNode.bearer(key)).json().required("results").valueStream()
                .map(result -> result.required("status").asInt()).toList();
    }

    /** A slow shard would hold the others' captures up for each of them. */
    @Test
    void aBatchOfSmallCapturesTakesFewRoundTrips(@TempDir Path directory) {
        var ledger = new MemoryLedger(1);
        try (TestNode node = new TestNode(ledger, directory).withAccounts()) {
            List<String> holds = placeHolds(node);
            ledger.refuseAfter(8);
            assertThat(capture(node, holds).stream().map(result -> result.required("status").asInt()).distinct())
                    .as("the statuses").containsOnly(201);
        }
    }
}
