package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The nodes 0 and 1 return just before node 2 would have obeyed its order. All times are simulated. */
final class DeclinedOrderTest {
    @Test
    void anOrderThatIsDeclinedAtTheLastMomentLeavesNoClaim() throws IOException {
        Duration untilObeyed;
        try (var archive = new ArchiveScript(Plan.calm())) {
            claim(archive);
            long claimed = archive.cluster.scheduler.nowNanos();
            archive.script.assertObeyed(2, 0);
            untilObeyed = Duration.ofNanos(archive.cluster.scheduler.nowNanos() - claimed);
        }
        for (int earlyMillis = 200; earlyMillis > 0; earlyMillis -= 5) {
            try (var archive = new ArchiveScript(Plan.calm())) {
                Cluster cluster = archive.cluster;
                claim(archive);
                cluster.scheduler.runFor(untilObeyed.minusMillis(earlyMillis));
                archive.script.start(0, 1);
                boolean isLed = cluster.await(() -> !cluster.leadersOf(0).isEmpty(), Duration.ofSeconds(60));
                assertThat(isLed).as("a leader, with %s", archive.script.problem(2, 0)).isTrue();
            }
        }
    }

    private static void claim(ArchiveScript archive) throws IOException {
        archive.depositAndShip();
        archive.script.runFor(2);
        archive.script.awaitWell();
        archive.script.kill(0, 1);
        archive.ask(2, 0);
        archive.script.orderWithMap(2, 0);
        archive.cluster.demand("the claim", () -> !archive.store.namesWith("/claims/").isEmpty());
    }
}
