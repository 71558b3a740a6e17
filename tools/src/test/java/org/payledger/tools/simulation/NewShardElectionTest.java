package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only its first election spares a new shard the archive. */
final class NewShardElectionTest extends ArchivedShard {
    private static final List<Integer> CELL = List.of(3, 4, 5);

    NewShardElectionTest() {
        script.addACell();
        script.awaitWell();
    }

    @Test
    void aClusterGrowsWhileItsArchiveIsDown() {
        cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));

        script.change(0, map -> map.withShards(2));
        script.awaitWell();

        assertThat(cluster.map().hasSlots(1)).isTrue();
    }

    @Test
    void disksWhoseMapStillCallsTheShardNewWaitForTheArchive() {
        script.change(0, map -> map.withShards(2));
        assertThat(cluster.scheduler.runUntil(() -> !cluster.leadersOf(1).isEmpty(), Duration.ofSeconds(60))).isTrue();
        var copies = CELL.stream().map(id -> cluster.machine(id).disk().snapshot()).toList();
        script.awaitWell();
        script.runFor(10);
        script.kill(0, 1, 2);
        for (int id : CELL) {
            cluster.machine(id).losePower();
            cluster.machine(id).disk().restore(copies.get(id - 3));
            cluster.invariants.excuseLoss(id);
            archive.bucket.failing.put(id, 1.0);
        }
        cluster.invariants.forgetStates(1, 0);

        script.start(3, 4, 5);

        assertThat(cluster.await(() -> !cluster.leadersOf(1).isEmpty(), Duration.ofSeconds(30))).as("a leader")
                .isFalse();
        assertThat(problems()).contains("skip-archive");
    }
}
