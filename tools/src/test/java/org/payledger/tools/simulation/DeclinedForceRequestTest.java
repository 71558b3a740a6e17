package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The nodes 0 and 1 return just before node 2 would have obeyed its force request. All times are simulated. */
final class DeclinedForceRequestTest {
    @Test
    void aForceRequestThatIsDeclinedAtTheLastMomentLeavesNoFence() throws IOException {
        Duration untilObeyed;
        try (var archive = new ArchiveScript(Plan.calm())) {
            raiseFence(archive);
            long fenced = archive.cluster.scheduler.nowNanos();
            archive.script.assertObeyed(2, 0);
            untilObeyed = Duration.ofNanos(archive.cluster.scheduler.nowNanos() - fenced);
        }
        for (int earlyMillis = 200; earlyMillis > 0; earlyMillis -= 5) {
            try (var archive = new ArchiveScript(Plan.calm())) {
                Cluster cluster = archive.cluster;
                raiseFence(archive);
                cluster.scheduler.runFor(untilObeyed.minusMillis(earlyMillis));
                archive.script.start(0, 1);
                boolean isLed = cluster.await(() -> !cluster.leadersOf(0).isEmpty(), Duration.ofSeconds(60));
                assertThat(isLed).as("a leader, with %s", archive.script.problem(2, 0)).isTrue();
            }
        }
    }

    private static void raiseFence(ArchiveScript archive) throws IOException {
        archive.depositAndShip();
        archive.script.runFor(2);
        archive.script.awaitWell();
        archive.script.kill(0, 1);
        archive.ask(2, 0);
        archive.script.requestForceWithMap(2, 0);
        archive.cluster.demand("the fence", () -> !archive.store.namesWith("/claims/").isEmpty());
    }
}
