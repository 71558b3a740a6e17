package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.server.api.MemoryLedger;

@Timeout(30)
class HttpServerTest {
    private static final Duration LONG = Duration.ofMinutes(1);
    private static final String WAIT = "GET /wait HTTP/1.1\r\n\r\n";

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
    private final BlockingQueue<CompletableFuture<Response>> waiting = new LinkedBlockingQueue<>();
    private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
    private final List<Wire> wires = new ArrayList<>();
    private final List<HttpServer> servers = new ArrayList<>();

    private HttpServer start(Limits limits) {
        Routes routes = new Routes()
                .post("/echo", Permission.PUBLIC, request -> new Response(200, "text/plain", request.body()).now())
                .get("/names/{id}/text", Permission.PUBLIC, request -> text(request.parameter()).now())
                .get("/write", Permission.WRITE, _ -> text("done").now())
                .post("/upload", Permission.WRITE, _ -> text("done").now())
                .get("/wait", Permission.PUBLIC, this::hold)
                .get("/keyed", Permission.READ, this::hold);
        Map<String, Permission> keys = Map.of("reader", Permission.READ, "admin", Permission.ADMIN);
        HttpServer server = new HttpServer(
                new HttpServer.Listener(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), loops, loops,
                        NioServerSocketChannel.class, null, limits),
                routes, new MemoryLedger(1)::gateway, key -> keys.getOrDefault(key, Permission.PUBLIC), registry);
        servers.add(server);
        return server;
    }

    private CompletableFuture<Response> hold(Request request) {
        requests.add(request);
        CompletableFuture<Response> answer = new CompletableFuture<>();
        waiting.add(answer);
        return answer;
    }

    private Wire connect(HttpServer server) {
        wires.add(new Wire(server.address()));
        return wires.getLast();
    }

    private Wire connect() {
        return connect(start(Limits.DEFAULT));
    }

    private static Response text(String text) {
        return new Response(200, "text/plain", text.getBytes(UTF_8));
    }

    @AfterEach
    void stop() {
        wires.forEach(Wire::close);
        servers.forEach(HttpServer::close);
        loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void answersPipelinedRequestsInOrderHoweverTheyFinish() throws InterruptedException {
        Wire wire = connect().send(WAIT + "GET /missing HTTP/1.1\r\n\r\n" + WAIT);
        CompletableFuture<Response> first = waiting.take();
        waiting.take().complete(text("third"));
        first.complete(text("first"));
        assertThat(wire.read().body()).isEqualTo("first");
        assertThat(wire.read().status()).isEqualTo(404);
        assertThat(wire.read().body()).isEqualTo("third");
        assertThat(registry.get("payledger.http.requests").tag("route", "GET /wait").counter().count()).isEqualTo(2);
    }

    @Test
    void resumesReadingAfterAFullPipeline() {
        Wire wire = connect(start(new Limits(10, 1 << 20, 2, LONG, LONG)));
        String body = "x".repeat(3000);
        Thread.ofVirtual().start(() -> {
            for (int i = 0; i < 2000; i++) {
                wire.send(Wire.request("POST", "/echo", (i + body).getBytes(UTF_8)));
            }
        });
        for (int i = 0; i < 2000; i++) {
            assertThat(wire.read().body()).isEqualTo(i + body);
        }
    }

    @Test
    void readsChunkedBodiesAndGrantsLeaveToContinue() {
        Wire wire = connect().send("POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n");
        assertThat(wire.read().status()).isEqualTo(100);
        assertThat(wire.send("2\r\nab\r\n1\r\nc\r\n0\r\n\r\n").read().body()).isEqualTo("abc");
    }

    @Test
    void refusesALargeBodyBeforeItArrivesAndKeepsTheConnection() {
        Wire wire = connect().send("POST /echo HTTP/1.1\r\nContent-Length: 100000\r\n\r\n");
        assertThat(wire.read().text("code")).isEqualTo("too_large");
        assertThat(wire.send(new byte[100_000]).call("POST", "/echo", "next").body()).isEqualTo("next");
        wire.send("POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n20000\r\n").send(new byte[0x20000]);
        assertThat(wire.read().status()).isEqualTo(413);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nonsense\r\n\r\n", "GET /wait HTTP/x\r\n\r\n", "GET /wait HTTP/1.1\r\nno colon\r\n\r\n",
            "POST /echo HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
            "POST /echo HTTP/1.1\r\nContent-Length: 99999999999999999999\r\n\r\n",
            "POST /echo HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab",
            "POST /echo HTTP/1.1\r\nContent-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
            "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"})
    void refusesMalformedHttpAndCloses(String request) throws IOException {
        Wire wire = connect().send(request);
        assertThat(wire.read().text("code")).isEqualTo("invalid_request");
        assertThat(wire.atEnd()).isTrue();
    }

    @Test
    void mutatedAndCutOffStreamsLeaveNothingBehind() throws IOException, InterruptedException {
        HttpServer server = start(Limits.DEFAULT);
        byte[] stream = ("POST /echo HTTP/1.1\r\nContent-Length: 3\r\nExpect: 100-continue\r\n\r\nabc"
                + "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n"
                + "GET /names/%41/text?a=b HTTP/1.1\r\nAuthorization: Bearer admin\r\n\r\n").getBytes(UTF_8);
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            byte[] mutated = Arrays.copyOf(stream,
                    random.nextBoolean() ? stream.length : 1 + random.nextInt(stream.length));
            mutated[random.nextInt(mutated.length)] = random.nextBoolean()
                    ? (byte) random.nextInt()
                    : stream[random.nextInt(stream.length)];
            try (Socket socket = new Socket(server.address().getAddress(), server.address().getPort())) {
                socket.getOutputStream().write(mutated);
                socket.shutdownOutput();
                assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).doesNotContain("HTTP/1.1 5");
            }
        }
        while (registry.get("payledger.http.in.flight").gauge().value() > 0) {
            Thread.sleep(10);
        }
        assertThat(registry.get("payledger.http.requests").tag("status", "400").counters()).isNotEmpty();
    }

    @Test
    void refusesOverlongHeaders() {
        assertThat(connect().call("GET", "/wait", "", "X: " + "x".repeat(20_000)).status()).isEqualTo(413);
    }

    @Test
    void routesByMethodAndDecodedSegment() throws IOException {
        Wire wire = connect();
        assertThat(wire.call("GET", "/names/fees%3Aa+b/text?x", "").body()).isEqualTo("fees:a+b");
        assertThat(wire.call("GET", "/names/%zz/text", "").status()).isEqualTo(400);
        assertThat(wire.call("GET", "/names/a/b/text", "").status()).isEqualTo(404);
        assertThat(wire.call("GET", "/names/text", "").status()).isEqualTo(404);
        assertThat(wire.call("PUT", "/echo", "body").headers()).containsEntry("Allow", "POST");
        assertThat(wire.send("HEAD /names/abc/text HTTP/1.1\r\n\r\n").readHead().headers())
                .containsEntry("Content-Length", "3");
        assertThat(wire.send("GET /names/old/text HTTP/1.0\r\n\r\n").read().body()).isEqualTo("old");
        assertThat(wire.atEnd()).isTrue();
    }

    @Test
    void checksEveryRequestsKey() {
        Wire wire = connect();
        assertThat(wire.call("GET", "/write", "", "Authorization: bearer admin").status()).isEqualTo(200);
        assertThat(wire.call("GET", "/write", "", "Authorization: bearer admim").status()).isEqualTo(401);
        assertThat(wire.call("GET", "/write", "", "Authorization: Bearer reader").status()).isEqualTo(403);
        assertThat(wire.call("GET", "/write", "").headers()).containsEntry("WWW-Authenticate", "Bearer");
    }

    @ParameterizedTest
    @CsvSource({"X: none, 401", "Authorization: Bearer wrong, 401", "Authorization: Bearer reader, 403"})
    void checksTheKeyBeforeTheBodyArrives(String header, int status) {
        Wire wire = connect().send("POST /upload HTTP/1.1\r\n" + header + "\r\nContent-Length: 900\r\n\r\nx");
        assertThat(wire.read().status()).isEqualTo(status);
        assertThat(registry.get("payledger.http.in.flight").gauge().value()).isZero();
        assertThat(wire.send(new byte[899]).call("POST", "/upload", "x", "Authorization: Bearer admin").status())
                .isEqualTo(200);
    }

    @Test
    void refusesAStrangersSlowUploadToMakeRoom() throws InterruptedException {
        HttpServer server = start(new Limits(10, 1000, 10, LONG, LONG));
        Wire slow = connect(server).send("POST /echo HTTP/1.1\r\nContent-Length: 900\r\n\r\n" + "x".repeat(500));
        while (registry.get("payledger.http.in.flight").gauge().value() < 500) {
            Thread.sleep(1);
        }
        assertThat(connect(server).call("POST", "/echo", "x".repeat(500)).status()).isEqualTo(200);
        assertThat(slow.read().status()).isEqualTo(429);
    }

    @Test
    void tellsAHandlerThatItsCallerHasGone() throws InterruptedException {
        Wire wire = connect().send(WAIT);
        Request request = requests.take();
        assertThat(request.eventLoop().submit(request::wanted).sync().getNow()).isTrue();
        wire.close();
        while (request.eventLoop().submit(request::wanted).sync().getNow()) {
            Thread.sleep(1);
        }
    }

    @Test
    void knowsAKeyThatItHasWorkedOnButNotOneThatAShardRefused() throws InterruptedException {
        Wire wire = connect();
        String request = "GET /keyed HTTP/1.1\r\nAuthorization: Bearer reader\r\nIdempotency-Key: k\r\n\r\n";
        List<Boolean> repeats = new ArrayList<>();
        for (boolean overloaded : List.of(true, false, false)) {
            wire.send(request);
            repeats.add(requests.take().repeats());
            waiting.take().completeExceptionally(new Unavailable("not now", overloaded));
            wire.read();
        }
        assertThat(repeats).containsExactly(false, false, true);
    }

    @Test
    void refusesWorkBeyondItsBudgetUntilSomeFinishes() throws InterruptedException {
        HttpServer server = start(new Limits(10, 2 * Limits.REQUEST_OVERHEAD_BYTES, 10, LONG, LONG));
        Wire busy = connect(server).send(WAIT + WAIT);
        CompletableFuture<Response> first = waiting.take();
        CompletableFuture<Response> second = waiting.take();
        Wire other = connect(server);
        Wire.Answer refusal = other.call("POST", "/echo", "x");
        assertThat(refusal.status()).isEqualTo(429);
        assertThat(refusal.headers()).containsKey("Retry-After");
        assertThat(refusal.json().required("retryable").asBoolean()).isTrue();
        first.completeExceptionally(new Unavailable("no leader", false));
        second.completeExceptionally(new Unavailable("queue full", true));
        assertThat(List.of(busy.read().status(), busy.read().status())).containsExactly(503, 429);
        assertThat(other.call("POST", "/echo", "x").status()).isEqualTo(200);
    }

    @Test
    void turnsAwayConnectionsBeyondItsLimit() throws IOException {
        HttpServer server = start(new Limits(1, 1 << 20, 10, LONG, LONG));
        assertThat(connect(server).call("POST", "/echo", "x").status()).isEqualTo(200);
        Wire extra = connect(server);
        assertThat(extra.call("POST", "/echo", "x").status()).isEqualTo(429);
        assertThat(extra.atEnd()).isTrue();
    }

    @Test
    void closesStalledConnectionsAndFreesTheirBudget() throws IOException {
        HttpServer server = start(new Limits(10, 1000, 10, Duration.ofMillis(200), Duration.ofMillis(400)));
        Wire idle = connect(server);
        Wire slow = connect(server).send("POST /echo HTTP/1.1\r\nContent-Length: 900\r\n\r\n" + "x".repeat(500));
        assertThat(slow.atEnd()).isTrue();
        assertThat(idle.atEnd()).isTrue();
        assertThat(connect(server).call("POST", "/echo", "x".repeat(500)).status()).isEqualTo(200);
    }

    @Test
    void cutsOffACallerThatLeavesTooManyAnswersUnread() throws InterruptedException {
        HttpServer server = start(Limits.DEFAULT);
        connect(server).send(WAIT.repeat(200));
        Wire other = connect(server);
        Response large = new Response(200, "text/plain", new byte[1 << 20]);
        for (int i = 0; i < 200; i++) {
            waiting.take().complete(large);
            assertThat(other.call("POST", "/echo", "x").status()).isEqualTo(200);
        }
        assertThat(registry.get("payledger.http.connections").gauge().value()).isEqualTo(1);
    }

    @Test
    void finishesRequestsInFlightWhenItCloses() throws InterruptedException, IOException {
        HttpServer server = start(Limits.DEFAULT);
        Wire idle = connect(server);
        Wire busy = connect(server).send(WAIT);
        CompletableFuture<Response> answer = waiting.take();
        Thread closing = Thread.ofVirtual().start(server::close);
        assertThat(idle.atEnd()).isTrue();
        answer.complete(text("late"));
        assertThat(busy.read().body()).isEqualTo("late");
        closing.join();
    }
}
