package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requests that are behind others on their connection wait together. One after another, each test would take minutes. */
@Timeout(30)
@Tag("slow")
class QueuedCallsTest extends ServerFixture implements Authenticator {
    private static final int CALLS = 1000;
    private static final String CALL = "{\"id\":1,\"path\":\"/v1/slow\"}\n";
    private static final String REQUEST = new String(Wire.request("POST", "/v1/slow", new byte[0], ADMIN), ISO_8859_1);
    private static final Limits ROOM_FOR_ONE = new Limits(100, 64 << 20, 1, Duration.ofSeconds(10),
            Duration.ofSeconds(30), Duration.ofMinutes(5));

    private final AtomicInteger searches = new AtomicInteger();
    private volatile boolean current = true;
    private volatile long judgingNanos;

    @Override
    public Permission permissionOf(String key) {
        return Permission.ADMIN;
    }

    /** It is asked for each call, so it can make refusals slow. */
    @Override
    public long generation() {
        LockSupport.parkNanos(judgingNanos);
        return 0;
    }

    @Override
    public boolean isCurrent() {
        return current;
    }

    @Override
    public CompletableFuture<?> lookFor(String key) {
        searches.incrementAndGet();
        return CompletableFuture.runAsync(() -> {
            throw Problem.unavailable("no shard answers");
        }, CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS));
    }

    private Wire openStream(Limits limits) throws IOException {
        return openStream(start(limits, loops, this));
    }

    private Wire openStream(HttpServer server) throws IOException {
        Wire wire = connect(server)
                .send("POST /v1/stream HTTP/1.1\r\nHost: t\r\nTransfer-Encoding: chunked\r\n" + ADMIN + "\r\n\r\n");
        assertThat(wire.readHead().status()).isEqualTo(200);
        return wire;
    }

    private static void call(Wire stream, int times) {
        stream.send(Integer.toHexString(times * CALL.length()) + "\r\n" + CALL.repeat(times) + "\r\n");
    }

    private static Stream<String> answers(Wire stream, int most) {
        return Stream.generate(stream::readChunk).takeWhile(chunk -> !chunk.isEmpty()).flatMap(String::lines)
                .limit(most);
    }

    @Test
    void aNodeThatSendsItsCallersElsewhereEndsAStreamWithoutWaitingForItsCalls() throws IOException {
        HttpServer server = start(Limits.DEFAULT, loops, this);
        Wire stream = openStream(server);
        call(stream, 1);
        await(() -> !waiting.isEmpty());
        server.releaseCallers();
        assertThat(stream.atEnd()).isTrue();
    }

    @Test
    void aStreamThroughANodeThatCannotConfirmItsKeyIsRefusedUntilItCan() throws IOException, InterruptedException {
        Wire stream = openStream(Limits.DEFAULT);
        current = false;
        call(stream, CALLS);
        assertThat(answers(stream, CALLS)).hasSize(CALLS).allMatch(line -> line.contains("\"status\":503"));
        current = true;
        call(stream, 1);
        waiting.take().complete(Response.of(200, "done"));
        assertThat(stream.readChunk()).contains("\"status\":200");
    }

    @Test
    void aPipelineSharesAFailedSearchForItsKeyAndALaterRequestHasItsOwn() {
        current = false;
        Wire wire = connect(start(Limits.DEFAULT, loops, this)).send(REQUEST.repeat(CALLS));
        assertThat(Stream.generate(wire::read).limit(CALLS)).allMatch(answer -> answer.status() == 503);
        int before = searches.get();
        assertThat(Stream.generate(() -> wire.send(REQUEST).read()).limit(2))
                .allMatch(answer -> answer.status() == 503);
        assertThat(searches).hasValueGreaterThan(before);
    }

    @Test
    void theCallsOfAStreamThatFindNoRoomAreRefusedTogether() throws IOException, InterruptedException {
        Wire stream = openStream(ROOM_FOR_ONE);
        call(stream, 1);
        requests.take();
        call(stream, CALLS);
        assertThat(answers(stream, CALLS)).hasSize(CALLS).allMatch(line -> line.contains("\"status\":429"));
    }

    @Test
    void aStreamWithMoreLateCallsThanThereIsTimeToRefuseEndsOnceThoseUnderWayAreAnswered()
            throws IOException, InterruptedException {
        Wire stream = openStream(ROOM_FOR_ONE);
        call(stream, 1);
        CompletableFuture<Response> underWay = waiting.take();
        int calls = 5 * CALLS;
        judgingNanos = TimeUnit.MILLISECONDS.toNanos(1);
        call(stream, calls);
        await(() -> inFlightBytes() > calls * CALL.length());
        loops.execute(() -> new CompletableFuture<Boolean>().completeOnTimeout(true, 3, TimeUnit.SECONDS).join());
        await(() -> inFlightBytes() < calls * CALL.length() / 2.0 + Socket.READ_BYTES);
        underWay.complete(Response.of(200, "done"));

        List<String> answers = answers(stream, calls).toList();
        assertThat(answers).hasSizeLessThan(calls).last().asString().contains("\"status\":200");
        assertThat(answers.subList(0, answers.size() - 1)).isNotEmpty()
                .allMatch(line -> line.contains("\"status\":429"));
        assertThat(stream.atEnd()).isTrue();
    }

    @Test
    void theRequestsOfAPipelineThatFindNoRoomAreRefusedTogether() throws InterruptedException {
        HttpServer server = start(ROOM_FOR_ONE, loops, this);
        connect(server).send(REQUEST);
        requests.take();
        Wire wire = connect(server).send(REQUEST.repeat(CALLS));
        assertThat(Stream.generate(wire::read).limit(CALLS)).allMatch(answer -> answer.status() == 429);
    }
}
