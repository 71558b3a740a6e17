package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.shipping.ArchiveChanges;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.server.shipping.CopyRequest;
import org.payledger.server.shipping.CopyRequest.Stage;
import org.payledger.simulator.disk.SimulatedDisk;

/** Node 2 is down while a second deposit is archived, and is then the only survivor. */
final class ForcedArchiveTest {
    /** In the names of its objects and of their spares. */
    private static final String OF_SHARD_0 = "-0/";
    private static final String MOVED = "s3://moved";

    @AutoClose
    private final ArchiveScript archive = new ArchiveScript(Plan.calm());
    private final Script script = archive.script;
    private final SimulatedStore successor = new SimulatedStore(() -> 0);
    private final ClusterMap oldMap;

    ForcedArchiveTest() {
        archive.bucket.apart.put(MOVED, _ -> successor);
        archive.depositAndShip();
        script.runFor(2);
        script.awaitWell();
        oldMap = script.recorded;
        script.kill(2);
    }

    @Test
    void theNodeDeclinesAForceRequestUntilItsReplicaHasFetchedTheArchive() throws IOException {
        payAndLoseTheOthers();
        assertDeclined("the replica lacks some of that");
        assertForcedWith(2);
    }

    /** A restored or imported cluster has no checkpoint in its archive until the first upload ends. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplicaAppliesTheLogToItsOwnStateIfNoCheckpointCanBeRead(boolean areMissing) throws IOException {
        payAndLoseTheOthers();
        for (String name : archive.store.namesWith("/checkpoints/")) {
            archive.bucket.damaged.add(name);
            if (areMissing) archive.store.objects.remove(name);
            else
                archive.store.flipBit(name, new SplittableRandom(1));
        }
        assertForcedWith(2);
    }

    @Test
    void itDoesSoTooIfItsDiskHasNoRoomForTheCheckpoint() throws IOException {
        uploadACheckpoint();
        payAndLoseTheOthers();
        SimulatedDisk disk = script.cluster.machine(2).disk();
        disk.setFreeBytes(0);
        List<Path> downloads = new ArrayList<>();
        disk.watch((_, path) -> !path.toString().contains(".replay/checkpoint/") || downloads.add(path));
        assertForcedWith(2);
        assertThat(downloads).isEmpty();
    }

    @Test
    void aNewDiskWithNoRoomForTheCheckpointSaysHowMuchItLacks() throws IOException {
        uploadACheckpoint();
        archive.deposit();
        script.runFor(12);
        script.kill(0, 1);
        SimulatedDisk disk = script.cluster.machine(2).disk();
        disk.setFreeBytes(0);
        script.cluster.erase(2);
        script.start(2);
        CopyRequest.Answer answer = archive.ask(2, 0);
        assertThat(answer.stage()).isEqualTo(Stage.FAILED);
        assertThat(answer.news().getLast()).contains("lacks room for the archive's checkpoint, by 1 MB");
        disk.setFreeBytes(1_000_000_000);
        assertForcedWith(2);
    }

    @Test
    void aStartDeletesWhatAnInterruptedFetchHasLeft() throws IOException {
        Path left = Files.createDirectories(NodeProcess.directoryOn(script.cluster.machine(2).disk()).archiveCopy(0));
        script.start(2);
        script.runFor(5);
        assertThat(Files.exists(left)).isFalse();
    }

    @Test
    void anArchiveThatFailsIsNotTakenForNone() throws IOException {
        payAndLoseTheOthers();
        archive.bucket.failing.put(2, 1.0);
        assertRefused("timed out");
        archive.bucket.failing.clear();
        assertForcedWith(2);
    }

    @Test
    void theOperatorCanDoWithoutAnArchiveThatFails() throws IOException {
        payAndLoseTheOthers();
        archive.bucket.failing.put(2, 1.0);
        script.terms = ArchiveTerms.WITHOUT;
        assertForcedWith(1);
    }

    @Test
    void oneCutReplyStopsNothing() throws IOException {
        archive.setArchive(0, MOVED);
        var requests = new AtomicInteger();
        archive.bucket.apart.put(MOVED, node -> successor.failing(
                () -> node == 2 && requests.incrementAndGet() == 4
                        ? SimulatedStore.Luck.ANSWER_LOST
                        : SimulatedStore.Luck.ANSWERED,
                Runnable::run));
        payAndLoseTheOthers();
        script.recorded = oldMap;
        assertForcedWith(2);
        assertThat(requests).hasValueGreaterThan(4);
    }

    @ParameterizedTest
    @CsvSource({"cluster-, origin is missing", "-0/, has no log of the shard"})
    void anEmptyArchiveIsNotTakenForNone(String hidden, String reason) throws IOException {
        payAndLoseTheOthers();
        var mounted = new TreeMap<>(archive.store.objects);
        archive.store.namesWith(hidden).forEach(archive.store.objects::remove);
        assertRefused(reason);
        archive.store.objects.putAll(mounted);
        assertForcedWith(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theReplicaTakesAllBeforeADamagedChunkAndLeavesTheRestToTheOperator(boolean inItsHead) throws IOException {
        payAndLoseTheOthers();
        String last = archive.store.chunks().getLast();
        for (String copy : archive.store.copiesOf(last)) {
            byte[] bytes = Objects.requireNonNull(archive.store.objects.get(copy)).bytes();
            bytes[inItsHead ? 20 : bytes.length - 1] ^= 1;
            archive.bucket.damaged.add(copy);
        }
        assertThat(archive.fetchCopy(2, 0).toString()).contains(last + " is damaged");
        assertDeclined("--archive none");
        script.terms = ArchiveTerms.WITHOUT;
        assertForcedWith(2);
    }

    @Test
    void anOldMapLeadsToThePresentArchiveThoughTheFormerWasDownWhenItWasGivenUp() throws IOException {
        archive.bucket.failing.putAll(Map.of(0, 1.0, 1, 1.0));
        archive.setArchive(0, MOVED);
        script.runFor(3);
        archive.bucket.failing.clear();
        payAndLoseTheOthers();
        script.recorded = oldMap;
        assertForcedWith(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {MOVED, "s3://simulated"})
    void theOperatorMustNameAnArchiveThatWasSetAfterTheMapsWasTurnedOff(String next) throws IOException {
        script.change(0, ArchiveChanges::turnOff);
        script.runFor(2);
        archive.setArchive(0, next);
        payAndLoseTheOthers();
        script.recorded = oldMap;
        if (next.equals(MOVED)) assertRefused("was turned off");
        script.terms = new ArchiveTerms(next, null);
        assertForcedWith(2);
    }

    @Test
    void aFormerArchiveGivesWhatItHasIfItsSuccessorIsLost() throws IOException {
        archive.depositAndShip();
        archive.setArchive(0, MOVED);
        payAndLoseTheOthers();
        successor.objects.clear();
        assertThat(archive.fetchCopy(2, 0).toString()).contains("The former archive is s3://simulated",
                "--archive FORMER");
        script.terms = new ArchiveTerms(Bucket.SETTINGS.location(), null);
        assertRefused("origin is missing");
        script.terms = ArchiveTerms.WITHOUT;
        assertForcedWith(2);
    }

    @Test
    void namingAFormerArchiveThatHasNoNoteDoesNotDropThePresentOne() throws IOException {
        archive.setArchive(0, MOVED);
        payAndLoseTheOthers();
        archive.store.namesWith("/moves/").forEach(archive.store.objects::remove);
        var mounted = new TreeMap<>(successor.objects);
        successor.objects.clear();
        archive.bucket.apart.put(Bucket.SETTINGS.location(), _ -> archive.store.failing(() -> {
            archive.store.namesWith("/moves/").forEach(archive.store.objects::remove);
            return SimulatedStore.Luck.ANSWERED;
        }, Runnable::run));

        script.terms = new ArchiveTerms(Bucket.SETTINGS.location(), null);
        assertRefused("origin is missing");

        successor.objects.putAll(mounted);
        assertForcedWith(2);
    }

    @Test
    void aFormerArchiveGetsItsNoteThoughEveryNodeHasRestartedSinceTheMove() {
        archive.bucket.failing.putAll(Map.of(0, 1.0, 1, 1.0));
        archive.setArchive(0, MOVED);
        script.runFor(3);
        script.kill(0, 1);
        script.start(0, 1);
        script.runFor(3);

        archive.bucket.failing.clear();
        script.runFor(10);

        assertThat(archive.store.namesWith("/moves/")).isNotEmpty();
    }

    @Test
    void anArchiveThatTheClusterCameBackToCountsOnlyOnceItHasCaughtUp() throws IOException {
        archive.setArchive(0, MOVED);
        script.runFor(2);
        archive.deposit();
        script.runFor(12);
        List<String> stale = archive.store.namesWith(OF_SHARD_0);
        archive.setArchive(0, Bucket.SETTINGS.location());
        script.runFor(2);
        script.kill(0, 1);
        archive.store.objects.keySet().removeIf(name -> name.contains(OF_SHARD_0) && !stale.contains(name));
        script.start(2);
        assertRefused("has not caught up");
        script.terms = ArchiveTerms.WITHOUT;
        assertForcedWith(2);
    }

    @Test
    void anArchiveThatTheClusterCameBackToAtVersion6IsTakenAsItIs() throws IOException {
        archive.setArchive(0, MOVED);
        script.runFor(2);
        archive.deposit();
        script.runFor(12);
        List<String> stale = archive.store.namesWith(OF_SHARD_0);
        // As at that version, the map says neither when the archive moved nor from where.
        script.change(0, map -> map.withArchive(oldMap.archive()));
        script.runFor(2);
        script.kill(0, 1);
        archive.store.objects.keySet().removeIf(name -> name.contains(OF_SHARD_0) && !stale.contains(name));
        script.start(2);
        assertThat(archive.ask(2, 0).stage()).as("the fetch").isEqualTo(Stage.DONE);
    }

    /** The replica's log then begins after the archive's ends, and only that checkpoint showed that they are one. */
    @Test
    void aCheckpointBeyondTheLogMayBeDamagedOnceTheReplicaHasTakenIt() throws IOException {
        archive.bucket.checkpointEvery = Duration.ofSeconds(1);
        script.kill(0, 1);
        script.start(0, 1);
        archive.depositAndShip();
        archive.depositAndShip();
        String earlier = lastCheckpoint();
        archive.cluster.demand("a checkpoint", () -> !lastCheckpoint().equals(earlier));
        script.kill(0, 1);
        String checkpoint = lastCheckpoint();
        String index = checkpoint.replaceFirst(".*/([0-9]{18})-.*", "$1");
        String unsent = archive.store.chunks().stream().map(ForcedArchiveTest::nameIn)
                .filter(first -> first.compareTo(index) <= 0).max(String::compareTo).orElseThrow();
        archive.store.objects.keySet().removeIf(name -> name.contains("/log/") && nameIn(name).compareTo(unsent) >= 0);
        script.start(2);
        assertThat(archive.ask(2, 0).stage()).isEqualTo(Stage.DONE);

        archive.bucket.damaged.add(checkpoint);
        archive.store.flipBit(checkpoint, new SplittableRandom(1));
        script.forceWithMap(2, 0);
        assertThat(script.balance("ann")).isEqualTo(3);
    }

