package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.ForceRequest;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.Extent;
import org.payledger.server.archive.RestorePlanner;
import org.payledger.server.archive.ShardArchive;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.server.shipping.CopyRequest;
import org.payledger.simulator.Machine;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Pay;

/** What the archive holds, and what the status says of it, through outages and losses. */
final class ShippingTest {
    private static Duration lagOf(ArchiveScript archive) {
        Instant until = Instant.parse(Objects.requireNonNull(archive.status().status().restorableUntil()));
        return Duration.between(until, Machine.START.plusNanos(archive.cluster.scheduler.nowNanos()));
    }

    @Test
    void anIdleArchiveStaysWithinTenSecondsThroughChangesOfLeaderAndGrowth() {
        try (var archive = new ArchiveScript(Plan.calm(3, 3, 2))) {
            archive.depositAndShip();
            for (int second = 0; second < 90; second++) {
                if (second % 20 == 3) archive.script.kill(archive.cluster.leadersOf(0).getFirst());
                if (second % 20 == 12) archive.cluster.stopped().forEach(archive.cluster::start);
                if (second == 56) archive.script.change(0, map -> map.withShards(4));
                archive.script.runFor(1);
                assertThat(lagOf(archive)).as("after %d s", second).isLessThan(Duration.ofSeconds(10));
            }
            assertThat(archive.cluster.map().slots().shards()).isEqualTo(4);
            assertThat(archive.status().status().gaps()).isEmpty();
        }
    }

    @Test
    void anArchiveBeginsThoughItsFirstChunkCouldHoldOnlyAnElection() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            archive.bucket.chunkBytes = 1;
            archive.cluster.ids().forEach(archive.script::kill);
            archive.cluster.ids().forEach(archive.cluster::start);

