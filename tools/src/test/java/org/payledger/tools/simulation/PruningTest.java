package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.RestorePoint;

/** The archive reaches back one day here, and so keeps three. Each day that passes brings one checkpoint. */
final class PruningTest {
    private final ArchiveScript archive = new ArchiveScript(Plan.calm());

    @AfterEach
    void close() {
        archive.close();
    }

    /** Returns a time of each day, at which the balance is one more than at the last. */
    private List<Long> live(int days) {
        List<Long> times = new ArrayList<>();
        for (int day = 0; day < days; day++) {
            times.add(archive.depositAndShip());
            archive.passDays(1, 1);
        }
        return times;
    }

    @Test
    void theLossOfACheckpointDoesNotMakeTheWindowsLogLookNeedless() {
        archive.depositAndShip();
        List<String> log = archive.store.namesWith("/log/");
        archive.store.namesWith("/checkpoints/").forEach(archive.store.objects::remove);
        archive.passDays(1, 1);

        assertThat(archive.store.namesWith("/checkpoints/")).isNotEmpty();
        assertThat(archive.store.namesWith("/log/")).containsAll(log);
    }

    @Test
    void theWindowStaysRestorableAndTheArchiveStopsGrowing() throws IOException {
        List<Long> times = live(6);
        int objects = archive.store.objects.size();
        times.addAll(live(6));

        assertThat(archive.store.namesWith("/log/")).hasSizeLessThan(objects);
        assertThat(archive.store.namesWith("/spare-0/").getFirst())
                .isEqualTo(Eras.spareOf(archive.store.chunks().getFirst()));
        assertThat(archive.store.namesWith("/checkpoints/")).hasSize(4);
        assertThat(archive.store.namesWith(".manifest")).hasSize(4);
        assertThatThrownBy(() -> archive.planner().at(times.get(8))).hasMessageContaining("cannot be restored");
        for (int day = 9; day < 12; day++)
            assertThat(archive.balanceAt(times.get(day))).isEqualTo(day + 1);
    }

    @Test
    void aBackupKeepsWhatItNeedsUntilItIsDeleted() throws IOException {
        long time = live(2).getLast();
        RestorePoint point = archive.planner().at(time).point();
        point.write(archive.store, "year-end.backup");
        live(6);

        assertThat(archive.planner().spans().getFirst().fromMicros()).isGreaterThan(point.timeMicros());
        assertThat(archive.balanceAt(point)).isEqualTo(2);

        archive.store.delete("year-end.backup");
        live(1);
        assertThat(archive.store.namesWith("/kept/")).isEmpty();
        assertThatThrownBy(() -> archive.balanceAt(point)).hasMessageContaining("is missing");
    }

    @Test
    void aDamagedBackupIsNamedAndNothingIsDeletedBesideIt() throws IOException {
        archive.store.create("rotten.backup", new byte[40]);
        long first = live(6).getFirst();

        assertThat(archive.problems()).anyMatch(problem -> problem.contains("rotten.backup is damaged"));
        assertThat(archive.balanceAt(first)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/checkpoints/", ".manifest", "/log/"})
    void anOlderObjectInColdStorageIsNamedUntilItLeavesTheWindow(String kind) {
        live(1);
        List<String> older = archive.store.namesWith(kind);
        live(1);
        assertThat(archive.problems()).isEmpty();
        older.forEach(archive.store::moveToColdStorage);
        live(1);
        assertThat(archive.problems()).singleElement().asString().contains("cold storage class", kind);

        live(5);
        assertThat(archive.problems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "0, 2"})
    void oneClockThatLeapsAheadPrunesNothing(int daysForNodes, int daysForStore) throws IOException {
        archive.bucket.checkpointEvery = Duration.ofSeconds(10);
        long first = archive.depositAndShip();
        for (int leap = 0; leap < 5; leap++)
            archive.passDays(daysForNodes, daysForStore);

        assertThat(archive.store.namesWith("/checkpoints/")).hasSizeGreaterThan(5);
        assertThat(archive.balanceAt(first)).isEqualTo(1);
    }

    @Test
    void aLineageThatWasGivenUpGoesOnceItIsOld() throws IOException {
        archive.depositAndShip();
        archive.script.kill(1, 2);
        archive.script.force(0, 0);
        archive.script.start(1, 2);
        archive.script.awaitWell();
        live(2);
        assertThat(archive.store.namesWith("/0-0-0-1/")).isNotEmpty();

        long last = live(3).getLast();
        assertThat(archive.store.namesWith("/0-0-0-1/")).isEmpty();
        assertThat(archive.balanceAt(last)).isEqualTo(6);
    }

    @Test
    void anotherClustersObjectsAreLeftAlone() throws IOException {
        archive.depositAndShip();
        String own = archive.cluster.map().cluster();
        for (String name : archive.store.namesWith(own))
            archive.store.create(name.replace(own, "restored"), archive.store.read(name));
        List<String> others = archive.store.namesWith("restored");
        live(6);

        assertThat(archive.store.namesWith("restored")).isNotEmpty().isEqualTo(others);
    }

    @Test
    void aDamagedFileIsPassedOverForAnEarlierCheckpointAndADamagedChunkIsNamed() throws IOException {
        live(2);
        long time = archive.depositAndShip();
        RestorePoint point = archive.planner().at(time).point();
        RestorePoint.Route route = Objects.requireNonNull(point.replays()).shards().getFirst();
        String manifest = new ClusterArchive(archive.store, archive.cluster.map().cluster()).shard(0)
                .checkpoint(route.stretch(), route.checkpoint()).manifest();
        archive.store.flipBit(archive.store.namesWith(Objects.requireNonNull(manifest)).getFirst(),
                new SplittableRandom(1));
        assertThat(archive.balanceAt(point)).isEqualTo(3);

        String chunk = archive.store.namesWith("/log/" + "%018d".formatted(route.lastChunk())).getFirst();
        for (String copy : archive.store.copiesOf(chunk)) {
            byte[] bytes = Objects.requireNonNull(archive.store.objects.get(copy)).bytes();
            bytes[bytes.length - 1] ^= 1;
        }
        assertThatThrownBy(() -> archive.balanceAt(point)).hasMessageContainingAll(chunk + " is damaged", "--as-of");
    }
}
