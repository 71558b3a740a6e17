package org.payledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.http.RequestLog.NEVER;
import static org.payledger.server.http.RequestLog.SLOW_NANOS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.server.http.RequestLog.Steps;

class RequestLogTest {
    private static final String TRACE = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";

    private final List<String> lines = new ArrayList<>();
    private final RequestLog log = new RequestLog(lines::add);

    @Test
    void aLineHasTheStepsThatTheRequestReached() {
        log.write("POST /v1/payments", 201, TRACE, new Steps(0, 1_500_000, 400_000_000, 600_000_000), null);
        log.write("POST /v1/payments", 503, "", new Steps(0, 0, NEVER, 3_000_000_000L),
                Unavailable.ofSilent(7).blame());
        log.write("POST /v1/batch", 429, TRACE + " status=200", new Steps(0, NEVER, NEVER, 2_000_000_000), null);
        assertThat(lines).containsExactly(
                "Slow request: route=\"POST /v1/payments\" status=201 traceparent=" + TRACE
                        + " total_ms=600.0 queue_ms=1.5 reserve_key_ms=398.5 execute_ms=200.0",
                "Failed request: route=\"POST /v1/payments\" status=503 total_ms=3000.0 queue_ms=0.0 execute_ms=3000.0"
                        + " shard=7 reason=shard_silent",
                "Failed request: route=\"POST /v1/batch\" status=429 total_ms=2000.0 queue_ms=2000.0 reason=node_full");
    }

    @Test
    void aFloodGivesAFewLinesAndIsCountedInTheNext() {
        assertThat(IntStream.range(0, 1000).filter(log::admits)).hasSize(RequestLog.LINES_PER_SECOND);
        assertThat(log.admits(1_000_000_000)).isTrue();
        log.write("GET /v1/feed", 503, "", new Steps(0, NEVER, NEVER, 0), null);
        log.write("GET /v1/feed", 503, "", new Steps(0, NEVER, NEVER, 0), null);
        assertThat(lines.getFirst()).endsWith(" left_out=" + (1000 - RequestLog.LINES_PER_SECOND));
        assertThat(lines.getLast()).doesNotContain("left_out");
    }

    @Test
    void refusalsLongPollsAndHealthChecksAreNotLogged() {
        assertThat(RequestLog.isNotable(Lane.WRITES, 422, SLOW_NANOS - 1)).isFalse();
        assertThat(RequestLog.isNotable(Lane.LISTS, 200, 60 * SLOW_NANOS)).isFalse();
        assertThat(RequestLog.isNotable(Lane.PUBLIC, 503, 0)).isFalse();
        assertThat(RequestLog.isNotable(Lane.WRITES, 422, SLOW_NANOS)).isTrue();
        assertThat(RequestLog.isNotable(Lane.LISTS, 503, 0)).isTrue();
    }
}
