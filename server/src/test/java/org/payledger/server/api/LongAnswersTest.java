package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.ROOT_KEY;
import static org.payledger.server.api.TestNode.bearer;
import static org.payledger.server.api.TestNode.json;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.protocol.Frames;
import org.payledger.server.http.Json;
import org.payledger.server.http.Wire;
import org.payledger.server.http.Wire.Answer;
import tools.jackson.databind.JsonNode;

/** Small requests within the limits whose answers are many megabytes long. */
@Timeout(60)
@Tag("slow")
class LongAnswersTest {
    /** It takes 10 KB in the journal, and 60 KB as JSON. */
    private static final String METADATA = IntStream.range(0, 20)
            .mapToObj(field -> "'f" + field + "':'" + "\\u0001".repeat(500) + "'")
            .collect(Collectors.joining(",", "'metadata':{", "}"));
    private static final int COUNT = 300;
    private static final int PAGE_AND_RECORD_BYTES = Frames.FULL_PAGE_BYTES + (32 << 10);

    private final MemoryLedger ledger = new MemoryLedger(1);
    private TestNode node;
    private Wire wire;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new TestNode(ledger, directory).withAccounts();
        wire = new Wire(node.server().address());
    }

    @AfterEach
    void stop() {
        wire.close();
        node.close();
    }

    private String write(String path, String key, String body, String field) {
        return wire.call("POST", path, json(body), bearer(ROOT_KEY), "Idempotency-Key: " + key).text(field);
    }

    private Answer get(String target) {
        return wire.call("GET", target, "", bearer(ROOT_KEY));
    }

    /** Returns the ids of a payment and of its refunds' transactions. */
    private List<String> payAndRefund(String metadata) {
        List<String> ids = new ArrayList<>(List.of(node.pay("paid", 1000).text("id")));
        for (int i = 0; i < COUNT; i++) {
            ids.add(write("/v1/refunds", "r" + i, "{'payment':'" + ids.getFirst() + "','amount':1," + metadata + "}",
                    "transaction"));
        }
        ledger.takeLargestReply();
        return ids;
    }

    private static String timelineOf(List<String> ids) {
        return "/v1/payments/" + ids.getFirst() + "/timeline";
    }

    private static List<String> idsIn(JsonNode list) {
        return list.required("data").valueStream().map(row -> row.required("id").asString()).toList();
    }

    private List<String> placeHolds(int count, IntFunction<String> metadata) {
        return IntStream.range(0, count).mapToObj(i -> write("/v1/holds", "h" + i,
                "{'customer':'c','merchant':'m','amount':1,'currency':'USD'," + metadata.apply(i) + "}", "id"))
                .toList();
    }

    private static String voids(List<String> holds) {
        return json(holds.stream().map(id -> "{'path':'/v1/holds/" + id + "/void','key':'v" + id + "','body':{}}")
                .collect(Collectors.joining(",", "{'requests':[", "]}")));
    }

    /** The first are as long in JSON as a record can be that its shard does not omit. */
    @Test
    void largeRecordsAfterManySmallOnesComeAFewAtATime() {
        List<String> holds = placeHolds(1000,
                i -> i < 800 || i % 2 == 0 ? "'metadata':{'f':'" + "\\u0001".repeat(420) + "'}" : METADATA);
        ledger.takeLargestReply();
        List<JsonNode> results = wire.call("POST", "/v1/batch", voids(holds), bearer(ROOT_KEY)).json()
                .required("results").valueStream().toList();
        assertThat(results).noneMatch(result -> result.path("replayed").asBoolean())
                .map(result -> result.at("/body/id").asString()).isEqualTo(holds);
        assertThat(ledger.takeLargestReply()).isLessThan(PAGE_AND_RECORD_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"START, 201", "START FINISH, 503"})
    void anItemThatWasAppliedNeverGets429(String refused, int status) {
        String batch = voids(placeHolds(1, _ -> METADATA));
        ledger.overloadAfter(1, access -> refused.contains(access.name()));
        assertThat(wire.call("POST", "/v1/batch", batch, bearer(ROOT_KEY)).json().required("results"))
                .map(result -> result.path("status").asInt()).containsOnly(status);
    }

    @Test
    void recordsOfAKilobyteTakeFewRoundTrips() {
        String text = "x".repeat(500);
        List<String> holds = placeHolds(900, _ -> "'metadata':{'a':'" + text + "','b':'" + text + "'}");
        AtomicInteger frames = new AtomicInteger();
        ledger.beforeEachWrite(frames::incrementAndGet);
        assertThat(wire.call("POST", "/v1/batch", voids(holds), bearer(ROOT_KEY)).json().required("results"))
                .hasSize(900).allMatch(result -> result.at("/body/metadata").size() == 2);
        assertThat(frames).hasValueBetween(2, 12);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 9})
    void aBatchOfVoidsIsAnsweredWholeAndInOrderThoughFewAreHeldAtOnce(int version) {
        ledger.announce(version);
        List<String> holds = placeHolds(COUNT, _ -> METADATA);
        String batch = json(
                holds.stream().map(id -> "{'path':'/v1/holds/" + id + "/void','key':'v" + id + "','body':{}}")
                        .collect(Collectors.joining(",", "{'requests':[",
                                ",{'path':'/v1/payments','key':'p','body':" + TestNode.payment(5) + "}]}")));
        ledger.takeLargestReply();
        for (boolean replayed : List.of(false, true)) {
            List<JsonNode> results = wire.call("POST", "/v1/batch", batch, bearer(ROOT_KEY)).json().required("results")
                    .valueStream().toList();
            assertThat(results).hasSize(COUNT + 1).allMatch(
                    result -> result.path("status").asInt() == 201 && result.path("replayed").asBoolean() == replayed);
            assertThat(results.subList(0, COUNT)).map(result -> result.at("/body/id").asString()).isEqualTo(holds);
            assertThat(results.get(COUNT - 1).at("/body/metadata")).hasSize(20);
        }
        assertThat(ledger.takeLargestReply()).isLessThan(PAGE_AND_RECORD_BYTES);
    }

    @Test
    void aBatchOfCapturesIsAnsweredWholeThoughEachInheritsItsHoldsMetadata() {
        String batch = json(IntStream.range(0, COUNT)
                .mapToObj(i -> write("/v1/holds", "h" + i,
                        "{'processor':'acme','merchant':'m','amount':1,'currency':'USD'," + METADATA + "}", "id"))
                .map(id -> "{'path':'/v1/holds/" + id + "/capture','key':'c" + id + "','body':{'amount':1,'fee':0}}")
                .collect(Collectors.joining(",", "{'requests':[", "]}")));
        ledger.takeLargestReply();
        assertThat(wire.call("POST", "/v1/batch", batch, bearer(ROOT_KEY)).json().required("results")).hasSize(COUNT)
                .allMatch(result -> result.at("/body/metadata").size() == 20);
        assertThat(ledger.takeLargestReply()).isLessThan(PAGE_AND_RECORD_BYTES);
    }

    @Test
    void aPaymentThatABatchMadeCanBeRepeatedAlone() {
        String body = TestNode.payment(5).replace("}", "," + METADATA.replace("\\u0001", "\\ud83d\\ude00") + "}");
        assertThat(wire
                .call("POST", "/v1/batch", json("{'requests':[{'path':'/v1/payments','key':'p','body':" + body + "}]}"),
                        bearer(ROOT_KEY))
                .json().at("/results/0/status").asInt()).isEqualTo(201);
        assertThat(wire.call("POST", "/v1/payments", json(body), bearer(ROOT_KEY), "Idempotency-Key: p").status())
                .as("its repetition").isEqualTo(201);
    }

    @Test
    void aTimelineIsWholeForACallerWhoAsksForNoPagesThoughItsShardGivesPages() {
        List<String> ids = payAndRefund(METADATA);
        assertThat(idsIn(get(timelineOf(ids)).json())).isEqualTo(ids);
        assertThat(ledger.takeLargestReply()).isLessThan(PAGE_AND_RECORD_BYTES);
        assertThat(get("/v1/accounts/c").status()).isEqualTo(200);
    }

    @Test
    void aTimelineCanBeReadInPagesOfAnySize() {
        List<String> ids = payAndRefund("'metadata':{}");
        for (int limit : List.of(1, 7, 16, COUNT, COUNT + 1)) {
            List<String> found = new ArrayList<>();
            for (String cursor = ""; cursor != null;) {
                JsonNode page = node.get(timelineOf(ids) + "?limit=" + limit + "&cursor=" + cursor).json();
                assertThat(idsIn(page)).hasSize(Math.min(limit, ids.size() - found.size())).isNotEmpty();
                found.addAll(idsIn(page));
                cursor = page.required("next_cursor").isNull() ? null : page.required("next_cursor").asString();
            }
            assertThat(found).isEqualTo(ids);
        }
        String cursor = node.get(timelineOf(ids) + "?limit=1").text("next_cursor");
        node.keyed("/v1/transfers", "t", "{'from':'funding:USD','to':'c','amount':5,'currency':'USD'}");
        assertThat(node.get(timelineOf(List.of(node.pay("other", 5).text("id"))) + "?cursor=" + cursor).status())
                .isEqualTo(400);
    }

    @Test
    void aLongTimelineIsWholeInAStreamAndInHttp10AndHasOnlyAHeadForHead() throws IOException {
        List<String> ids = payAndRefund(METADATA);
        try (Wire stream = new Wire(node.server().address())) {
            String calls = json("{'id':1,'method':'GET','path':'" + timelineOf(ids)
                    + "'}\n{'id':2,'method':'GET','path':'" + timelineOf(ids) + "'}");
            assertThat(stream.call("POST", "/v1/stream", calls, bearer(ROOT_KEY)).body().lines().toList()).hasSize(2)
                    .allMatch(line -> idsIn(Json.mapper().readTree(line).required("body")).equals(ids));
        }
        assertThat(wire.send(Wire.request("HEAD", timelineOf(ids), new byte[0], bearer(ROOT_KEY))).readHead().status())
                .isEqualTo(200);
        wire.send("GET " + timelineOf(ids) + " HTTP/1.0\r\nConnection: keep-alive\r\n" + bearer(ROOT_KEY) + "\r\n\r\n");
        assertThat(wire.readHead().headers()).containsEntry("Connection", "close")
                .doesNotContainKey("Transfer-Encoding");
        assertThat(idsIn(Json.mapper().readTree(wire.readToEnd()))).isEqualTo(ids);
    }

    @Test
    void aTimelineThatCannotBeFinishedDoesNotPassForWhole() throws IOException {
        wire.send(Wire.request("GET", timelineOf(payAndRefund(METADATA)), new byte[0], bearer(ROOT_KEY))).readHead();
        ledger.down().add(0);
        assertThat(wire.readToEnd()).doesNotEndWith("0\r\n\r\n");
    }

    @Test
    void aTimelineStopsWhenItsReadersKeyIsRevoked() throws IOException {
        Answer key = node.post("/v1/api_keys", "{'name':'reader','role':'read-only'}");
        wire.send(Wire.request("GET", timelineOf(payAndRefund(METADATA)), new byte[0], bearer(key.text("secret"))))
                .readHead();
        assertThat(node.call("DELETE", "/v1/api_keys/" + key.text("id"), "", bearer(ROOT_KEY)).status()).isEqualTo(200);
        assertThat(wire.readToEnd()).doesNotEndWith("0\r\n\r\n");
    }
}
