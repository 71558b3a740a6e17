package org.payledger.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.protocol.UncheckedStop;
import org.payledger.server.http.Routes;

final class TimeRoutesTest {
    @Test
    void onlyARightClockPassesTheOperatorsCheck(@TempDir Path directory) {
        var ledger = new MemoryLedger(1);
        Instant now = Instant.ofEpochMilli(System.currentTimeMillis());
        var routes = new Routes();
        TimeRoutes.addTo(routes, () -> now.toEpochMilli() * 1000);
        try (TestNode node = new TestNode(ledger, directory, routes).withAccounts()) {
            String hold = node
                    .keyed("/v1/holds", "hold", "{'customer':'c','merchant':'m','amount':10,'currency':'USD'}").json()
                    .required("id").asString();
            ledger.handle(0, ShardPort.Access.START,
                    MemoryLedger.frameOf(new UncheckedStop(Long.MAX_VALUE, 0).replacing(Register.UNSET)));
            IntSupplier capture = () -> node.keyed("/v1/holds/" + hold + "/capture", "capture", "{'amount':10,'fee':0}")
                    .status();

            // A time alone proves nothing, since it may have been on its way for as long as the clocks are behind.
            assertThat(node.post("/v1/cluster/time", "{'to':'" + now + "'}").status()).isEqualTo(200);
            assertThat(capture.getAsInt()).isEqualTo(503);
            assertThat(node.post("/v1/cluster/time", "{'to':'" + now + "','clock':'" + now.minusSeconds(15) + "'}")
                    .json().toString())
                    .contains("correct whichever is wrong");
            assertThat(capture.getAsInt()).isEqualTo(503);
            node.post("/v1/cluster/time", "{'to':'" + now + "','clock':'" + now + "'}");
            assertThat(capture.getAsInt()).isEqualTo(201);
        }
    }
}
