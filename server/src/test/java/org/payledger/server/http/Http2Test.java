package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.Http2Error;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.http.Http2Wire.Sent;

@Timeout(60)
class Http2Test extends ServerFixture {
    private static final Duration SHORT = Duration.ofSeconds(2);
    private static final Duration LONG = Duration.ofMinutes(5);
    /** Stalled connections are looked for ten times within it. */
    private static final Duration HEAD = Limits.DEFAULT.headTimeout();
    private static final int IDLE_BYTES = 100 << 10;
    private static final int SMALL_MEMORY_BYTES = 16 << 20;

    private final List<Http2Wire> opened = new ArrayList<>();

    @AfterEach
    void hangUp() throws IOException {
        for (Http2Wire wire : opened)
            wire.close();
    }

    static Stream<Arguments> requests() {
        return Stream.of(request("POST", "/echo", "h\u00e9llo"), request("POST", "/echo", ""),
                request("POST", "/echo", "x".repeat(Limits.BODY_BYTES)),
                request("POST", "/echo", "x".repeat(Limits.BODY_BYTES + 1)),
                request("POST", "/large", "x".repeat(Limits.LARGE_BODY_BYTES)), request("GET", "/file", ""),
                request("GET", "/names/a%20b/text", ""), request("GET", "/names/%zz/text", ""),
                request("GET", "/nowhere", ""), request("DELETE", "/echo", ""), request("OPTIONS", "/echo", ""),
                request("GET", "/write", ""), request("GET", "/write", "", READER), request("GET", "/write", "", ADMIN),
                request("GET", "/write", "", ADMIN, ADMIN), request("GET", "/write?typo=1", "", ADMIN),
                request("GET", "/" + "x".repeat(Limits.REQUEST_LINE_BYTES), ""),
                request("GET", "/file", "", "Large: " + "x".repeat(Limits.HEADER_BYTES + 100)),
                request("POST", "/echo", "body", "Large: " + "x".repeat(33 << 10)));
    }

