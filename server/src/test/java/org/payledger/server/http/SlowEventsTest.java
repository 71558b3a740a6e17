package org.payledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Requests of several {@linkplain Request#expectLengths lengths}, such as Stripe's events, while the shards keep them waiting. */
class SlowEventsTest extends ServerFixture {
    private static final int EVENT_BYTES = 40_000;

    /** Together they cost five times the room of their lane. */
    @Test
    void allStartThoughNoneHasFinished() throws InterruptedException {
        HttpServer server = start(Limits.DEFAULT);
        List<Wire> wires = new ArrayList<>();
        for (int i = 0; i < 64; i++) {
            wires.add(connect(server).send(Wire.request("POST", "/event", new byte[EVENT_BYTES])));
            assertThat(requests.poll(20, TimeUnit.SECONDS)).as("event %d", i).isNotNull();
        }
        for (Wire wire : wires) {
            waiting.take().complete(text("done"));
            assertThat(wire.read().status()).isEqualTo(200);
        }
    }
}
