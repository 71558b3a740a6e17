package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.payledger.simulator.Machine;
import org.payledger.simulator.Simulation;

/** Every clock jumps further ahead than a shard would follow by itself. */
final class LongJumpTest {
    private static final Duration YEAR = Duration.ofDays(365);

    @Test
    void aJumpOfAYearIsFollowedOnlyOnceItHasLastedTenMinutes() {
        var simulation = new Simulation(1);
        try (var diary = new Diary(simulation.scheduler(), _ -> {})) {
            var cluster = new Cluster(simulation, Plan.calm(), diary);
            cluster.ids().forEach(cluster::start);
            cluster.demand("a cluster that is well", cluster::isWell);
            // Ledger time is already ahead, so it will lag by less than the jump.
            long ahead = ChronoUnit.MICROS.between(Instant.EPOCH, Machine.START.plus(Duration.ofHours(2)));
            cluster.running().getFirst().enter(cluster.scheduler.random(), gateway -> gateway.advanceTime(ahead));
            cluster.ids().forEach(id -> cluster.machine(id).shiftClock(YEAR));

            cluster.scheduler.runFor(Duration.ofSeconds(590));
            assertThat(ledgerTime(cluster)).isBefore(Machine.START.plus(Duration.ofHours(3)));
            cluster.scheduler.runFor(Duration.ofSeconds(20));
            assertThat(ledgerTime(cluster)).isAfter(Machine.START.plus(YEAR));
        }
    }

    private static Instant ledgerTime(Cluster cluster) {
        var micros = new CompletableFuture<Long>();
        cluster.running().getFirst().enter(cluster.scheduler.random(),
                gateway -> gateway.snapshot().thenAccept(snapshot -> micros.complete(snapshot.asOf())));
        cluster.demand("a snapshot", micros::isDone);
        return Instant.EPOCH.plus(micros.join(), ChronoUnit.MICROS);
    }
}