    private static Arguments request(String method, String path, String body, String... headers) {
        return Arguments.of(method, path, body, headers);
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("requests")
    void aRequestGetsTheAnswerThatItGetsInHttp1(String method, String path, String body, String[] headers)
            throws IOException {
        HttpServer server = start(Limits.DEFAULT);
        Wire.Answer expected = connect(server).call(method, path, body, headers);
        Http2Wire wire = open(server);
        String length = "Content-Length: " + body.getBytes(UTF_8).length;

        for (String[] sent : List.of(headers,
                Stream.concat(Stream.of(headers), Stream.of(length)).toArray(String[]::new))) {
            Wire.Answer answer = wire.send(method, path, body, sent).answer();
            assertThat(answer.status()).isEqualTo(expected.status());
            assertThat(answer.body()).isEqualTo(expected.body());
            assertThat(lasting(answer)).isEqualTo(lasting(expected));
            assertThat(answer.headers()).containsKey("date");
        }
    }

    private static Map<String, String> lasting(Wire.Answer answer) {
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        headers.putAll(answer.headers());
        List.of(":status", "date", "connection").forEach(headers::remove);
        return headers;
    }

    @Test
    void headGivesTheLengthAndNoBody() throws IOException {
        Wire.Answer answer = open().send("HEAD", "/file", "").answer();

        assertThat(answer.headers()).containsEntry("content-length", "1048576");
        assertThat(answer.body()).isEmpty();
    }

    /** HAProxy's health checks name none. */
    @Test
    void aRequestNeedsNoAuthority() throws IOException {
        Http2Wire wire = open();
        wire.namesAuthority = false;

        assertThat(wire.send("POST", "/echo", "bare").answer().body()).isEqualTo("bare");
        assertThat(wire.send("POST", "/echo", "named", "Host: test").answer().body()).isEqualTo("named");
    }

    @Test
    void thePrefaceAndTheFramesMayComeAByteAtATime() throws IOException {
        Http2Wire wire = open();
        wire.trickles = true;

        assertThat(wire.send("POST", "/echo", "slowly").answer().body()).isEqualTo("slowly");
    }

    @Test
    void answersPassEachOther() throws Exception {
        Http2Wire wire = open();
        Sent slow = wire.send("GET", "/wait", "");

        assertThat(wire.send("POST", "/echo", "quick").answer().body()).isEqualTo("quick");
        waiting.take().complete(text("slow"));
        assertThat(slow.answer().body()).isEqualTo("slow");
    }

    /** The server's time passes only as it works, so the burst is short however slow the machine is. */
    @Test
    void eachOfManyInterleavedRequestsGetsItsOwnAnswer() throws IOException {
        var nanos = new AtomicLong();
        clock = () -> nanos.addAndGet(10_000);
        Http2Wire wire = open(start(limits(100, Limits.DEFAULT.memoryBytes(), LONG)));
        List<Sent> all = IntStream.range(0, Limits.HTTP2_REQUESTS)
                .mapToObj(i -> wire.begin("POST", "/echo", false).write("first " + i, false)).toList();
        for (int i = all.size() - 1; i >= 0; i--)
            all.get(i).write(" second " + i, true);

        for (int i = 0; i < all.size(); i++)
            assertThat(all.get(i).answer().body()).isEqualTo("first " + i + " second " + i);
        await(() -> inFlightBytes() < IDLE_BYTES);
    }

    /** All are open at once. Each ends once the one before is answered, so none waits in line, however slow the machine is. */
    @Test
    void aConnectionHasRoomForAsManyRequestsAsItAnnounces() throws IOException {
        Http2Wire wire = open(start(limits(100, Limits.DEFAULT.memoryBytes(), LONG)));
        List<Sent> all = IntStream.range(0, Limits.HTTP2_REQUESTS)
                .mapToObj(i -> wire.begin("POST", "/echo", false).write("first " + i, false)).toList();

        for (int i = all.size() - 1; i >= 0; i--)
            assertThat(all.get(i).write(" second " + i, true).answer().body()).isEqualTo("first " + i + " second " + i);
    }

    @Test
    void eachRequestIsJudgedByItsOwnKey() throws IOException {
        Http2Wire wire = open();

        assertThat(wire.send("GET", "/write", "", ADMIN).answer().status()).isEqualTo(200);
        assertThat(wire.send("GET", "/write", "").answer().status()).isEqualTo(401);
        assertThat(wire.send("GET", "/write", "", READER).answer().status()).isEqualTo(403);
        assertThat(wire.send("GET", "/write", "", "Authorization: Bearer other").answer().status()).isEqualTo(401);
    }

    @Test
    void noLineBreakBringsInAHeader() throws IOException {
        Http2Wire wire = open();

        assertThat(wire.send("GET", "/write", "", "Note: a\r\n" + ADMIN).answer().status()).isEqualTo(400);
        assertThat(wire.send("GET", "/write HTTP/1.1\r\n" + ADMIN + "\r\nNote:", "").answer().status()).isEqualTo(400);
        assertThat(wire.send("POST", "/echo", "", "Transfer-Encoding: chunked").answer().status()).isEqualTo(400);
        assertThat(wire.send("POST", "/echo", "fine").answer().body()).isEqualTo("fine");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Key:  leading", "Key: bell\u0007", "Connection: close", "Te: gzip",
            "Content-Length: many"})
    void aMalformedRequestGets400AndHarmsNoOther(String header) throws Exception {
        Http2Wire wire = open();
        Sent slow = wire.send("GET", "/wait", "");
        CompletableFuture<Response> slowAnswer = waiting.take();

        Wire.Answer refusal = wire.send("POST", "/slow", "body", ADMIN, header).answer();

        assertThat(refusal.status()).isEqualTo(400);
        assertThat(refusal.body()).contains("invalid_request");
        slowAnswer.complete(text("slow"));
        assertThat(slow.answer().body()).isEqualTo("slow");
        assertThat(requests).noneMatch(request -> request.has(Permission.ADMIN));
    }

    @Test
    void aBodyMayHaveEmptyFrames() throws IOException {
        Sent request = open().begin("POST", "/echo", false);
        for (int frame = 0; frame < 10; frame++)
            request.write("", false);

        assertThat(request.write("late", true).answer().body()).isEqualTo("late");
    }

