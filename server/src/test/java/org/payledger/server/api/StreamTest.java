package org.payledger.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.ROOT_KEY;
import static org.payledger.server.api.TestNode.bearer;
import static org.payledger.server.api.TestNode.json;
import static org.payledger.server.api.TestNode.payment;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.server.http.Json;
import org.payledger.server.http.Limits;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;
import org.payledger.server.http.Wire;
import tools.jackson.databind.JsonNode;

class StreamTest {
    private static final String HEAD = "POST /v1/stream HTTP/1.1\r\nHost: t\r\nTransfer-Encoding: chunked\r\n";

    private final CompletableFuture<Response> slow = new CompletableFuture<>();
    private final List<Wire> wires = new ArrayList<>();
    private TestNode node;

    @BeforeEach
    void start(@TempDir Path directory) {
        node = new TestNode(new MemoryLedger(3), directory, new Routes().get("/v1/slow", Permission.READ, _ -> slow))
                .withAccounts();
    }

    @AfterEach
    void stop() {
        wires.forEach(Wire::close);
        node.close();
    }

    private Wire connect() {
        wires.add(new Wire(node.server().address()));
        return wires.getLast();
    }

    private Wire open(String... headers) throws IOException {
        Wire wire = connect().send(HEAD + String.join("\r\n", headers) + "\r\n\r\n");
        assertThat(wire.readHead().headers()).containsEntry("Content-Type", "application/x-ndjson");
        return wire;
    }

    private static Wire write(Wire wire, String text) {
        return wire.send(Integer.toHexString(text.length()) + "\r\n" + text + "\r\n");
    }

    private static JsonNode call(Wire wire, String line) throws IOException {
        JsonNode answer = Json.mapper().readTree(write(wire, json(line) + "\n").readChunk());
        Contract.validate("/components/schemas/StreamAnswer", answer);
        return answer;
    }

    private static String pay(int id, String key, long amount) {
        return json("{'id':" + id + ",'path':'/v1/payments','key':'" + key + "','body':" + payment(amount) + "}");
    }

    private static List<String> rest(Wire wire) throws IOException {
        StringBuilder text = new StringBuilder();
        for (String chunk = wire.readChunk(); !chunk.isEmpty(); chunk = wire.readChunk()) {
            text.append(chunk);
        }
        assertThat(wire.atEnd()).isTrue();
        return text.toString().lines().toList();
    }

    @Test
    void aCallGetsTheBytesThatARequestWouldAndWaitsForNoOther() throws IOException {
        Wire wire = write(open(bearer(ROOT_KEY)), json("{'id':1,'method':'GET','path':'/v1/slow'}\n"));
        String first = write(wire, pay(2, "k", 100) + "\n").readChunk();
        String body = node.pay("k", 100).body();
        assertThat(first).isEqualTo(json("{'id':2,'status':201,'replayed':false,'body':") + body + "}\n");
        assertThat(call(wire, pay(3, "k", 100)).required("replayed").asBoolean()).isTrue();
        assertThat(call(wire, "{'id':4,'method':'GET','path':'/v1/accounts/c'}").required("body"))
                .isEqualTo(node.get("/v1/accounts/c").json());
        wire.send("0\r\n\r\n");
        slow.complete(Response.of(200, Map.of()));
        assertThat(rest(wire)).containsExactly(json("{'id':1,'status':200,'replayed':false,'body':{}}"));
    }

    @Test
    void aStreamInHttp10IsAnsweredUntilTheConnectionEnds() throws IOException {
        String lines = pay(1, "a", 1) + "\n" + pay(2, "b", 1) + "\n";
        Wire wire = connect().send("POST /v1/stream HTTP/1.0\r\n" + bearer(ROOT_KEY) + "\r\nContent-Length: "
                + lines.length() + "\r\n\r\n" + lines);
        assertThat(wire.readHead().headers()).doesNotContainKeys("Transfer-Encoding", "Content-Length");
        assertThat(wire.readToEnd().lines().map(line -> Json.mapper().readTree(line).required("status").asInt()))
                .containsExactly(201, 201);
    }

    @Test
    void aBodyHasTheLimitThatItHasAlone() throws IOException {
        Wire wire = open(bearer(ROOT_KEY));
        String full = "{" + " ".repeat(Limits.BODY_BYTES - payment(1).length()) + payment(1).substring(1);
        for (String line : List.of("{'id':1,'path':'/v1/payments','key':'k','body': BODY }",
                "{'id':1,'body':BODY , 'path':'/v1/payments','key':'k'}")) {
            assertThat(call(wire, line.replace("BODY", full)).required("status").asInt()).isEqualTo(201);
            assertThat(call(wire, line.replace("BODY", full.replace("{", "{ "))).required("status").asInt())
                    .isEqualTo(413);
        }
    }

    @Test
    void paymentsPassReadsThatFindNoRoom() throws IOException {
        Wire wire = write(open(bearer(ROOT_KEY)), json("{'id':1,'method':'GET','path':'/v1/slow'}\n").repeat(1000));
        assertThat(call(wire, pay(2, "k", 100)).required("status").asInt()).isEqualTo(201);
        slow.complete(Response.of(200, Map.of()));
        assertThat(rest(wire.send("0\r\n\r\n"))).hasSize(1000).allMatch(line -> line.contains("\"status\":200"));
    }

