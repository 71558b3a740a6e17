package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.ReadAccount;

/** Counts the round trips of a busy shard whose replicas are far apart. */
final class RoundTripsTest {
    private static final Duration ROUND_TRIP = Duration.ofMillis(80);

    @Test
    void aWriteAndAReadOfWhatEveryWriteChangesEachTakeOneRoundTrip() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.callers.await(new OpenAccount("shop", "merchant", "USD", 0, 0));
            script.callers.await(new OpenAccount("ann", "customer", "USD", 1_000_000, 0));
            cluster.simulation.network().setSteadyDelay(ROUND_TRIP.dividedBy(2));
            // A leader remembers how near its followers have been.
            script.kill(0, 1, 2);
            script.start(0, 1, 2);
            script.awaitWell();
            script.runFor(10);
            int leader = cluster.leadersOf(0).getFirst();
            List<Double> writes = new ArrayList<>();
            List<Double> reads = new ArrayList<>();
            for (int i = 0; i < 300; i++) {
                time(script, leader, new Pay("sale" + i, "ann", "shop", 1, 0, "USD", null), writes);
                time(script, leader, new ReadAccount("shop", null), reads);
                cluster.scheduler.runFor(Duration.ofMillis(3));
            }
            script.runFor(1);
            // The simulated callers give up one call in eight, and now and then are slow to send one.
            for (List<Double> trips : List.of(writes, reads)) {
                assertThat(trips).allMatch(count -> count >= 1);
                assertThat(trips).filteredOn(count -> count < 1.2).hasSizeGreaterThan(225);
            }
        }
    }

    private static void time(Script script, int node, Operation operation, List<Double> roundTrips) {
        long start = script.cluster.scheduler.nowNanos();
        script.callers.once(node, operation).thenAccept(reply -> {
            if (reply.succeeded())
                roundTrips.add((double) (script.cluster.scheduler.nowNanos() - start) / ROUND_TRIP.toNanos());
        });
    }
}