    @Test
    void aBodyThatEndsEarlyIsNeverHandled() throws IOException {
        Http2Wire wire = open();

        assertThat(wire.send("POST", "/slow", "half", ADMIN, "Content-Length: 8").awaitReset())
                .isEqualTo(Http2Error.PROTOCOL_ERROR);
        wire.begin("POST", "/slow", false, ADMIN).write("half", false).cancel();
        assertThat(wire.send("GET", "/write", "", ADMIN).answer().status()).isEqualTo(200);
        assertThat(requests).isEmpty();
    }

    @Test
    void aCallerThatAsksMayGoOnWithItsBody() throws IOException {
        Http2Wire wire = open();
        Sent request = wire.begin("POST", "/echo", false, "Expect: 100-continue");
        wire.readUntil(() -> "100".equals(request.headers.get(":status")));

        assertThat(request.write("body", true).answer().status()).isEqualTo(200);
    }

    @Test
    void aCallerMayGiveUpAThousandRequestsAtOnce() throws Exception {
        Http2Wire wire = open();
        List<Sent> all = new ArrayList<>();
        while (all.size() < 1000) {
            // They start a few at a time, since a server that is short of time refuses a long line.
            for (int i = 0; i < 20; i++)
                all.add(wire.send("POST", "/slow", "{}", ADMIN));
            await(() -> requests.size() == all.size());
        }
        all.forEach(Sent::cancel);

        assertThat(wire.send("POST", "/echo", "still open").answer().body()).isEqualTo("still open");
        assertThat(loops.submit(() -> requests.stream().anyMatch(Request::wanted)).get()).isFalse();
        waiting.forEach(answer -> answer.complete(text("late")));
        await(() -> inFlightBytes() < IDLE_BYTES);
    }

    @Test
    void aStreamOfCallsIsAnsweredAsItGoes() throws Exception {
        Http2Wire wire = open();
        Sent stream = wire.begin("POST", "/v1/stream", false, ADMIN);
        for (int id = 1; id <= 2; id++) {
            stream.write("{\"id\":" + id + ",\"path\":\"/v1/slow\"}\n", false);
            waiting.take().complete(Response.of(200, Map.of()));
            String line = "{\"id\":" + id + ",\"status\":200,\"replayed\":false,\"body\":{}}\n";
            wire.readUntil(() -> stream.text().endsWith(line));
        }

        assertThat(stream.write("", true).answer().body()).hasLineCount(2);
    }

    @Test
    void anAnswerInPartsEndsWholeOrInAReset() throws Exception {
        Http2Wire wire = open();
        Sent whole = wire.send("GET", "/page", "", READER);
        waiting.take().complete(firstPart(Response.listPart("rows", false, json -> json.value(2), null).now()));
        assertThat(whole.answer().body()).isEqualTo("{\"rows\":[1,2]}");

        Sent broken = wire.send("GET", "/page", "", READER);
        waiting.take().complete(firstPart(CompletableFuture.failedFuture(Problem.unavailable("gone"))));
        assertThat(broken.awaitReset()).isEqualTo(Http2Error.CANCEL);
    }

    private static Response firstPart(CompletableFuture<Response> next) {
        return Response.listPart("rows", true, json -> json.value(1), new Response.Rest(() -> next, 0));
    }

    @Test
    void anUnreadAnswerHoldsUpNoOtherAndIsResetInTime() throws IOException {
        Http2Wire wire = open(start(new Limits(100, 64 << 20, 2 << 20, HEAD, SHORT, LONG)));
        Sent unread = wire.send("GET", "/file", "");
        unread.isRead = false;

        assertThat(wire.send("GET", "/file", "").answer().body()).hasSize(1 << 20);
        assertThat(unread.awaitReset()).isEqualTo(Http2Error.CANCEL);
        await(() -> inFlightBytes() < IDLE_BYTES);
    }

    /** They go in one write, since a server whose socket is full reads no further. */
    @Test
    void unreadAnswersStayWithinTheMemory() throws Exception {
        HttpServer server = start(limits(100, SMALL_MEMORY_BYTES, LONG));
        Http2Wire greedy = open(server);
        assertThat(greedy.send("POST", "/echo", "open").answer().body()).isEqualTo("open");
        greedy.inOneWrite(() -> IntStream.range(0, 200).forEach(_ -> greedy.send("GET", "/file", "")));
        await(() -> filesServed.get() > 2 * (SMALL_MEMORY_BYTES >> 20) || connections() == 0);

        checkMemoryBeside(greedy, server);
    }

