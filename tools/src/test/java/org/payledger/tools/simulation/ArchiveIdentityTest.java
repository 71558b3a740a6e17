package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.Placement;
import org.payledger.server.shipping.ArchiveChanges;

/** The nodes use one archive, and keep their log until that one has it. */
final class ArchiveIdentityTest {
    @AutoClose
    private final ArchiveScript archive = new ArchiveScript(Plan.calm());
    private final Script script = archive.script;

    ArchiveIdentityTest() {
        archive.depositAndShip();
        archive.takeCheckpoints();
    }

    @Test
    void aNodeThatStartsWithoutTheMountWritesNothingThereAndSaysSo() {
        SimulatedStore bare = restartWithoutTheMount(archive.cluster.leadersOf(0).getFirst());
        assertThat(bare.objects).isEmpty();
        assertThat(archive.problems()).singleElement().asString().contains("behind on the shards [0]",
                "holds no archive of this cluster");
    }

    @Test
    void aCommandThatReachesANodeWithoutTheMountBeginsNoOtherArchive() {
        restartWithoutTheMount(2);
        assertThatThrownBy(() -> archive.setArchive(2, Bucket.SETTINGS.location()))
                .hasMessageContaining("the nodes [0, 1] do not see");
        script.runFor(2);
        assertThat(archive.problems()).singleElement().asString().contains("holds another archive");
    }

    @Test
    void aShortUnmountLeavesNoGap() throws IOException {
        var mounted = new TreeMap<>(archive.store.objects);
        archive.store.objects.clear();
        long during = archive.deposit();
        archive.takeCheckpoints();
        archive.store.objects.clear();
        archive.store.objects.putAll(mounted);
        assertCaughtUpWith(during);
    }

    @Test
    void aLeaderThatWasRebuiltDuringAnOutageShipsTheOthersLog() throws IOException {
        long during = rebuildTheLeaderDuringAnOutage();
        archive.bucket.failing.clear();
        assertCaughtUpWith(during);
    }

    @Test
    void aShardThatMovedDuringAnOutageShipsTheLogThatItLeftBehind() throws IOException {
        long during = moveTheShardDuringAnOutage();
        int leader = archive.cluster.leadersOf(0).getFirst();
        script.kill(leader);
        archive.bucket.failing.clear();
        script.start(leader);
        assertCaughtUpWith(during);
        archive.cluster.demand("the end of the old replicas",
                () -> Stream.of(0, 1, 2).allMatch(id -> archive.cluster.status(id, 0).isEmpty()));
        archive.cluster.demand("the end of the drains", () -> removedNodes().size() == 3);
    }

    @Test
    void nodesThatAreSwitchedOffOnceTheyAreRemovedLeaveNoGap() throws IOException {
        long during = moveTheShardDuringAnOutage();
        removedNodes().forEach(script::kill);
        archive.bucket.failing.clear();
        archive.cluster.demand("the end of the drains", () -> removedNodes().size() == 3);
        removedNodes().stream().filter(id -> archive.cluster.up(id) != null).forEach(script::kill);
        assertCaughtUpWith(during);
    }

    @Test
    void norDoNodesThatAreSilentForAWhile() throws IOException {
        long during = moveTheShardDuringAnOutage();
        script.kill(0, 1, 2);
        script.runFor(150);
        assertThat(removedNodes()).isEmpty();
        IntStream.range(0, 3).forEach(script::start);
        archive.bucket.failing.clear();
        archive.cluster.demand("the end of the drains", () -> removedNodes().size() == 3);
        removedNodes().stream().filter(id -> archive.cluster.up(id) != null).forEach(script::kill);
        assertCaughtUpWith(during);
    }

    @Test
    void norDoNodesThatRestartAndAreSlowToFindTheirFiles() {
        moveTheShardDuringAnOutage();
        script.kill(0, 1, 2);
        IntStream.range(0, 3).forEach(id -> archive.cluster.machine(id).setDiskDelay(Duration.ofMillis(500)));
        IntStream.range(0, 3).forEach(script::start);
        script.runFor(30);
        assertThat(removedNodes()).isEmpty();
    }

    @Test
    void aDrainedNodeThatIsDownIsNotWaitedForOnceTheArchiveHasItsLog() {
        moveTheShardDuringAnOutage();
        script.kill(1);
        archive.bucket.failing.clear();
        archive.cluster.demand("its removal", () -> removedNodes().contains(1));
    }

    @Test
    void norForOverAnHour() {
        moveTheShardDuringAnOutage();
        script.kill(0, 1, 2);
        script.runFor(3600);
        archive.cluster.demand("their removal", () -> removedNodes().size() == 3);
    }

    @Test
    void itListsAGapIfItsFormerNodesHaveBeenSwitchedOff() throws IOException {
        long during = moveTheShardDuringAnOutage();
        script.kill(0, 1, 2);
        archive.bucket.failing.clear();
        archive.depositAndShip();
        long after = archive.depositAndShip();
        // The bucket has the checkpoint before the leader has heard so.
        archive.cluster.demand("the leader's report of its upload", () -> archive.cluster.running().stream()
                .map(node -> node.report().archive()).filter(Objects::nonNull)
                .flatMap(report -> report.shards().stream()).anyMatch(shard -> shard.untilMicros() >= after));
        assertThat(archive.status().status().gaps()).hasSize(1);
        assertThatThrownBy(() -> archive.balanceAt(during)).hasMessageContaining("cannot be restored");
        assertThat(archive.balanceAt(after)).isEqualTo(4);
        archive.cluster.demand("the end of the drains", () -> removedNodes().size() == 3);
    }

