package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clocks are put right one at a time, while the nodes run. */
final class OneWrongClockTest extends LedgerTimeScript {
    @ParameterizedTest
    @CsvSource({"8, false", "-8, false", "8, true"})
    void aLeadersClockThatIsSlewedChangesNeitherAHoldsLifeNorLedgerTime(int behindSeconds, boolean besideADeadNode) {
        Cluster cluster = started(Plan.calm());
        int leader = cluster.leadersOf(0).getFirst();
        cluster.machine(leader).shiftClock(Duration.ofSeconds(-behindSeconds));
        long expiry = placeHold(cluster);
        if (besideADeadNode) cluster.machine((leader + 2) % 3).kill();
        for (int step = 0; step < 8000; step++) {
            cluster.scheduler.runFor(Duration.ofMillis(12));
            cluster.machine(leader).slewClocks(Duration.ofMillis(Integer.signum(behindSeconds)));
        }
        assertThat(cluster.leadersOf(0)).containsExactly(leader);
        long time = call(cluster, gateway -> gateway.tick(0));
        assertThat(cluster.machine((leader + 1) % 3).wallMicros() - time).isBetween(-200_000L, 200_000L);
        assertHoldEndsAt(cluster, expiry);
    }

    @Test
    void aClockThatHasBeenCorrectedMakesNoMajorityWithTheNextWrongOne() {
        Cluster cluster = started(Plan.calm());
        for (int id : List.of(0, 1)) {
            cluster.machine(id).kill();
            cluster.machine(id).shiftClock(Duration.ofHours(-1));
            started(cluster);
            assertAllKnowTheTime(cluster);
            cluster.machine(id).shiftClock(Duration.ofHours(1));
            assertAllKnowTheTime(cluster);
        }
    }

    private static void assertAllKnowTheTime(Cluster cluster) {
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        for (NodeProcess node : cluster.running()) {
            assertThat(node.node().cluster().gossip().clockMicros() - cluster.machine(2).wallMicros())
                    .isBetween(-100_000L, 100_000L);
        }
    }
}