            assertThat(archive.balanceAt(archive.depositAndShip())).isEqualTo(1);
        }
    }

    @Test
    void aLeaderThatDiesBetweenTheEmptyCheckpointAndTheFirstChunkLeavesNoGap() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            long early = archive.depositAndShip();
            archive.cluster.ids().forEach(archive.script::kill);
            archive.store.namesWith("/log/").forEach(archive.store.objects::remove);
            archive.cluster.ids().forEach(archive.cluster::start);
            archive.depositAndShip();

            assertThat(archive.balanceAt(early)).isEqualTo(1);
        }
    }

    @Test
    void replicasKeepTheirLogThroughAnOutageOfSeveralCheckpoints() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            archive.depositAndShip();
            archive.cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
            long during = archive.deposit();
            archive.takeCheckpoints();
            assertThat(archive.problems())
                    .anyMatch(problem -> problem.contains("behind on the shards [0]: simulated:"));
            archive.script.kill(archive.cluster.leadersOf(0).getFirst());

            archive.bucket.failing.clear();
            archive.depositAndShip();

            assertThat(archive.status().status().gaps()).isEmpty();
            assertThat(archive.balanceAt(during)).isEqualTo(2);
            archive.script.runFor(2);
            assertThat(archive.problems()).isEmpty();
        }
    }

    @Test
    void anOutageThatOutlastsTheLogLeavesAGap() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm().withCheckpointsEvery(16 << 10))) {
            long before = archive.depositAndShip();
            archive.cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
            long during = archive.deposit();
            for (int i = 0; i < 700; i++)
                archive.script.callers.await(new Pay("refused-" + i, "ann", "nobody", 5, 0, "USD", null));
            archive.script.runFor(2);

            archive.bucket.failing.clear();
            archive.depositAndShip();
            archive.script.runFor(3);

            assertThat(archive.status().status().gaps()).hasSize(1);
            assertThatThrownBy(() -> archive.planner().at(during)).hasMessageContaining("cannot be restored");
            assertThat(archive.balanceAt(before)).isEqualTo(1);
            assertThat(archive.balanceAt(archive.planner().newest().point())).isEqualTo(3);
        }
    }

    @Test
    void checkpointsStayWithOneReplicaWhoeverLeads() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            archive.bucket.checkpointEvery = Duration.ofSeconds(30);
            archive.passDays(0, 0);
            int usual = archive.cluster.leadersOf(0).getFirst();
            archive.script.kill(usual);
            archive.script.runFor(30);
            int first = archive.cluster.leadersOf(0).getFirst();
            archive.script.start(usual);
            archive.script.runFor(120);

            assertThat(archive.cluster.leadersOf(0)).containsExactly(usual);
            ShardArchive shard = new ClusterArchive(archive.store, archive.cluster.map().cluster()).shard(0);
            Extent extent = shard.survey().getFirst();
            assertThat(extent.checkpoints()).hasSizeGreaterThan(3);
            assertThat(shard.checkpoint(extent.stretch(), extent.checkpoints().getLast()).node()).isEqualTo(first);
        }
    }

    @Test
    void aShardThatLosesEveryReplicaIsForcedFromItsArchiveAndTheOtherLosesNothing() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm(6, 3, 2))) {
            Script script = archive.script;
            ClusterMap map = archive.cluster.map();
            int home = map.slots().shardOf(SlotMap.slotOf("ann"));
            String other = Script.accountIn("bob", slot -> map.slots().shardOf(slot) != home);
            archive.passDays(1, 1);
            long shipped = archive.depositAndShip();
            List<Integer> lost = map.holdersOf(home);
            for (int id : lost) {
                script.kill(id);
                archive.cluster.invariants.excuseLoss(id);
                archive.cluster.erase(id);
            }
            script.callers.await(new Operation.OpenAccount(other, "customer", "USD", 0, 0));
            script.runFor(30);
            assertThat(lagOf(archive)).as("the dead shard holds the time back")
                    .isBetween(Duration.ofSeconds(30), Duration.ofSeconds(40));

            script.start(lost.getFirst());
            assertThat(archive.fetchCopy(lost.getFirst(), home)).first().asString()
                    .contains("now has what the archive holds");
            script.forceWithMap(lost.getFirst(), home);
            lost.forEach(archive.cluster::start);
            script.awaitWell();

            assertThat(script.balance("ann")).isEqualTo(1);
            assertThat(script.balance(other)).isZero();
            assertThat(archive.balanceAfterADeposit()).isEqualTo(2);
            assertThat(archive.balanceAt(shipped)).as("a time in the lineage before").isEqualTo(1);
        }
    }

    @Test
    void aLineageThatRanAheadOfItsSuccessorRestoresNoTimeAfterTheForcing() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            Script script = archive.script;
            long before = archive.depositAndShip();
            script.kill(2);
            script.runFor(60);
            archive.depositAndShip();
            archive.depositAndShip();
            script.kill(0, 1);
            archive.cluster.machine(2).shiftClock(Duration.ofSeconds(-50));
            archive.bucket.failing.put(2, 1.0);
            script.start(2);
            script.terms = ArchiveTerms.WITHOUT;
            script.force(2, 0);
            long after = archive.deposit();
            script.runFor(5);
            archive.bucket.failing.clear();
            script.runFor(20);

            assertThatThrownBy(() -> archive.balanceAt(after)).isInstanceOf(RestorePlanner.NotRestorable.class);
            assertThat(archive.balanceAt(before)).isOne();
        }
    }

    @Test
    void theArchiveFollowsACopyThatWasForcedLessOftenThanTheSurvivorThatItReplaces() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            Script script = archive.script;
            archive.depositAndShip();
            script.kill(2);
            script.kill(1);
            script.force(0, 0);
            archive.cluster.erase(1);
            script.start(1);
            archive.cluster.demand("a second voter",
                    () -> archive.cluster.status(0, 0).orElseThrow().members().size() == 2);
            script.kill(1);
            script.force(0, 0);
            archive.depositAndShip();
            script.kill(0);
            archive.cluster.invariants.forgetStates(0, 1);
            script.start(2);
            script.terms = ArchiveTerms.WITHOUT;
            script.force(2, 0);
            archive.deposit();
            assertThat(archive.balanceAfterADeposit()).as("the deposit that only the first survivor had is lost")
                    .isEqualTo(3);
        }
    }

    @Test
    void aCopyFromTheArchiveCountsForNoMajorityUnlessItIsForced() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            archive.depositAndShip();
            archive.script.kill(2);
            archive.cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
            archive.deposit();
            archive.script.kill(0, 1);
            archive.bucket.failing.clear();
            archive.cluster.invariants.excuseLoss(0);
            archive.cluster.erase(0);
            archive.script.start(0, 2);

            assertThat(archive.fetchCopy(0, 0)).first().asString().contains("now has what the archive holds");
            archive.script.runFor(20);

            assertThat(archive.cluster.leadersOf(0)).isEmpty();
            archive.script.start(1);
            assertThat(archive.script.balance("ann")).isEqualTo(2);
        }
    }

    @Test
    void aForceRequestThatIsSetAsideWithAnOverruledReplicaIsAnswered() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            archive.script.kill(1, 2);
            archive.script.force(0, 0);
            archive.depositAndShip();
            archive.script.kill(0);
            archive.script.start(2);
            archive.script.runFor(8);
            NodeDirectory directory = NodeProcess.directoryOn(archive.cluster.machine(2).disk());
            new CopyRequest(directory, 0).make(archive.script.recorded, archive.script.terms());
            assertThat(archive.cluster.scheduler.runUntil(
                    () -> archive.cluster.status(2, 0).orElseThrow().phase() == Phase.CATCHING_UP,
                    Duration.ofSeconds(10))).isTrue();

            archive.cluster.requestForce(2, 0, List.of(0, 1));
            archive.script.runFor(2);
            assertThat(Consensus.answerToForceRequest(directory.consensus(), 0)).contains(ForceRequest.VOID);
        }
    }

    @Test
    void aForceRequestMustNameAFirstArchiveThatBothItsMapAndItsSurvivorMissed() throws IOException {
        try (var script = new Script(1)) {
            script.callers.await(new Operation.OpenAccount("ann", "customer", "USD", 0, 0));
            script.runFor(2);
            script.kill(2);
            script.change(0, map -> map.withArchive(Bucket.SETTINGS));
            script.callers.await(new Operation.Transfer("deposit", "funding:USD", "ann", 1, "USD"));
            script.runFor(12);
            script.kill(0, 1);
            script.start(2);
            script.terms = new ArchiveTerms(null, null);
            script.requestForce(2, 0);
            script.assertDeclined(2, 0, "`--archive LOCATION`");

            script.terms = new ArchiveTerms(Bucket.SETTINGS.location(), null);
            var request = new CopyRequest(NodeProcess.directoryOn(script.cluster.machine(2).disk()), 0);
            request.make(script.cluster.firstMapOf(2), script.terms());
            script.runFor(20);
            assertThat(request.outcome()).map(CopyRequest.Answer::stage).contains(CopyRequest.Stage.DONE);
            script.force(2, 0);
            assertThat(script.balance("ann")).as("the balance after the force request").isEqualTo(1);
        }
    }

    @Test
    void aReplicaThatHasMoreThanTheArchiveKeepsIt() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            archive.depositAndShip();
            archive.cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
            archive.deposit();
            archive.script.runFor(1);
            archive.script.kill(1, 2);
            archive.bucket.failing.clear();
            archive.script.runFor(3);

            assertThat(archive.fetchCopy(0, 0)).singleElement().asString().contains("needs nothing more");
            archive.script.force(0, 0);
            assertThat(archive.script.balance("ann")).isEqualTo(2);
        }
    }
}
