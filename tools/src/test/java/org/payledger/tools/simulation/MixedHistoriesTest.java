package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.server.shipping.ArchiveTerms;

/** A restore takes all its shards from one side of each forced quorum. */
final class MixedHistoriesTest {
    @Test
    void aShardIsNotRestoredBesideOneThatHasHeardFromItsUnarchivedSurvivor() {
        try (var archive = new ArchiveScript(Plan.calm(3, 3, 2))) {
            Script script = archive.script;
            archive.depositAndShip();
            script.kill(2);
            script.runFor(60);
            archive.depositAndShip();
            script.kill(0, 1);
            archive.cluster.machine(2).shiftClock(Duration.ofMinutes(-1));
            archive.bucket.failing.put(2, 1.0);
            script.start(2);
            script.terms = ArchiveTerms.WITHOUT;
            script.force(2, 0, 1);
            long after = archive.deposit();
            archive.bucket.failing.clear();
            script.runFor(10);
            long later = archive.deposit();
            script.runFor(10);
            archive.store.objects.keySet().removeIf(name -> name.matches(".*/(shard|spare)-0/[0-9]+-1-.*"));

            for (long time : List.of(after, later))
                assertThatThrownBy(() -> archive.planner().at(time)).hasMessageContaining("cannot be restored");
        }
    }

    @Test
    void aTimeBeforeAForcedQuorumIsRestoredThoughAnotherShardsChunkGoesOnBeyondThat() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm(6, 3, 2))) {
            Script script = archive.script;
            List<Integer> forced = archive.cluster.map().holdersOf(1);
            archive.depositAndShip();
            archive.cluster.map().holdersOf(0).forEach(node -> archive.bucket.failing.put(node, 1.0));
            script.runFor(10);
            long before = archive.deposit();
            script.runFor(10);
            script.kill(forced.get(1), forced.get(2));
            script.forceWithMap(forced.getFirst(), 1);
            archive.cluster.demand("the mending", archive.cluster::isMended);
            archive.bucket.failing.clear();
            archive.depositAndShip();

            assertThat(archive.balanceAt(before)).isEqualTo(2);
        }
    }
}
