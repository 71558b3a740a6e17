package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.LogEntry;
import org.payledger.server.archive.Chunk;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.LastState;
import org.payledger.server.archive.ShardArchive;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.server.shipping.CopyRequest;
import org.payledger.server.shipping.Waiver;
import org.payledger.simulator.Machine;

/** A shard that lacks entries of its own archived log does not serve. */
final class RolledBackDisksTest extends ArchivedShard {
    @Test
    void aLeaderNoticesAnotherHistoryAfterAnOutageThatOutlastsItsLog() throws IOException {
        assertThat(leadersAfterALongOutage(RolledBackDisksTest::forgeAnEntry)).as("the leaders").isEmpty();
    }

    @Test
    void itDoesSoThoughTheTermsAgreeAndTheChunkInWhichThatTermBeganIsGone() throws IOException {
        assertThat(leadersAfterALongOutage(small -> {
            ShardArchive shard = new ClusterArchive(small.store, small.cluster.map().cluster()).shard(0);
            Chunk.Head end = shard.ends().getLast();
            Chunk.TermStart own = Objects.requireNonNull(end.termStart());
            List<String> earlier = small.store.namesWith("/log/");
            shard.append(shard.survey().getLast().stretch(), end.last() + 1,
                    List.of(new LogEntry(own.term(), 9, 0, new byte[0])), end.end(),
                    new Chunk.TermStart(own.term(), own.index(), ~own.hash()));
            earlier.forEach(small.store.objects::remove);
        })).as("the leaders").isEmpty();
    }

    /** A chunk from before version 8 does not say how its term began, so nothing is left to compare. */
    @Test
    void aLeaderStopsIfNothingShowsThatTheArchivesEndIsItsOwnAndTheOperatorChooses() throws IOException {
        try (var small = new ArchiveScript(Plan.calm().withCheckpointsEvery(1 << 14))) {
            outlastTheLog(small, _ -> {
                ShardArchive shard = new ClusterArchive(small.store, small.cluster.map().cluster()).shard(0);
                long term = LastState.ofEachStretch(shard).getLast().endWithTerm().orElseThrow().term();
                List<String> earlier = small.store.namesWith("/log/");
                forgeAnEntry(small, term);
                earlier.forEach(small.store.objects::remove);
            });

            assertThat(small.cluster.leadersOf(0)).as("the leaders").isEmpty();
            assertThat(small.cluster.toString()).contains("cannot be compared", "--prefer replica");
            small.script.kill(1, 2);
            assertThat(small.ask(0, 0).stage()).isEqualTo(CopyRequest.Stage.UNDECIDED);
            small.script.prefer(ArchiveTerms.Preference.REPLICA);
            small.script.forceWithMap(0, 0);
            assertThat(small.balanceAfterADeposit()).isEqualTo(2002);
        }
    }

    @Test
    void aLeaderThatUploadedSuchAnEndItselfServesOn() throws IOException {
        try (var small = new ArchiveScript(Plan.calm().withCheckpointsEvery(1 << 14), 7)) {
            small.depositAndShip();
            outlastTheLog(small, _ -> loseAllButTheLastChunk(small.store));

            assertThat(small.cluster.leadersOf(0)).hasSize(1);
        }
    }

    /** That is what a copy of the nodes' disks does, whose note would lead the ledger's own nodes to the copy's archive. */
    @Test
    void disksThatLackAnArchivesEndLeaveNoNoteThatItWasGivenUp() throws IOException {
        var moved = new SimulatedStore(() -> 0);
        archive.bucket.apart.put(MOVED, _ -> moved);
        serveFromOldDisks(() -> {});
        archive.setArchive(0, MOVED);
        script.runFor(3);

        archive.bucket.failing.clear();
        script.runFor(30);
        script.kill(0, 1, 2);
        script.start(0, 1, 2);
        script.runFor(30);

        assertThat(stored.moves()).isEmpty();
    }

    @Test
    void aShardWithOneHistoryServesOnThoughThatChunkIsGone() throws IOException {
        assertThat(leadersAfterALongOutage(small -> loseAllButTheLastChunk(small.store))).hasSize(1);
    }

    private static void loseAllButTheLastChunk(SimulatedStore store) {
        store.chunks().reversed().stream().skip(1).flatMap(chunk -> store.copiesOf(chunk).stream())
                .forEach(store.objects::remove);
    }

    private interface Change {
        void to(ArchiveScript small) throws IOException;
    }

    private static List<Integer> leadersAfterALongOutage(Change change) throws IOException {
        try (var small = new ArchiveScript(Plan.calm().withCheckpointsEvery(1 << 14))) {
            outlastTheLog(small, change);
            return small.cluster.leadersOf(0);
        }
    }