    @Test
    void linesMayBeCutAnywhereAndARetryJoinsItsFirstAttempt() throws IOException {
        Wire wire = open(bearer(ROOT_KEY), "Prefer: return=minimal");
        String lines = IntStream.range(0, 600).mapToObj(id -> pay(id, "k" + id / 2, 1))
                .collect(Collectors.joining("\r\n\n"));
        for (int from = 0, length = 1; from < lines.length(); from += length, length = length * 7 % 1009) {
            write(wire, lines.substring(from, Math.min(lines.length(), from + length)));
        }
        List<JsonNode> answers = rest(wire.send("0\r\n\r\n")).stream().map(Json.mapper()::readTree).toList();
        assertThat(answers.stream().map(answer -> answer.required("id").asInt()).sorted())
                .containsExactlyElementsOf(IntStream.range(0, 600).boxed().toList());
        assertThat(answers).allMatch(answer -> answer.required("body").size() == 1)
                .filteredOn(answer -> answer.required("replayed").asBoolean()).hasSize(300);
        assertThat(node.balance("c")).isEqualTo(700);
    }

    @Test
    void aNotificationIsCheckedAgainstItsExactText() throws IOException {
        String body = json("{'id':'e',\n'type':'payment.failed','payment':'" + node.pay("k", 100).text("id") + "'}");
        Wire wire = open(bearer(ROOT_KEY));
        assertThat(notify(wire, body + " ", body)).isEqualTo(401);
        assertThat(notify(wire, Json.mapper().readTree(body), "")).isEqualTo(400);
        assertThat(node.balance("c")).isEqualTo(900);
        assertThat(notify(wire, body, body)).isEqualTo(200);
        assertThat(node.balance("c")).isEqualTo(1000);
    }

    private static int notify(Wire wire, Object body, String signed) throws IOException {
        Map<String, String> headers = Arrays.stream(TestNode.signature(signed.getBytes(UTF_8)))
                .map(line -> line.split(": ", 2)).collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        return call(wire, Json.mapper()
                .writeValueAsString(Map.of("id", 1, "path", "/v1/notifications", "headers", headers, "body", body)))
                .required("status").asInt();
    }

    @Test
    void aBadLineHarmsNoOther() throws IOException {
        Wire wire = open(bearer(ROOT_KEY));
        Map.of("{'id':", "null 400", "{'id':9,'body':{'\\ud800':", "9 400", "x".repeat(3 * Limits.CALL_BYTES),
                "null 413",
                "{'id':1,'path':'/v1/stream'}", "1 400", "{'id':2,'method':'GET','path':'/metrics'}", "2 400",
                "{'id':3,'path':'/v1/none'}", "3 404", "{'id':4,'path':'/v1/payments','body':{}}", "4 400",
                pay(5, " k", 1), "5 400", "{'id':6,'path':'/v1/snapshots','headers':{'authorization':'x'}}", "6 400",
                "{'id':7,'path':'/v1/snapshots','body':'\\ud800'}", "7 400").forEach((line, expected) -> {
                    JsonNode answer = Json.mapper().readTree(write(wire, json(line) + "\n").readChunk());
                    assertThat(answer.required("id") + " " + answer.required("status")).isEqualTo(expected);
                });
        assertThat(call(wire, pay(8, "k", 1)).required("status").asInt()).isEqualTo(201);
    }

    @Test
    void eachCallNeedsItsOwnPermissionAndAKeyThatStillWorks() throws IOException {
        Wire stranger = write(connect().send(HEAD + bearer("none") + "\r\n\r\n"), pay(1, "k", 1) + "\n");
        assertThat(stranger.read().status()).isEqualTo(401);
        assertThat(stranger.atEnd()).isTrue();
        Wire.Answer key = node.post("/v1/api_keys", "{'name':'r','role':'read-only'}");
        Wire wire = open(bearer(key.text("secret")));
        String read = "{'id':1,'method':'GET','path':'/v1/accounts/c'}";
        assertThat(call(wire, pay(1, "k", 1)).required("status").asInt()).isEqualTo(403);
        assertThat(call(wire, read).at("/body/balance").asInt()).isEqualTo(1000);
        node.call("DELETE", "/v1/api_keys/" + key.text("id"), "", bearer(ROOT_KEY));
        assertThat(call(wire, read).required("status").asInt()).isEqualTo(401);
    }

    @Test
    void takesABodyOfKnownLengthAndEndsWhenTheNodeStops() throws IOException {
        Wire finite = connect().send(Wire.request("POST", "/v1/stream", pay(1, "k", 1).getBytes(UTF_8),
                bearer(ROOT_KEY), "Expect: 100-continue"));
        assertThat(List.of(finite.readHead().status(), finite.readHead().status())).containsExactly(100, 200);
        assertThat(rest(finite)).singleElement().asString().contains("201");
        Wire idle = open(bearer(ROOT_KEY));
        CompletableFuture<Void> stopped = CompletableFuture.runAsync(node.server()::close);
        assertThat(rest(idle)).isEmpty();
        idle.close();
        stopped.join();
    }
}
