package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.net.Socket;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class HttpServerTest extends ServerFixture {
    @Test
    void answersPipelinedRequestsInOrderHoweverTheyFinish() throws InterruptedException {
        Wire wire = connect().send(WAIT + "GET /missing HTTP/1.1\r\nHost: t\r\n\r\n" + WAIT);
        CompletableFuture<Response> first = waiting.take();
        waiting.take().complete(text("third"));
        first.complete(text("first"));
        assertThat(wire.read().body()).isEqualTo("first");
        assertThat(wire.read().status()).isEqualTo(404);
        assertThat(wire.read().body()).isEqualTo("third");
        assertThat(registry.get("payledger.http.requests").tag("route", "GET /wait").counter().count()).isEqualTo(2);
    }

    @Test
    void answersALongPipelineWhole() {
        Wire wire = connect(start(Limits.DEFAULT));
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
        Wire wire = connect()
                .send("POST /echo HTTP/1.1\r\nHost: t\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n");
        assertThat(wire.read().status()).isEqualTo(100);
        assertThat(wire.send("2\r\nab\r\n1\r\nc\r\n0\r\n\r\n").read().body()).isEqualTo("abc");
    }

    @Test
    void readsLengthsThatArePaddedWithZeros() {
        Wire wire = connect();
        assertThat(wire.send("POST /echo HTTP/1.1\r\nHost: t\r\nContent-Length: %020d\r\n\r\nab".formatted(2)).read()
                .body()).isEqualTo("ab");
        wire.send("POST /echo HTTP/1.1\r\nHost: t\r\nTransfer-Encoding: chunked\r\n\r\n");
        assertThat(wire.send("%016x\r\nc\r\n%016x\r\n\r\n".formatted(1, 0)).read().body()).isEqualTo("c");
    }

    @Test
    void readsRequestsWhereverTheirBytesAreCut() {
        String requests = """

                POST /echo HTTP/1.1
                hOST:t
                X:\ta\tb\s
                content-length:\t2\s

                ab
                POST /echo HTTP/1.1
                Host: t
                Transfer-Encoding: Chunked

                0A;name="value"
                0123456789
                1
                !
                0
                Trailer: x

                """.replace("\n", "\r\n");
        Wire wire = connect();
        for (int cut = 1; cut < requests.length(); cut++) {
            wire.send(requests.substring(0, cut));
            loops.submit(() -> {}).syncUninterruptibly();
            wire.send(requests.substring(cut));
            assertThat(List.of(wire.read().body(), wire.read().body())).containsExactly("ab", "0123456789!");
        }
    }

    @Test
    void refusesALargeBodyBeforeItArrivesAndKeepsTheConnection() {
        Wire wire = connect().send("POST /echo HTTP/1.1\r\nHost: t\r\nContent-Length: 300000\r\n\r\n");
        assertThat(wire.read().text("code")).isEqualTo("too_large");
        assertThat(wire.send(new byte[300_000]).call("POST", "/echo", "next").body()).isEqualTo("next");
        wire.send("POST /echo HTTP/1.1\r\nHost: t\r\nTransfer-Encoding: chunked\r\n\r\n50000\r\n")
                .send(new byte[0x50000]);
        assertThat(wire.read().status()).isEqualTo(413);
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET /wait HTTP/1.1\r\n\r\n", "GET /wait HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n",
            "GET /wait HTTP/1.1\r\nHost: a b\r\n\r\n", "GET /wait HTTP/2.0\r\nHost: t\r\n\r\n",
            "POST /echo HTTP/1.1\r\nHost: t\r\nTransfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
            "nonsense\r\n\r\n", "GET /wait HTTP/x\r\n\r\n", "GET /wait HTTP/1.1\r\nHost: t\r\nno colon\r\n\r\n",
            "POST /echo HTTP/1.1\r\nHost: t\r\nContent-Length: -1\r\n\r\n",
            "POST /echo HTTP/1.1\r\nHost: t\r\nContent-Length: 99999999999999999999\r\n\r\n",
            "POST /echo HTTP/1.1\r\nHost: t\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab",
            "POST /echo HTTP/1.1\r\nHost: t\r\nContent-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
            "POST /echo HTTP/1.1\r\nHost: t\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n",
            "GET /wait HTTP/1.1\nHost: t\n\n", "GET /wait HTTP/1.1\r\nHost: t\rX: y\r\n\r\n",
            "GET /wait HTTP/1.1\r\nHost: t\r\nX: y\r\n z\r\n\r\n", "GET  /wait HTTP/1.1\r\nHost: t\r\n\r\n",
            "GET /wait HTTP/1.1\r\nHost: t\r\nX: \0\r\n\r\n", "GET /wait HTTP/1.11\r\nHost: t\r\n\r\n",
            "POST /echo HTTP/1.1\r\nHost: t\r\nContent-Length : 1\r\n\r\na",
            "POST /echo HTTP/1.1\r\nHost: t\r\nContent-Length: +1\r\n\r\na",
            "POST /echo HTTP/1.1\r\nHost: t\r\nContent-Length:\r\n\r\n",
            "POST /echo HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
            "POST /echo HTTP/1.1\r\nHost: t\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nab\r\n0\r\n\r\n",
            "POST /echo HTTP/1.1\r\nHost: t\r\nTransfer-Encoding: chunked\r\n\r\n1;x\na\r\n0\r\n\r\n",
            "POST /echo HTTP/1.1\r\nHost: t\r\nTransfer-Encoding: chunked\r\n\r\n10000000000000001\r\na\r\n"})
    void refusesMalformedHttpAndCloses(String request) throws IOException {
        Wire wire = connect().send(request);
        assertThat(wire.read().text("code")).isEqualTo("invalid_request");
        assertThat(wire.atEnd()).isTrue();
    }

    @Test
    void mutatedAndCutOffStreamsLeaveNothingBehind() throws IOException, InterruptedException {
        HttpServer server = start(Limits.DEFAULT);
        byte[] stream = ("POST /echo HTTP/1.1\r\nHost: t\r\nContent-Length: 3\r\nExpect: 100-continue\r\n\r\nabc"
                + "POST /echo HTTP/1.1\r\nHost: t\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n"
                + "GET /names/%41/text?a=b HTTP/1.1\r\nHost: t\r\nAuthorization: Bearer admin\r\n\r\n").getBytes(UTF_8);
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
        await(() -> inFlightBytes() == 0 && connections() == 0);
        assertThat(registry.get("payledger.http.requests").tag("status", "400").counters()).isNotEmpty();
    }

    @Test
    void refusesOverlongHeaders() {
        assertThat(connect().call("GET", "/wait", "", "X: " + "x".repeat(20_000)).status()).isEqualTo(413);
        assertThat(connect().call("GET", "/wait", "", "a:\r\n".repeat(1000) + "a:").status()).isEqualTo(413);
    }

    @Test
    void routesByMethodAndDecodedSegment() throws IOException {
        Wire wire = connect();
        assertThat(wire.call("GET", "/names/fees%3Aa+b/text?x", "").body()).isEqualTo("fees:a+b");
        assertThat(wire.call("GET", "/names/%zz/text", "").status()).isEqualTo(400);
        assertThat(wire.call("GET", "/names/a/b/text", "").status()).isEqualTo(404);
        assertThat(wire.call("GET", "/names/text", "").status()).isEqualTo(404);
        assertThat(wire.call("PUT", "/echo", "body").headers()).containsEntry("Allow", "POST, OPTIONS");
        assertThat(wire.send("HEAD /names/abc/text HTTP/1.1\r\nHost: t\r\n\r\n").readHead().headers())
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
        Wire wire = connect()
                .send("POST /upload HTTP/1.1\r\nHost: t\r\n" + header + "\r\nContent-Length: 900\r\n\r\nx");
        assertThat(wire.read().status()).isEqualTo(status);
        await(() -> inFlightBytes() == 0);
        assertThat(wire.send(new byte[899]).call("POST", "/upload", "x", "Authorization: Bearer admin").status())
                .isEqualTo(200);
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
    void answersACallerThatHasClosedItsHalf() throws IOException, InterruptedException {
        Wire wire = connect().send(WAIT + "GET /names/second/text HTTP/1.1\r\nHost: t\r\n\r\n").closeOutput();
        Request request = requests.take();
        await(() -> !request.eventLoop().submit(request::wanted).syncUninterruptibly().getNow());
        waiting.take().complete(text("first"));
        assertThat(List.of(wire.read().body(), wire.read().body())).containsExactly("first", "second");
        assertThat(wire.atEnd()).isTrue();
    }

    @Test
    void datesEveryAnswer() {
        Wire wire = connect();
        for (String path : List.of("/names/a/text", "/missing")) {
            assertThat(ZonedDateTime.parse(wire.call("GET", path, "").headers().get("Date"), RFC_1123_DATE_TIME))
                    .isCloseTo(ZonedDateTime.now(ZoneOffset.UTC), within(1, ChronoUnit.MINUTES));
        }
    }

    @Test
    void answersOptionsWithNoKey() {
        Wire wire = connect();
        Wire.Answer options = wire.call("OPTIONS", "/write", "");
        assertThat(options.status()).isEqualTo(200);
        assertThat(options.headers()).containsEntry("Allow", "GET, HEAD, OPTIONS");
        assertThat(wire.call("OPTIONS", "*", "").status()).isEqualTo(200);
        assertThat(wire.call("OPTIONS", "/missing", "").status()).isEqualTo(404);
    }

    @Test
    void givesOptionsTheStatusOfAHealthCheck() throws InterruptedException {
        Wire wire = connect().send("OPTIONS /health HTTP/1.0\r\n\r\n");
        waiting.take().completeExceptionally(Problem.unavailable("not yet"));
        assertThat(wire.read().status()).isEqualTo(503);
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
