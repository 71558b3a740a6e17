package org.payledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Unavailable;

/** Callers that ask for too much, read too little or stop halfway, and what the others get meanwhile. */
@Timeout(60)
@Tag("slow")
class GreedyCallersTest extends ServerFixture {
    private static final Duration LONG = Duration.ofMinutes(1);
    private static final Duration SHORT = Duration.ofMillis(200);
    private static final int MEMORY = 12 << 20;
    private static final int ROOM = Limits.DEFAULT.roomBytes();
    private static final String PAGE = "GET /page HTTP/1.1\r\nHost: t\r\n" + READER + "\r\n\r\n";
    private static final String FILE = "GET /file HTTP/1.1\r\nHost: t\r\n\r\n";
    private static final String UNFINISHED = "GET /wait HTTP/1.1\r\nHost: t\r\nX: ";

    private static int write(Wire wire) {
        return wire.call("POST", "/upload", "x", ADMIN).status();
    }

    @Test
    void runsAFewPipelinedPagesBesidePaymentsAndRefusesThoseThatGoStale() {
        HttpServer server = start(Limits.DEFAULT);
        for (int i = 0; i < 24; i++) {
            connect(server).send(PAGE.repeat(300));
        }
        await(() -> waiting.size() == 4);
        assertThat(write(connect(server))).isEqualTo(200);
        Wire late = connect(server).send(PAGE);
        assertThat(late.read().status()).isEqualTo(429);
        assertThat(waiting).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPageThatFindsNoRoomMakesWayForAWriteBehindIt(boolean together) throws InterruptedException {
        HttpServer server = start(new Limits(10, MEMORY, 1, LONG, LONG, LONG));
        connect(server).send(PAGE);
        await(() -> waiting.size() == 1);
        Wire mixed = connect(server);
        List<String> parts = List.of(PAGE, "GET /names/x/text HTTP/1.1\r\nHost: t\r\n\r\n",
                "POST /upload HTTP/1.1\r\nHost: t\r\nContent-Length: 0\r\n" + ADMIN + "\r\n\r\n");
        for (String part : together ? List.of(String.join("", parts)) : parts) {
            mixed.send(part);
            Thread.sleep(20);
        }

        Wire.Answer page = mixed.read();
        assertThat(page.body()).contains("a write is pipelined behind it");
        assertThat(List.of(page.status(), mixed.read().status(), mixed.read().status())).containsExactly(429, 200, 200);
    }

    @Test
    void theTimeForWhichANodeWasIdleIsNoPartOfAWait() throws InterruptedException {
        Duration wait = Duration.ofSeconds(2);
        HttpServer server = start(new Limits(10, MEMORY, 1, LONG, LONG, LONG));
        Wire known = connect(server);
        assertThat(write(known)).isEqualTo(200);
        connect(server).send(PAGE);
        await(() -> waiting.size() == 1);
        Thread.sleep(wait);
        long sent = System.nanoTime();
        assertThat(known.send(PAGE).read().status()).isEqualTo(429);
        assertThat(Duration.ofNanos(System.nanoTime() - sent)).isGreaterThanOrEqualTo(wait);
    }

    @Test
    void refusesWorkThatFindsNoRoomAndServesAgainAtOnce() throws InterruptedException {
        HttpServer server = start(new Limits(10, MEMORY, 1, LONG, LONG, LONG));
        Wire busy = connect(server).send(Wire.request("POST", "/slow", new byte[0], ADMIN));
        CompletableFuture<Response> first = waiting.take();
        Wire other = connect(server);
        Wire.Answer refusal = other.call("POST", "/upload", "x", ADMIN);
        assertThat(refusal.status()).isEqualTo(429);
        assertThat(refusal.headers()).containsKey("Retry-After");
        assertThat(refusal.json().required("retryable").asBoolean()).isTrue();
        assertThat(other.call("GET", "/names/probe/text", "").status()).isEqualTo(200);
        first.completeExceptionally(new Unavailable("no leader", false));
        assertThat(busy.read().status()).isEqualTo(503);
        assertThat(write(other)).isEqualTo(200);
    }

    @Test
    void makesNoMoreAnswersForCallersThatDoNotReadAndBoundsTheirMemory() {
        HttpServer server = start(new Limits(1000, MEMORY, ROOM, LONG, LONG, LONG));
        Wire honest = connect(server);
        for (int i = 1; i <= 100; i++) {
            connect(server).send(FILE.repeat(100));
            int readers = i;
            await(() -> filesServed.get() >= readers);
            assertThat(write(honest)).isEqualTo(200);
        }
        assertThat(filesServed.get()).isLessThan(300);
        await(() -> inFlightBytes() <= MEMORY && connections() < 20);
    }

    @Test
    void refusesTheSlowestUploadToMakeRoom() {
        // Three uploads fit, together with the bytes of each that wait to be parsed. Four never do.
        HttpServer server = start(new Limits(10, 14_000_000, ROOM, LONG, LONG, LONG));
        List<Wire> uploads = new ArrayList<>();
        for (int i = 0; i < 4; i++) {
            // The kernel takes megabytes at once, so without this the node could meet the uploads in any order.
            int sent = i;
            await(() -> inFlightBytes() >= sent * 4e6);
            uploads.add(connect(server).send("POST /large HTTP/1.1\r\nHost: t\r\nContent-Length: 4000001\r\n\r\n")
                    .send(new byte[4_000_000]));
        }
        assertThat(uploads.getFirst().read().status()).isEqualTo(429);
        assertThat(uploads.getLast().send("x").read().status()).isEqualTo(200);
    }

    @Test
    void uploadsShareOneLimitHoweverManyEventLoopsThereAre() {
        EventLoopGroup many = new MultiThreadIoEventLoopGroup(8, NioIoHandler.newFactory());
        try (HttpServer server = start(new Limits(100, 2 * MEMORY, ROOM, LONG, LONG, LONG), many,
                _ -> Permission.PUBLIC)) {
            List<Wire> uploads = new ArrayList<>();
            for (int i = 0; i < 16; i++) {
                uploads.add(connect(server).send("POST /large HTTP/1.1\r\nHost: t\r\nContent-Length: 4000001\r\n\r\n")
                        .send(new byte[4_000_000]));
            }
            // Each upload has either been refused or is held whole.
            await(() -> inFlightBytes() >= 4e6 * (uploads.size() - refusals()));
            await(() -> inFlightBytes() <= 2 * MEMORY || refusals() == 0);
            assertThat(inFlightBytes()).isLessThanOrEqualTo(2 * MEMORY);
            uploads.forEach(Wire::close);
        } finally {
            // The fixture closes the server again, which needs its loops until then.
            loops.terminationFuture().addListener(_ -> many.shutdownGracefully(0, 5, TimeUnit.SECONDS));
        }
    }

    private double refusals() {
        return registry.find("payledger.http.requests").tag("status", "429").counters().stream()
                .mapToDouble(Counter::count).sum();
    }

    @Test
    void callersWithNoKeyCannotCrowdOutTheRest() throws IOException {
        HttpServer server = start(new Limits(32, MEMORY, ROOM, LONG, LONG, LONG));
        Wire early = connect(server);
        assertThat(write(early)).isEqualTo(200);
        Wire first = connect(server);
        for (int i = 0; i < 200; i++) {
            connect(server).send(UNFINISHED);
        }
        assertThat(write(connect(server))).isEqualTo(200);
        assertThat(connect(server).call("GET", "/names/probe/text", "").status()).isEqualTo(200);
        assertThat(write(early)).isEqualTo(200);
        assertThat(first.atEnd()).isTrue();
        await(() -> connections() <= 32);
    }

    @Test
    void idleConnectionsGiveWayToArrivingRequestsUntilHalfAreLeft() throws InterruptedException {
        HttpServer server = start(new Limits(32, MEMORY, ROOM, LONG, LONG, LONG));
        List<Wire> idle = Stream.generate(() -> connect(server)).limit(32).toList();
        idle.forEach(wire -> assertThat(write(wire)).isEqualTo(200));
        Thread.sleep(1_100);
        List<Wire> arriving = Stream.generate(() -> beginUpload(server)).limit(16).toList();
        beginUpload(server);
        assertThat(arriving.getFirst().read().status()).isEqualTo(429);
        arriving.subList(1, 16).forEach(wire -> assertThat(wire.send("x").read().status()).isEqualTo(200));
        idle.subList(16, 32).forEach(wire -> assertThat(write(wire)).isEqualTo(200));
    }

    @Test
    void writesThatHaveLongBeenUnderWayLeaveRoomOnlyWhileAShardIsToBlame() {
        HttpServer server = start(new Limits(32, MEMORY, 100, LONG, LONG, LONG));
        connect(server).send("POST /slow HTTP/1.1\r\nHost: t\r\n" + ADMIN + "\r\n\r\n");
        await(() -> waiting.size() == 1);
        assertThat(write(connect(server))).isEqualTo(429);
        ledger.silence(0);
        assertThat(write(connect(server))).isEqualTo(200);
    }

    /** Connections go to the two loops in turn, so all the idle ones are on one. */
    @Test
    void anIdleConnectionOfAnyEventLoopGivesWay() throws InterruptedException {
        EventLoopGroup two = new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
        try (HttpServer server = start(new Limits(32, 2 * MEMORY, ROOM, LONG, LONG, LONG), two,
                _ -> Permission.ADMIN)) {
            for (int i = 0; i < 16; i++) {
                assertThat(write(connect(server))).isEqualTo(200);
                connect(server).send("POST /slow HTTP/1.1\r\nHost: t\r\n" + ADMIN + "\r\n\r\n");
            }
            await(() -> waiting.size() == 16);
            Thread.sleep(1_100);
            List<Wire> arriving = Stream.generate(() -> beginUpload(server)).limit(8).toList();
            arriving.forEach(wire -> assertThat(wire.send("x").read().status()).isEqualTo(200));
            waiting.forEach(answer -> answer.complete(text("over")));
        } finally {
            loops.terminationFuture().addListener(_ -> two.shutdownGracefully(0, 5, TimeUnit.SECONDS));
        }
    }

    private Wire beginUpload(HttpServer server) {
        Wire wire = connect(server)
                .send("POST /echo HTTP/1.1\r\nHost: t\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n");
        assertThat(wire.read().status()).isEqualTo(100);
        return wire;
    }

    @Test
    void turnsAwayANewcomerWhenEveryConnectionIsAtWork() throws IOException, InterruptedException {
        HttpServer server = start(new Limits(1, MEMORY, ROOM, LONG, LONG, LONG));
        Wire busy = connect(server).send(PAGE);
        CompletableFuture<Response> page = waiting.take();
        Wire extra = connect(server);
        assertThat(write(extra)).isEqualTo(429);
        assertThat(extra.atEnd()).isTrue();
        page.complete(text("rows"));
        assertThat(busy.read().body()).isEqualTo("rows");
    }

    @Test
    void closesStalledConnectionsButNotThoseThatWaitForTheNode() throws InterruptedException {
        HttpServer server = start(new Limits(10, MEMORY, ROOM, Duration.ofSeconds(1), SHORT, LONG));
        Wire patient = connect(server).send(PAGE);
        CompletableFuture<Response> page = waiting.take();
        connect(server);
        connect(server).send(UNFINISHED);
        connect(server).send("POST /echo HTTP/1.1\r\nHost: t\r\nContent-Length: 900\r\n\r\nx");
        connect(server).send(FILE.repeat(100));
        await(() -> filesServed.get() > 0 && connections() == 1);
        page.complete(text("rows"));
        assertThat(patient.read().body()).isEqualTo("rows");
        await(() -> inFlightBytes() == 0);
    }

    @Test
    void letsTheEventLoopDoOtherWorkWhileRequestsWait() {
        AtomicInteger turnsBetween = new AtomicInteger();
        Wire wire = connect();
        loops.execute(new Runnable() {
            @Override
            public void run() {
                if (filesServed.get() > 0) return;
                if (!registry.find("payledger.http.requests").counters().isEmpty()) turnsBetween.incrementAndGet();
                loops.schedule(this, 0, TimeUnit.SECONDS);
            }
        });
        wire.send("GET /names/a/text HTTP/1.1\r\nHost: t\r\n\r\n".repeat(2000) + FILE);
        for (int i = 0; i <= 2000; i++) {
            assertThat(wire.read().status()).isEqualTo(200);
        }
        assertThat(turnsBetween.get()).isPositive();
    }
}
