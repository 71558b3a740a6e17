package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.server.shipping.CopyRequest.Stage;

/** Node 2 is asked to force both shards, and dies when only one has obeyed. The other must then go on from that same copy. */
final class PartedFencesTest {
    @AutoClose
    private final ArchiveScript archive = new ArchiveScript(Plan.calm(3, 3, 2));
    private final Script script = archive.script;
    private final Cluster cluster = archive.cluster;

    PartedFencesTest() {
        archive.depositAndShip();
        script.runFor(2);
        script.awaitWell();
    }

    @Test
    void theLostNodesDoNotServeInItsPlace() {
        script.kill(0, 1);
        int other = requestBothAndDie();

        script.start(0, 1, 2);

        assertThat(cluster.await(() -> !cluster.leadersOf(other).isEmpty(), Duration.ofSeconds(30)))
                .as("a leader: %s", cluster).isFalse();
        assertServesOnceForced(other);
    }

    @Test
    void anEarlierSurvivorsArchivedLogDoesNotTakeItsPlace() throws IOException {
        script.kill(1, 2);
        script.forceWithMap(0, 0, 1);
        archive.depositAndShip();
        script.kill(0);
        cluster.invariants.excuseLoss(0);
        cluster.erase(0);
        cluster.invariants.forgetStates(0, 1);
        cluster.invariants.forgetStates(1, 1);
        script.start(2);
        script.terms = ArchiveTerms.WITHOUT;
        int other = requestBothAndDie();
        script.start(1, 2);
        script.prefer(null);

        assertThat(archive.ask(1, other).stage()).isEqualTo(Stage.UNDECIDED);
        script.prefer(ArchiveTerms.Preference.ARCHIVE);
        assertThat(archive.ask(1, other).stage()).isEqualTo(Stage.DONE);
        script.runFor(5);
        script.prefer(null);

        assertThat(archive.ask(2, other).stage()).isEqualTo(Stage.UNDECIDED);
        script.prefer(ArchiveTerms.Preference.REPLICA);
        assertServesOnceForced(other);
    }

    /** Returns the shard that has not obeyed. */
    private int requestBothAndDie() {
        script.requestForceWithMap(2, 0, 1);
        script.runFor(10);
        assertThat(cluster.scheduler.runUntil(() -> unforced().size() == 1, Duration.ofSeconds(20))).isTrue();
        script.kill(2);
        return unforced().getFirst();
    }

    private List<Integer> unforced() {
        return IntStream.of(0, 1)
                .filter(shard -> cluster.lineages.logOf(new Holder(2, shard)).lineage().forcedQuorums() == 0).boxed()
                .toList();
    }

    private void assertServesOnceForced(int shard) {
        script.kill(0, 1);
        script.forceWithMap(2, shard, 1 - shard);
        script.start(0, 1);
        script.awaitWell();
        cluster.demand("the mending", cluster::isMended);
        assertThat(script.balance("ann")).isOne();
    }
}