    private static void outlastTheLog(ArchiveScript small, Change change) throws IOException {
        small.depositAndShip();
        small.cluster.ids().forEach(id -> small.bucket.failing.put(id, 1.0));
        change.to(small);
        for (int left = 2000; left > 0; left--)
            small.deposit();
        small.takeCheckpoints();

        small.bucket.failing.clear();
        small.script.runFor(40);
    }

    /** With an election in both histories, their terms can be the same. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void disksThatWentBackAreNoticedAfterALongOutageAndTheOperatorChooses(boolean bothElect, boolean isPruned)
            throws IOException {
        try (var small = new ArchiveScript(Plan.calm().withCheckpointsEvery(1 << 14))) {
            List<Machine> machines = small.cluster.ids().stream().map(small.cluster::machine).toList();
            small.depositAndShip();
            if (bothElect) machines.forEach(Machine::losePower);
            // Two chunks must be shipped before the leader hands over, or else the terms alone tell the histories apart.
            if (isPruned) small.bucket.chunkEvery = Duration.ofMillis(100);
            var copies = machines.stream().map(machine -> machine.disk().snapshot()).toList();
            small.script.start(0, 1, 2);
            small.depositAndShip();
            if (isPruned) {
                small.depositAndShip();
                loseAllButTheLastChunk(small.store);
            }
            for (int id : small.cluster.ids()) {
                machines.get(id).losePower();
                machines.get(id).disk().restore(copies.get(id));
                small.cluster.invariants.excuseLoss(id);
                small.bucket.failing.put(id, 1.0);
                new Waiver(NodeProcess.directoryOn(machines.get(id).disk())).give(machines.get(id).wallMicros());
            }
            small.cluster.invariants.forgetStates(0, 0);
            small.script.start(0, 1, 2);
            for (int left = 2000; left > 0; left--)
                small.deposit();
            small.takeCheckpoints();

            small.bucket.failing.clear();
            small.script.runFor(20);

            assertThat(small.cluster.leadersOf(0)).isEmpty();
            assertThat(small.cluster.toString()).contains("have gone back in time");
            assertThat(small.fetchCopy(0, 0).toString()).contains("in another history");
            small.script.kill(1, 2);
            small.script.prefer(ArchiveTerms.Preference.REPLICA);
            small.script.forceWithMap(0, 0);
            assertThat(small.balanceAfterADeposit()).isEqualTo(2002);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOperatorChoosesThoughTheArchivesHistoryIsTheLongerOne(boolean hasTransaction) throws IOException {
        serveFromOldDisks(() -> {});
        if (hasTransaction) archive.deposit();
        archive.bucket.failing.clear();
        script.runFor(20);
        script.kill(1, 2);

        assertThat(archive.ask(0, 0).stage()).isEqualTo(CopyRequest.Stage.UNDECIDED);
        script.prefer(ArchiveTerms.Preference.REPLICA);
        assertThat(archive.ask(0, 0).stage()).isEqualTo(CopyRequest.Stage.DONE);
        script.forceWithMap(0, 0);

        assertThat(archive.balanceAfterADeposit()).isEqualTo(hasTransaction ? 3 : 2);
    }

    @Test
    void soItIsIfOnlyTheFormerArchiveShowsThat() throws IOException {
        serveFromDisksThatMissedAMove();

        assertThat(archive.ask(0, 0).stage()).isEqualTo(CopyRequest.Stage.UNDECIDED);
        script.prefer(ArchiveTerms.Preference.REPLICA);
        assertThat(archive.ask(0, 0).stage()).isEqualTo(CopyRequest.Stage.DONE);
        script.forceWithMap(0, 0);
        assertThat(script.balance("ann")).isOne();
    }

    @Test
    void aPreferredReplicaIsNotReplacedIfNoArchiveCanBeComparedWithIt() throws IOException {
        serveFromDisksThatMissedAMove();
        archive.store.namesWith("/log/").forEach(archive.store.objects::remove);

        script.prefer(ArchiveTerms.Preference.REPLICA);
        CopyRequest.Answer answer = archive.ask(0, 0);

        assertThat(answer.stage()).isEqualTo(CopyRequest.Stage.FAILED);
        assertThat(answer.news().getLast()).contains("only behind", "--archive none");
        script.terms = ArchiveTerms.WITHOUT;
        script.forceWithMap(0, 0);
        assertThat(script.balance("ann")).isOne();
    }

    /** It looks like any replica that has been away since before the archive's log begins. */
    @Test
    void theOperatorIsAskedThoughNoArchiveCanBeComparedWithTheReplica() throws IOException {
        serveFromDisksThatMissedAMove();
        archive.store.namesWith("/log/").forEach(archive.store.objects::remove);

        CopyRequest.Answer answer = archive.ask(0, 0);

        assertThat(answer.stage()).isEqualTo(CopyRequest.Stage.FAILED);
        assertThat(answer.news().getLast()).contains("--prefer archive", "--archive none");
        script.terms = ArchiveTerms.WITHOUT;
        script.forceWithMap(0, 0);
        assertThat(script.balance("ann")).isOne();
    }

