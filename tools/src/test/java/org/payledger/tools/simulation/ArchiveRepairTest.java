package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.LogEntry;
import org.payledger.server.archive.Checkpoint;
import org.payledger.server.archive.Chunk;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.ShardArchive;
import org.payledger.server.shipping.CopyRequest;
import org.payledger.server.volumes.VolumeFiles;

/** Damage to the archive is found while the nodes can still make up for it. */
final class ArchiveRepairTest {
    @AutoClose
    private final ArchiveScript archive = new ArchiveScript(Plan.calm());

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBadChunkIsWrittenAgain(boolean isDeleted) throws IOException {
        archive.depositAndShip();
        long time = archive.depositAndShip();
        String chunk = archive.store.chunks().getLast();
        archive.depositAndShip();
        spoilBoth(chunk, isDeleted);
        archive.script.runFor(70);
        assertThat(archive.balanceAt(time)).isEqualTo(2);
        assertThat(archive.balanceAfterADeposit()).isEqualTo(4);
        assertThat(archive.problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/log/", "/checkpoints/"})
    void damageThatTheLogCannotRepairIsReportedUntilANewCheckpointPassesIt(String kind) throws IOException {
        archive.depositAndShip();
        archive.depositAndShip();
        List<String> objects = archive.store.namesWith(kind).stream().filter(name -> name.contains("/shard-")).toList();
        archive.depositAndShip();
        objects.forEach(name -> spoilBoth(name, false));
        archive.cluster.demand("a problem", () -> archive.problems().toString().contains("is damaged"));
        archive.script.runFor(70);
        assertThat(archive.balanceAfterADeposit()).isEqualTo(4);
        assertThat(archive.problems()).isEmpty();
    }

    @Test
    void aLostPieceOfOldHistoryIsReportedUntilItIsBack() {
        String piece = evict();
        loseSpareOf(piece);
        SimulatedStore.Stored sound = Objects.requireNonNull(archive.store.objects.remove(piece));
        archive.passDays(0, 0);
        archive.script.runFor(70);
        assertThat(archive.problems()).anyMatch(problem -> problem.contains(piece + " is missing"));
        archive.store.objects.put(piece, sound);
        archive.script.runFor(10);
        assertThat(archive.problems()).isEmpty();
    }

    @Test
    void aLostPieceIsCopiedAgainFromTheFormerArchive() {
        String piece = evict();
        var moved = new SimulatedStore(() -> 0);
        archive.bucket.apart.put("s3://moved", _ -> moved);
        archive.setArchive(0, "s3://moved");
        archive.script.runFor(20);
        assertThat(moved.objects.remove(piece)).isNotNull();
        assertThat(moved.objects.remove(Eras.spareOf(piece))).isNotNull();
        archive.passDays(0, 0);
        assertThat(moved.objects).containsKey(piece);
    }

    @Test
    void aLostArchivesSuccessorGetsTheOldHistoryFromTheFormerOne() {
        String piece = evict();
        var lost = new SimulatedStore(() -> 0);
        var next = new SimulatedStore(() -> 0);
        archive.bucket.apart.put("s3://lost", _ -> lost);
        archive.bucket.apart.put("s3://next", _ -> next);
        archive.setArchive(0, "s3://lost");
        archive.script.runFor(20);
        assertThat(lost.objects).containsKey(piece);
        lost.objects.clear();
        archive.setArchive(0, "s3://next");
        archive.script.runFor(20);
        assertThat(next.objects).containsKey(piece);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void laterHistoryLeavesTheNodesThoughEarlierHistoryIsLost(boolean moves) {
        String piece = evict();
        loseSpareOf(piece);
        archive.store.objects.remove(piece);
        SimulatedStore present = moves ? new SimulatedStore(() -> 0) : archive.store;
        if (moves) {
            archive.bucket.apart.put("s3://moved", _ -> present);
            archive.setArchive(0, "s3://moved");
        } else {
            archive.store.objects.clear();
            archive.setArchive(0, Objects.requireNonNull(archive.script.recorded.archive()).location());
        }
        archive.deposit();
        archive.passDays(0, 0);
        archive.script.runFor(70);
        assertThat(archive.problems()).anyMatch(problem -> problem.contains("old history"));
        Supplier<Long> evicted = () -> Objects.requireNonNull(archive.cluster.running().getFirst().report().archive())
                .evictedMicros();
        long before = evicted.get();
        archive.deposit();
        archive.passDays(0, 0);
        assertThat(evicted.get()).isGreaterThan(before);
    }

    @Test
    void aTimeBeforeTheLatestCheckpointCanBeRestoredThoughItsChunkWasLost() throws IOException {
        archive.depositAndShip();
        long time = archive.depositAndShip();
        String chunk = archive.store.chunks().getLast();
        archive.depositAndShip();
        archive.passDays(1, 1);
        spoilBoth(chunk, true);
        archive.script.runFor(130);
        assertThat(archive.balanceAt(time)).isEqualTo(2);
    }

    @Test
    void chunksOnBothSidesOfTheLatestCheckpointAreWrittenAgain() throws IOException {
        archive.depositAndShip();
        archive.depositAndShip();
        archive.passDays(1, 1);
        long time = archive.depositAndShip();
        archive.depositAndShip();
        Checkpoint.Name latest = new ClusterArchive(archive.store, archive.cluster.map().cluster()).shard(0).survey()
                .getLast().checkpoints().getLast();
        List<String> chunks = archive.store.chunks();
        int after = chunks.indexOf(archive.store.namesWith("/log/%018d".formatted(latest.chunk())).getFirst());
        chunks.subList(after - 1, after + 1).forEach(chunk -> spoilBoth(chunk, true));

        archive.script.runFor(200);

        assertThat(archive.balanceAt(latest.timeMicros() - 1)).isEqualTo(2);
        assertThat(archive.balanceAt(time)).isEqualTo(3);
    }

    @Test
    void aLostChunkComesBackThoughNoReplicaHasItsLog() throws IOException {
        archive.depositAndShip();
        long time = archive.depositAndShip();
        String chunk = archive.store.chunks().getLast();
        archive.depositAndShip();
        archive.passDays(1, 1);
        archive.takeCheckpoints();
        spoil(archive.store, chunk, true);
        archive.script.runFor(130);
        assertThat(archive.store.chunks()).contains(chunk);
        assertThat(archive.balanceAt(time)).isEqualTo(2);
    }

    @Test
    void aRestoreNoticesThatEveryLogHasLostItsEnd() throws IOException {
        archive.depositAndShip();
        List<String> kept = archive.store.namesWith("/log/");
        archive.script.runFor(90);
        archive.script.kill(0, 1, 2);
        assertThat(archive.planner().latest().missing()).isEmpty();

        archive.store.namesWith("/log/").stream().filter(chunk -> !kept.contains(chunk))
                .forEach(archive.store.objects::remove);

        assertThat(archive.planner().latest().missing()).get().asString().contains("the ledger ran until at least");
    }

    @Test
    void soDoesARequestToForceAQuorum() throws IOException {
        archive.depositAndShip();
        archive.script.kill(2);
        List<String> kept = archive.store.namesWith("/log/");
        archive.deposit();
        archive.script.runFor(90);
        archive.script.kill(0, 1);
        var whole = new TreeMap<>(archive.store.objects);
        archive.store.namesWith("/log/").stream().filter(chunk -> !kept.contains(chunk))
                .forEach(archive.store.objects::remove);
        archive.script.start(2);

        CopyRequest.Answer answer = archive.ask(2, 0);

        assertThat(answer.stage()).isEqualTo(CopyRequest.Stage.FAILED);
        assertThat(answer.news().toString()).contains("is missing");
        archive.store.objects.putAll(whole);
        assertThat(archive.ask(2, 0).stage()).isEqualTo(CopyRequest.Stage.DONE);
        archive.script.forceWithMap(2, 0);
        assertThat(archive.script.balance("ann")).isEqualTo(2);
    }

    @Test
    void aBadChunkIsWrittenAgainThoughNoLeaderLastsAMinute() throws IOException {
        archive.depositAndShip();
        long time = archive.depositAndShip();
        String chunk = archive.store.chunks().getLast();
        archive.depositAndShip();
        spoilBoth(chunk, true);
        for (int turn = 0; turn < 5; turn++) {
            archive.cluster.isolate(archive.cluster.leadersOf(0).getFirst());
            archive.script.runFor(5);
            archive.cluster.simulation.network().heal();
            archive.script.runFor(35);
        }
        assertThat(archive.balanceAt(time)).isEqualTo(2);
    }

    @Test
    void aLostChunkIsReadFromItsSpareWhileNoProcessLastsAMinuteAndComesBackLater() throws IOException {
        archive.depositAndShip();
        long time = archive.depositAndShip();
        String chunk = archive.store.chunks().getLast();
        archive.depositAndShip();
        spoil(archive.store, chunk, true);
        for (int turn = 0; turn < 4; turn++) {
            archive.script.kill(0, 1, 2);
            for (int node = 0; node < 3; node++)
                archive.script.start(node);
            archive.script.runFor(45);
        }
        assertThat(archive.balanceAt(time)).isEqualTo(2);
        archive.script.runFor(130);
        assertThat(archive.store.chunks()).contains(chunk);
    }

    @Test
    void aChunkThatIsLostInBothCopiesIsWrittenAgainThoughNoProcessLastsAMinute() throws IOException {
        archive.depositAndShip();
        long time = archive.depositAndShip();
        String chunk = archive.store.chunks().getLast();
        archive.depositAndShip();
        spoilBoth(chunk, true);
        for (int turn = 0; turn < 4; turn++) {
            archive.script.kill(0, 1, 2);
            archive.script.start(0, 1, 2);
            archive.script.runFor(45);
        }
        assertThat(archive.balanceAt(time)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soIsOneWithACopyThatGivesAReadErrorAndAnotherThatIsLost(boolean isSpareLost) throws IOException {
        archive.depositAndShip();
        long time = archive.depositAndShip();
        List<String> copies = archive.store.copiesOf(archive.store.chunks().getLast());
        archive.depositAndShip();
        spoil(archive.store, copies.get(isSpareLost ? 1 : 0), true);
        archive.store.spoilSectorOf(copies.get(isSpareLost ? 0 : 1));
        archive.script.runFor(70);
        assertThat(archive.balanceAt(time)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {".piece", ".volume"})
    void aMoveOfTheArchiveTakesTheSpareOfABadObject(String kind) {
        evict();
        String object = archive.store.namesWith(kind).getFirst();
        spoil(archive.store, object, false);
        var moved = new SimulatedStore(() -> 0);
        archive.bucket.apart.put("s3://moved", _ -> moved);
        archive.setArchive(0, "s3://moved");
        archive.script.runFor(40);
        assertThat(moved.objects).containsKey(object);
        assertThat(archive.problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {".piece", ".volume"})
    void aLostObjectComesBackWithNoOtherArchive(String kind) {
        evict();
        String object = archive.store.namesWith(kind).getFirst();
        for (String lost : List.of(object, Eras.spareOf(object), object)) {
            archive.store.objects.remove(lost);
            archive.passDays(0, 0);
            assertThat(archive.store.objects).containsKey(lost);
        }
        assertThat(archive.problems()).isEmpty();
    }

    /** It rots in place, long after it was read back and the replicas have dropped its entries. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void eitherCopyOfAnOldChunkIsMendedFromTheOther(boolean isSpare, boolean isDeleted) throws IOException {
        archive.depositAndShip();
        long time = archive.depositAndShip();
        String chunk = archive.store.chunks().getLast();
        archive.script.runFor(70);
        archive.passDays(1, 1);
        archive.takeCheckpoints();
        archive.script.runFor(70);
        String copy = isSpare ? Eras.spareOf(chunk) : chunk;
        byte[] sound = archive.store.read(copy);

        spoil(archive.store, copy, isDeleted);

        assertThat(archive.balanceAt(time)).isEqualTo(2);
        archive.script.runFor(330);
        assertThat(archive.store.read(copy)).isEqualTo(sound);
        assertThat(archive.problems()).isEmpty();
    }

    @Test
    void theSparesAloneRestoreTheLatestTime() throws IOException {
        archive.depositAndShip();
        archive.depositAndShip();
        archive.script.runFor(5);
        archive.script.kill(0, 1, 2);

        archive.store.chunks().forEach(archive.store.objects::remove);

        assertThat(archive.planner().latest().missing()).isEmpty();
        assertThat(archive.balanceAt(archive.planner().latest().plan().point())).isEqualTo(2);
    }

    @Test
    void aLateWriterDoesNotPutAnotherChunkInPlaceOfOneWhoseSpareIsLeft() throws IOException {
        archive.depositAndShip();
        archive.script.runFor(5);
        archive.script.kill(0, 1, 2);
        ShardArchive shard = new ClusterArchive(archive.store, archive.cluster.map().cluster()).shard(0);
        Chunk.Head end = shard.ends().getLast();
        String chunk = archive.store.chunks().getLast();
        archive.store.objects.remove(chunk);

        assertThat(shard.append(shard.survey().getLast().stretch(), end.first(),
                List.of(new LogEntry(1, 9, 0, new byte[0])), end.end(), null)).isEqualTo(end);
        assertThat(archive.store.read(chunk)).isEqualTo(archive.store.read(Eras.spareOf(chunk)));
    }

    /** A deposed leader's first copy was lost, and its successor wrote a longer chunk there and died before the spare. */
    @Test
    void aSpareThatLandsLateDoesNotReplaceAChunkThatTheLogHasGoneOnFrom() throws IOException {
        archive.depositAndShip();
        archive.script.kill(0, 1, 2);
        ShardArchive shard = new ClusterArchive(archive.store, archive.cluster.map().cluster()).shard(0);
        Chunk.Head end = shard.ends().getLast();
        String spare = Eras.spareOf(archive.store.chunks().getLast());
        var deposed = new SimulatedStore(() -> 0);
        new ClusterArchive(deposed, end.cluster()).shard(0).append(shard.survey().getLast().stretch(), end.first(),
                List.of(new LogEntry(1, 9, 0, new byte[0])), end.end(), null);
        archive.store.objects.remove(spare);
        archive.script.start(0, 1, 2);
        long time = archive.depositAndShip();

        archive.store.create(spare, deposed.read(spare));

        assertThat(archive.balanceAt(time)).isEqualTo(2);
    }

    @Test
    void chunksGetSparesOnlyOnceTheUpgradeIsFinalized() throws IOException {
        try (var old = new ArchiveScript(Plan.beforeFinalizing(), 7)) {
            old.depositAndShip();
            old.script.runFor(70);
            assertThat(old.store.namesWith("/spare-")).isEmpty();
            List<String> chunks = old.store.chunks();

            old.script.change(0, map -> map.atClusterVersion(Chunk.FULL_VERSION));
            old.script.runFor(130);

            assertThat(old.store.objects.keySet()).containsAll(chunks.stream().map(Eras::spareOf).toList());
        }
    }

    @Test
    void aBackupIsSentTheSpareOfAPieceThatCannotBeMended(@TempDir Path dir) throws IOException {
        String piece = evict();
        String name = piece.replaceFirst(".*/", "");
        var files = new VolumeFiles(archive.store, archive.cluster.map().rules().ledgerId(), 0);
        spoil(archive.store, piece, false);

        assertThat(files.mendIfBad(files.list().getFirst(), name, dir.resolve("unwritable/draft"))).isFalse();
        assertThat(files.mendIfBad(files.list().getFirst(), name, dir.resolve("draft"))).isTrue();
        assertThat(archive.store.read(piece)).isEqualTo(archive.store.read(Eras.spareOf(piece)));
    }

    private void spoilBoth(String object, boolean deletes) {
        archive.store.copiesOf(object).forEach(copy -> spoil(archive.store, copy, deletes));
    }

    private void loseSpareOf(String object) {
        assertThat(archive.store.objects.remove(Eras.spareOf(object))).isNotNull();
    }

    private String evict() {
        archive.deposit();
        archive.bucket.evictAfter = Duration.ofSeconds(1);
        archive.passDays(0, 0);
        return archive.store.namesWith(".piece").getFirst();
    }

    private static void spoil(SimulatedStore store, String name, boolean deletes) {
        byte[] bytes = Objects.requireNonNull(deletes ? store.objects.remove(name) : store.objects.get(name)).bytes();
        bytes[bytes.length - 1] ^= 1;
    }
}
