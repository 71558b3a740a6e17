package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.ForceRequest;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.shipping.ArchiveTerms;

/** What may change while a request to force a quorum waits for another shard's. */
final class WaitingForceRequestTest {
    @Test
    void aSurvivorThatReturnsMeanwhileKeepsWhatTheArchiveLacks() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm(3, 3, 2))) {
            Script script = archive.script;
            int shard = archive.cluster.map().slots().shardOf(SlotMap.slotOf("ann"));
            archive.depositAndShip();
            script.kill(1, 2);
            script.forceWithMap(0, 0, 1);
            archive.depositAndShip();
            archive.bucket.failing.put(0, 1.0);
            archive.deposit();
            archive.cluster.machine(0).losePower();
            archive.bucket.failing.clear();

            script.start(1);
            script.runFor(2);
            archive.fetchCopy(1, shard);
            script.requestForceWithMap(1, shard);
            script.runFor(15);
            assertThat(script.problem(1, shard)).contains(ForceRequest.WAITS);
            script.start(0);
            script.requestForceWithMap(0, 1 - shard);
            script.runFor(15);
            String problem = script.problem(1, shard);
            script.requestForceWithMap(0, shard);

            assertThat(script.balance("ann")).isEqualTo(3);
            assertThat(problem).contains(ForceRequest.DECLINED, "node 0 has more of its log");
        }
    }

    /** The first force request is obeyed beside what the second copy held then, and the archive has moves of slots that both lacked. */
    @Test
    void aForceRequestThatWasCountedOnWithoutTheArchiveCanBeRepeatedWithIt() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            Script script = archive.script;
            Cluster cluster = archive.cluster;
            script.addACell();
            script.awaitWell();
            script.change(0, map -> map.withShards(2));
            cluster.demand("the first move", () -> cluster.map().slots().shards() == 2);
            script.kill(0, 3);
            cluster.demand("the other moves", () -> cluster.map().areSlotsEven());
            archive.depositAndShip();
            script.kill(1, 2, 4, 5);
            script.start(0, 3);

            script.terms = ArchiveTerms.WITHOUT;
            script.requestForceWithMap(0, 0);
            script.requestForceWithMap(3, 1);
            cluster.demand("one forced quorum", () -> wasForced(cluster, 0) || wasForced(cluster, 1));
            int late = wasForced(cluster, 0) ? 1 : 0;
            script.kill(3 * late);
            script.start(3 * late);
            script.runFor(8);

            script.prefer(null);
            archive.fetchCopy(3 * late, late);
            script.forceWithMap(3 * late, late);
            cluster.demand("the mending", cluster::isMended);
        }
    }

    /** The new shard has to stop short of a move from the forced one. The third then remembers later moves that the new one lacks. */
    @Test
    void twoShardsThatHaveYetToObeyComeToFitEachOtherToo() throws IOException {
        for (long seed = 1; !comeToFitIfAnOldShardObeysFirst(seed); seed++)
            assertThat(seed).as("seeds in which the new shard obeys first").isLessThan(10);
    }

    private static boolean comeToFitIfAnOldShardObeysFirst(long seed) throws IOException {
        try (var archive = new ArchiveScript(seed, Plan.calm(3, 3, 2), ClusterMap.FORMAT)) {
            Script script = archive.script;
            Cluster cluster = archive.cluster;
            archive.depositAndShip();
            script.change(0, map -> map.withShards(3));
            cluster.demand("the first move", () -> cluster.map().slots().shards() == 3);
            script.kill(2);
            cluster.demand("the other moves", () -> cluster.map().areSlotsEven());
            archive.depositAndShip();
            script.kill(0, 1);
            script.start(2);

            script.terms = ArchiveTerms.WITHOUT;
            script.requestForceWithMap(2, 0, 1, 2);
            assertThat(cluster.scheduler.runUntil(() -> unforcedOn(cluster, 2).size() < 3, Duration.ofSeconds(30)))
                    .isTrue();
            script.kill(2);
            List<Integer> late = unforcedOn(cluster, 2);
            assertThat(late).hasSize(2);
            if (!late.contains(2)) return false;
            script.start(2);
            script.runFor(8);

            script.prefer(null);
            for (int shard : List.of(late.getFirst(), 2, late.getFirst()))
                archive.fetchCopy(2, shard);
            script.forceWithMap(2, 0, 1, 2);
            cluster.demand("the mending", cluster::isMended);
            assertThat(script.balance("ann")).isOne();
            return true;
        }
    }

    private static List<Integer> unforcedOn(Cluster cluster, int node) {
        return IntStream.range(0, cluster.map().placements().size())
                .filter(shard -> cluster.lineages.logOf(new Holder(node, shard)).lineage().forcedQuorums() == 0).boxed()
                .toList();
    }

    private static boolean wasForced(Cluster cluster, int shard) {
        return cluster.lineages.logOf(new Holder(3 * shard, shard)).lineage().forcedQuorums() > 0;
    }
}