    @Test
    void anEmptyFormerArchiveDoesNotKeepThePresentOneFromBeingFetched() throws IOException {
        archive.depositAndShip();
        List<String> shipped = archive.store.namesWith(OF_SHARD_0);
        archive.setArchive(0, MOVED);
        script.runFor(2);
        archive.setArchive(0, Bucket.SETTINGS.location());
        script.kill(0, 1);
        successor.namesWith(OF_SHARD_0).forEach(successor.objects::remove);
        archive.store.objects.keySet().removeIf(name -> name.contains(OF_SHARD_0) && !shipped.contains(name));
        script.start(2);
        assertRefused("has not caught up");
        script.terms = ArchiveTerms.WITHOUT;
        assertForcedWith(2);
    }

    /** Node 2 is down afterwards too. */
    private void uploadACheckpoint() {
        script.start(2);
        archive.passDays(1, 1);
        script.awaitWell();
        script.kill(2);
    }

    private String lastCheckpoint() {
        return Collections.max(archive.store.namesWith("/checkpoints/"));
    }

    private static String nameIn(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    private void payAndLoseTheOthers() {
        archive.deposit();
        script.runFor(12);
        script.kill(0, 1);
        script.start(2);
    }

    private void assertRefused(String reason) throws IOException {
        CopyRequest.Answer answer = archive.ask(2, 0);
        assertThat(answer.stage()).isEqualTo(Stage.FAILED);
        assertThat(answer.news().getLast()).contains(reason, "--archive none");
        assertDeclined(reason);
    }

    private void assertDeclined(String reason) {
        script.requestForceWithMap(2, 0);
        script.assertDeclined(2, 0, reason);
    }

    private void assertForcedWith(long balance) throws IOException {
        CopyRequest.Answer answer = archive.ask(2, 0);
        assertThat(answer.stage()).as("%s", answer).isEqualTo(Stage.DONE);
        script.forceWithMap(2, 0);
        assertThat(script.balance("ann")).isEqualTo(balance);
    }
}
