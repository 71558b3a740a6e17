package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.archive.ArchiveFences;
import org.payledger.server.archive.TakeOver;
import org.payledger.server.objects.Location;
import org.payledger.server.shipping.Waiver;

/** A cluster that a restore has fenced serves no more. */
final class TakenOverTest extends ArchivedShard {
    @Test
    void aClusterThatWasTakenOverDuringAnOutageStopsOnceItReachesTheArchive() throws IOException {
        cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
        var takeOver = TakeOver.from(
                List.of(new TakeOver.Place(new Location(Bucket.SETTINGS.location()), stored.cluster())),
                _ -> archive.store);
        takeOver.raiseFence("new", null, new TakeOver.Source(stored.cluster(), 0), () -> script.runFor(6));

        archive.bucket.failing.clear();
        script.runFor(5);

        assertThat(cluster.await(() -> !cluster.leadersOf(0).isEmpty(), Duration.ofSeconds(30))).isFalse();
        assertThat(problems()).contains("delete simulated:" + archive.store.namesWith("/claims/").getFirst());
        archive.store.namesWith("/claims/").forEach(archive.store.objects::remove);
        assertThat(archive.balanceAfterADeposit()).isEqualTo(2);
    }

    @Test
    void disksFromBeforeAMoveThatLeftNoNoteFindTheFenceToo() throws IOException {
        var moved = new SimulatedStore(() -> 0);
        archive.bucket.apart.put(MOVED, _ -> moved);
        cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
        var copies = cluster.ids().stream().map(id -> cluster.machine(id).disk().snapshot()).toList();
        archive.setArchive(0, MOVED);
        script.runFor(10);
        for (int id : cluster.ids()) {
            cluster.machine(id).losePower();
            cluster.machine(id).disk().restore(copies.get(id));
            cluster.invariants.excuseLoss(id);
        }
        cluster.invariants.forgetStates(0, 0);
        archive.bucket.failing.clear();

        TakeOver.from(List.of(new TakeOver.Place(new Location(MOVED), stored.cluster())),
                location -> location.text().equals(MOVED) ? moved : archive.store)
                .raiseFence("new", null, new TakeOver.Source(stored.cluster(), 0), () -> script.runFor(6));
        script.start(0, 1, 2);

        assertNeverLed();
    }