    @Test
    void aReplicaThatWasOnlyAwayTakesSuchAnArchiveOnceThatIsPreferred() throws IOException {
        var moved = new SimulatedStore(() -> 0);
        archive.bucket.apart.put(MOVED, _ -> moved);
        script.runFor(20);
        script.kill(0);
        for (int left = 200; left > 0; left--)
            archive.deposit();
        script.runFor(60);
        archive.takeCheckpoints();
        archive.setArchive(1, MOVED);
        script.runFor(20);
        long balance = script.balance("ann");
        script.kill(1, 2);
        archive.store.namesWith("/log/").forEach(archive.store.objects::remove);
        script.start(0);
        script.runFor(20);

        assertThat(archive.fetchCopy(0, 0).getLast()).contains("only behind", "--prefer archive");
        script.prefer(ArchiveTerms.Preference.ARCHIVE);
        assertThat(archive.fetchCopy(0, 0).toString()).contains("now has what the archive holds");
        script.forceWithMap(0, 0);

        assertThat(script.balance("ann")).isEqualTo(balance);
    }

    private void serveFromDisksThatMissedAMove() throws IOException {
        var moved = new SimulatedStore(() -> 0);
        archive.bucket.apart.put(MOVED, _ -> moved);
        serveFromOldDisks(() -> {
            archive.takeCheckpoints();
            archive.setArchive(0, MOVED);
            script.runFor(20);
        });
        script.kill(1, 2);
        script.runFor(5);
        archive.bucket.failing.clear();
    }

    /** @param last ends the history that the disks then lack */
    private void serveFromOldDisks(Runnable last) throws IOException {
        var copies = cluster.ids().stream().map(id -> cluster.machine(id).disk().snapshot()).toList();
        for (int left = 200; left > 0; left--)
            archive.deposit();
        archive.depositAndShip();
        last.run();
        for (int id : cluster.ids()) {
            Machine machine = cluster.machine(id);
            machine.losePower();
            machine.disk().restore(copies.get(id));
            cluster.invariants.excuseLoss(id);
            archive.bucket.failing.put(id, 1.0);
            new Waiver(NodeProcess.directoryOn(machine.disk())).give(machine.wallMicros());
        }
        cluster.invariants.forgetStates(0, 0);
        script.start(0, 1, 2);
        script.awaitWell();
    }

    private static void forgeAnEntry(ArchiveScript of) throws IOException {
        forgeAnEntry(of, 9);
    }

    private static void forgeAnEntry(ArchiveScript of, long term) throws IOException {
        ShardArchive shard = new ClusterArchive(of.store, of.cluster.map().cluster()).shard(0);
        Chunk.Head end = shard.ends().getLast();
        shard.append(shard.survey().getLast().stretch(), end.last() + 1, List.of(new LogEntry(term, 9, 0, new byte[0])),
                end.end());
    }

    @Test
    void aRunningLeaderStopsIfItsArchiveHoldsAnEntryThatItLacks() throws IOException {
        forgeAnEntry(archive);

        script.runFor(6);

        assertThat(cluster.await(() -> !cluster.leadersOf(0).isEmpty(), Duration.ofSeconds(40))).isFalse();
        assertThat(problems()).contains("have gone back in time");
    }

    @Test
    void disksThatWentBackDoNotElectALaggardThatCannotReadTheArchive() {
        archive.bucket.failing.put(2, 1.0);
        putTheOthersBackAfterADeposit();

        assertNeverLed();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 25})
    void aLaggardThatKeptRunningDoesNotServeBesideDisksThatWentBack(int secondsAway) {
        cluster.isolate(2);
        script.runFor(secondsAway);
        putTheOthersBackAfterADeposit();

        assertNeverLed();
        assertThat(problems()).contains("have gone back in time");
    }

    @Test
    void aCopyFromTheArchiveServesOnlyByAForceRequest() throws IOException {
        putTheOthersBackAfterADeposit();
        cluster.machine(2).losePower();
        script.start(2);
        assertThat(archive.fetchCopy(2, 0).toString()).contains("now has");

        losePower();
        assertNeverLed();

        script.forceWithMap(2, 0);
        assertThat(script.balance("ann")).isEqualTo(2);
    }

    private void putTheOthersBackAfterADeposit() {
        cluster.isolate(2);
        var copies = List.of(cluster.machine(0).disk().snapshot(), cluster.machine(1).disk().snapshot());
        archive.depositAndShip();
        for (int id = 0; id < 2; id++) {
            cluster.machine(id).losePower();
            cluster.machine(id).disk().restore(copies.get(id));
            cluster.invariants.excuseLoss(id);
        }
        cluster.simulation.network().reset(2);
        cluster.simulation.network().heal();
        script.start(0, 1);
    }
}