    @Test
    void anArchiveThatIsEmptiedBeginsAgainWhenTheOperatorSaysSo() throws IOException {
        archive.store.objects.clear();
        script.runFor(15);
        assertThat(archive.store.objects).isEmpty();
        assertThat(archive.problems())
                .anyMatch(problem -> problem.contains("`payledger cluster archive s3://simulated`"));
        archive.setArchive(0, Bucket.SETTINGS.location());
        assertThat(archive.balanceAfterADeposit()).isEqualTo(2);
    }

    @Test
    void anArchiveThatLosesOnlyItsOriginGetsItBack() throws IOException {
        long identity = archive.planner().origin().identity();
        archive.store.namesWith("/origin").forEach(archive.store.objects::remove);
        assertCaughtUpWith(archive.deposit());
        assertThat(archive.planner().origin().identity()).isEqualTo(identity);
    }

    @Test
    void aChangeOfOneSettingLeavesTheOthersAsTheLatestMapHasThem() {
        var change = new ArchiveChanges(null, 90, null).prepare(script.node(1).node().archiver(),
                archive.cluster.map(), script.node(1).node().background());
        archive.setArchive(0, "s3://moved");
        assertThat(script.change(1, change.join()).archive())
                .extracting(ArchiveSettings::location, ArchiveSettings::restoreDays).containsExactly("s3://moved", 90);
    }

    @Test
    void aLeadersBareMountPointDoesNotBecomeANewArchive() {
        int leader = archive.cluster.leadersOf(0).getFirst();
        var share = new SimulatedStore(() -> 0);
        var bare = new SimulatedStore(() -> 0);
        archive.bucket.apart.put("s3://new", node -> node == leader ? bare : share);
        script.change(0, map -> map.withArchive(new ArchiveSettings("s3://new", 1)));
        script.runFor(40);
        assertThat(archive.problems()).hasSize(1).isEqualTo(script.node(leader).report().problems());
        archive.bucket.apart.put("s3://new", _ -> share);
        archive.passDays(0, 0);
        assertThat(share.namesWith("/log/")).isNotEmpty();
        assertThat(archive.problems()).isEmpty();
    }

    @Test
    void aLateNoteDoesNotMarkThePresentArchiveAsGivenUp() throws IOException {
        archive.setArchive(0, "s3://moved");
        ClusterMap away = script.recorded;
        archive.setArchive(0, Bucket.SETTINGS.location());
        script.runFor(5);
        archive.store.namesWith("/moves/").forEach(archive.store.objects::remove);
        var present = new ClusterArchive(archive.store, away.cluster());
        present.note(new ClusterArchive.Move(away.version(), away.archive()));
        script.runFor(25);
        assertThat(present.moveAfter(0).orElseThrow().successor()).isEqualTo(script.recorded.archive());
    }

    @Test
    void nodesThatEachSeeTheirOwnNewArchiveFenceNothingAndSaySo() {
        List<SimulatedStore> own = Stream.generate(() -> new SimulatedStore(() -> 0)).limit(3).toList();
        archive.bucket.apart.put("s3://new", own::get);
        script.change(0, map -> map.withArchive(new ArchiveSettings("s3://new", 1)));
        script.runFor(10);
        assertThat(archive.problems()).hasSize(3).allMatch(problem -> problem.contains("do not see"));
        assertThat(archive.status().problems()).singleElement().asString().contains("see different archives");
        assertThat(archive.status().status().restorableUntil()).isNull();
    }

    @Test
    void anArchiveThatWasDownLearnsAtOnceWhereTheClusterWasMeanwhile() throws IOException {
        archive.cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
        var bridge = new SimulatedStore(() -> 0);
        archive.bucket.apart.put("s3://bridge", _ -> bridge);
        archive.setArchive(0, "s3://bridge");
        ArchiveSettings away = script.recorded.archive();
        script.runFor(70);
        archive.bucket.failing.clear();
        archive.setArchive(0, Bucket.SETTINGS.location());
        script.runFor(3);
        assertThat(new ClusterArchive(archive.store, script.recorded.cluster()).moves())
                .extracting(ClusterArchive.Move::successor).contains(away);
    }

    private long rebuildTheLeaderDuringAnOutage() {
        archive.cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
        long during = archive.deposit();
        archive.takeCheckpoints();
        int leader = archive.cluster.leadersOf(0).getFirst();
        script.kill(leader);
        archive.cluster.invariants.excuseLoss(leader);
        archive.cluster.erase(leader);
        script.start(leader);
        archive.cluster.demand("the usual leader", () -> archive.cluster.leadersOf(0).contains(leader));
        return during;
    }

    private long moveTheShardDuringAnOutage() {
        IntStream.range(0, 6).forEach(id -> archive.bucket.failing.put(id, 1.0));
        long during = archive.deposit();
        archive.takeCheckpoints();
        script.compareCopies();
        for (int id = 0; id < 3; id++)
            script.add(0, 3 + id, id);
        archive.cluster.demand("the move",
                () -> archive.cluster.map().placements().stream().allMatch(Placement::isSettled)
                        && archive.cluster.map().holdersOf(0).stream().allMatch(id -> id >= 3));
        script.runFor(20);
        return during;
    }

    private List<Integer> removedNodes() {
        return archive.cluster.map().members().stream().filter(member -> member.state() == Member.State.REMOVED)
                .map(Member::id).toList();
    }

    private SimulatedStore restartWithoutTheMount(int node) {
        var bare = new SimulatedStore(() -> 0);
        archive.bucket.apart.put(Bucket.SETTINGS.location(), id -> id == node ? bare : archive.store);
        script.kill(node);
        script.start(node);
        script.runFor(60);
        return bare;
    }

    private void assertCaughtUpWith(long during) throws IOException {
        archive.depositAndShip();
        assertThat(archive.status().status().gaps()).isEmpty();
        assertThat(archive.balanceAt(during)).isEqualTo(2);
    }
}