    @Test
    void aQuickRestartDoesNotUndoAFenceThatHasBeenRead() throws IOException {
        ArchiveFences.make(stored, ArchiveFences.ofTakeOver("new"));
        script.runFor(6);
        cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));

        script.kill(0, 1, 2);
        script.start(0, 1, 2);

        assertNeverLed();
    }

    @Test
    void aFenceThatHasBeenReadOutlastsTheUnmountingOfTheArchive() throws IOException {
        ArchiveFences.make(stored, ArchiveFences.ofTakeOver("new"));
        script.runFor(6);

        archive.store.objects.clear();
        script.runFor(10);
        for (NodeProcess node : cluster.running())
            new Waiver(NodeProcess.directoryOn(node.machine.disk())).give(node.machine.wallMicros());

        assertNeverLed();
        assertThat(problems()).contains("a restore has put the cluster new");
    }

    @Test
    void aVoterThatHasReadAFenceElectsNoReturningNodeThatHasNot() throws IOException {
        cluster.isolate(2);
        archive.deposit();
        List.of(0, 1).forEach(id -> cluster.machine(id).losePower());
        cluster.simulation.network().reset(2);
        cluster.simulation.network().heal();
        ArchiveFences.make(stored, ArchiveFences.ofTakeOver("new"));
        script.runFor(10);
        cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));

        script.start(0, 1);

        assertNeverLed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicasThatWereHaltedByFullDisksHeedAFence(boolean restart) throws IOException {
        cluster.ids().forEach(id -> {
            cluster.invariants.excuse(id, Invariants.Excuse.DISK_ERRORS);
            cluster.machine(id).disk().setFull(true);
        });
        script.runFor(10);
        ArchiveFences.make(stored, ArchiveFences.ofTakeOver("new"));
        script.runFor(6);

        if (restart) script.kill(0, 1, 2);
        cluster.ids().forEach(id -> cluster.machine(id).disk().setFull(false));
        script.start(0, 1, 2);

        assertNeverLed();
    }

    @Test
    void returningNodesDoNotElectOneThatCannotReadTheFence() throws IOException {
        archive.bucket.failing.put(0, 1.0);
        List.of(1, 2).forEach(id -> cluster.machine(id).losePower());
        ArchiveFences.make(stored, ArchiveFences.ofTakeOver("new"));
        script.runFor(20);

        script.start(1, 2);

        assertNeverLed();
    }

    /** The simulated store takes no time, so here it fails for as long as a slow one would keep its answer back. */
    @Test
    void returningNodesThatAreSlowToReadTheFenceElectNobody() throws IOException {
        cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
        script.runFor(1);
        cluster.machine(2).losePower();
        script.runFor(20);
        cluster.machine(1).losePower();
        ArchiveFences.make(stored, ArchiveFences.ofTakeOver("new"));
        script.runFor(20);

        cluster.scheduler.after(Duration.ofSeconds(10), () -> archive.bucket.failing.keySet().retainAll(List.of(0)));
        script.start(1, 2);

        assertNeverLed();
    }

    /** A takeover can fence the archive and end while such an answer is on its way. */
    @Test
    void aListingOfTheFencesThatComesLaterThanATakeoverWaitsElectsNobody() throws IOException {
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        var delay = new AtomicReference<>(Duration.ofSeconds(7));
        archive.bucket.apart.put(Bucket.SETTINGS.location(), node -> archive.store.failing(() -> {
            cluster.machine(node).holdBackWork(delay.get());
            return SimulatedStore.Luck.ANSWERED;
        }, Runnable::run));
        script.runFor(20);
        script.start(0, 1, 2);

        assertNeverLed();

        delay.set(Duration.ofSeconds(2));
        assertThat(archive.balanceAfterADeposit()).isEqualTo(2);
    }

    /** Reading the log's end and noting the election each take longer than one try, though a listing of the fences does not. */
    @Test
    void aShardStartsBesideAnArchiveThatTakesOverASecondForEachRequest() {
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        List<Long> requests = new ArrayList<>();
        archive.bucket.apart.put(Bucket.SETTINGS.location(), node -> archive.store.failing(() -> {
            // One piece of work makes all its requests at the same simulated time.
            requests.removeIf(nanos -> nanos != cluster.scheduler.nowNanos());
            requests.add(cluster.scheduler.nowNanos());
            cluster.machine(node).holdBackWork(Duration.ofMillis(1200L * requests.size()));
            return SimulatedStore.Luck.ANSWERED;
        }, Runnable::run));
        script.runFor(20);

        script.start(0, 1, 2);

        assertThat(cluster.await(() -> !cluster.leadersOf(0).isEmpty(), Duration.ofMinutes(2))).as("a leader")
                .isTrue();
    }

    @Test
    void nodesThatWereCutOffDoNotElectOneThatCannotReadTheFence() throws IOException {
        cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
        cluster.ids().forEach(cluster::isolate);
        ArchiveFences.make(stored, ArchiveFences.ofTakeOver("new"));
        script.runFor(20);

        archive.bucket.failing.keySet().retainAll(List.of(0));
        cluster.simulation.network().heal();

        assertNeverLed();
    }

    @Test
    void followersThatReadAFenceStopALeaderThatCannotUntilItIsWithdrawn() throws IOException {
        archive.bucket.failing.put(cluster.leadersOf(0).getFirst(), 1.0);

        ArchiveFences.make(stored, ArchiveFences.ofTakeOver("new"));
        script.runFor(6);

        assertNeverLed();
        assertThat(problems()).contains("a restore has put the cluster new");
        archive.bucket.failing.clear();
        ArchiveFences.withdraw(stored, ArchiveFences.ofTakeOver("new"));
        assertThat(archive.balanceAfterADeposit()).isEqualTo(2);
    }

    @Test
    void nodesThatKeepCrashingReadAFenceBeforeTheyServe() throws IOException {
        script.kill(0, 1, 2);
        ArchiveFences.make(stored, ArchiveFences.ofTakeOver("new"));

        for (int start = 0; start < 5; start++) {
            script.start(0, 1, 2);
            assertThat(cluster.await(() -> !cluster.leadersOf(0).isEmpty(), Duration.ofMillis(900))).as("a leader")
                    .isFalse();
            script.kill(0, 1, 2);
        }
    }
}