    @Test
    void answersThatGetNoWindowStayWithinTheMemory() throws Exception {
        HttpServer server = start(limits(100, SMALL_MEMORY_BYTES, LONG));
        Http2Wire greedy = open(server);
        for (int i = 0; i < 200; i++) {
            Sent request = greedy.send("GET", "/file", "");
            request.isRead = false;
            // The whole connection may have to give way.
            if (!greedy.readUntilOrToEnd(() -> !request.headers.isEmpty() || request.reset != null)) {
                greedy = open(server);
            }
            assertThat(loops.submit(this::inFlightBytes).get()).isLessThanOrEqualTo(SMALL_MEMORY_BYTES);
        }

        assertThat(filesServed).hasValueGreaterThan(2 * (SMALL_MEMORY_BYTES >> 20));
        checkMemoryBeside(greedy, server);
    }

    private void checkMemoryBeside(Http2Wire greedy, HttpServer server) throws Exception {
        assertThat(loops.submit(this::inFlightBytes).get()).isLessThanOrEqualTo(SMALL_MEMORY_BYTES);
        assertThat(open(server).send("POST", "/echo", "served").answer().body()).isEqualTo("served");
        assertThat(loops.submit(this::inFlightBytes).get()).isLessThanOrEqualTo(SMALL_MEMORY_BYTES);
        greedy.close();
        await(() -> inFlightBytes() < IDLE_BYTES);
    }

    @Test
    void anIdleConnectionIsToldToLeave() throws IOException {
        Http2Wire wire = open(start(new Limits(100, 64 << 20, 2 << 20, HEAD, LONG, SHORT)));
        assertThat(wire.send("POST", "/echo", "once").answer().status()).isEqualTo(200);

        wire.readToEnd();
        assertThat(wire.codec.connection().goAwayReceived()).isTrue();
        await(() -> connections() == 0 && inFlightBytes() == 0);
    }

    @Test
    void aServerThatStopsAnswersWhatHasBegun() throws Exception {
        HttpServer server = start(Limits.DEFAULT);
        Http2Wire wire = open(server);
        Sent begun = wire.send("GET", "/wait", "");
        CompletableFuture<Response> answer = waiting.take();
        CompletableFuture<?> stopped = CompletableFuture.runAsync(server::close);

        wire.readUntil(() -> wire.codec.connection().local().lastStreamKnownByPeer() == begun.id);
        answer.complete(text("finished"));
        assertThat(begun.answer().body()).isEqualTo("finished");
        wire.readToEnd();
        wire.close();
        stopped.get();
    }

    @Test
    void aBrokenFrameEndsTheConnectionWithItsReason() throws IOException {
        Http2Wire wire = open();
        assertThat(wire.send("POST", "/echo", "once").answer().status()).isEqualTo(200);
        // A body for stream 0, which has none.
        wire.write(new byte[]{0, 0, 1, 0, 0, 0, 0, 0, 0, 'x'});

        wire.readToEnd();
        assertThat(wire.codec.connection().goAwayReceived()).isTrue();
        await(() -> connections() == 0 && inFlightBytes() == 0);
    }

    @Test
    void aConnectionBeyondTheLimitIsToldToComeAgain() throws Exception {
        HttpServer server = start(limits(1, 64 << 20, LONG));
        open(server).send("POST", "/slow", "{}", ADMIN);
        waiting.take();

        assertThat(open(server).send("POST", "/echo", "one more").answer().status()).isEqualTo(429);
    }

    private static Limits limits(int connections, long memoryBytes, Duration patience) {
        return new Limits(connections, memoryBytes, 2 << 20, patience, patience, patience);
    }

    private Http2Wire open() throws IOException {
        return open(start(Limits.DEFAULT));
    }

    private Http2Wire open(HttpServer server) throws IOException {
        opened.add(new Http2Wire(server.address()));
        return opened.getLast();
    }
}
