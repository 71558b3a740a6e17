package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.shipping.ArchiveChanges;

final class ReadBackTest {
    private static final ArchiveSettings MOVED = new ArchiveSettings("s3://moved", 1);

    @Test
    void nothingLeavesTheNodesUntilAnotherReplicaHasReadItsVolumeBack() {
        try (var archive = new ArchiveScript(Plan.calm())) {
            archive.deposit();
            archive.bucket.evictAfter = Duration.ofSeconds(1);
            // Each node then has a store of its own, like a directory that was never mounted.
            archive.bucket.elsewhere.addAll(List.of(1, 2));
            archive.passDays(0, 0);
            archive.script.runFor(40);

            assertThat(floorsOf(archive)).containsOnly(0L);
            assertThat(archive.problems())
                    .anyMatch(problem -> problem.matches(".*does not confirm its volume, since .* is missing"));

            archive.bucket.elsewhere.clear();
            archive.passDays(0, 0);
            assertThat(floorsOf(archive)).hasSize(3).doesNotContain(0L);
            assertThat(archive.status().status().evictedUntil()).isNotNull();
            assertThat(archive.problems()).isEmpty();
        }
    }

    @Test
    void volumesMoveOnlyOnceAnotherReplicaFindsThemAndAgainIfTheNewArchiveIsSwapped() {
        try (var archive = evicting()) {
            List<String> earlier = archive.store.namesWith("ledger-");
            archive.bucket.apart.put(MOVED.location(), _ -> new SimulatedStore(() -> 0));
            archive.script.change(0, map -> map.withArchive(MOVED));
            archive.script.runFor(20);
            assertThat(archive.problems())
                    .anyMatch(problem -> problem.startsWith("Some history is only in " + Bucket.SETTINGS.location()));

            var shared = new SimulatedStore(() -> 0);
            archive.bucket.apart.put(MOVED.location(), _ -> shared);
            archive.passDays(0, 0);
            archive.setArchive(0, MOVED.location());
            archive.script.runFor(15);
            assertThat(shared.namesWith("ledger-")).isNotEmpty().containsAll(earlier);

            shared.objects.clear();
            archive.setArchive(0, MOVED.location());
            archive.script.runFor(20);
            assertThat(shared.namesWith("ledger-")).containsAll(earlier);
            assertThat(archive.problems()).isEmpty();
        }
    }

    @Test
    void nothingLeavesForAnArchiveThatHasNoneOfTheEarlierVolumes() {
        try (var archive = evicting()) {
            List<Long> floors = floorsOf(archive);
            var real = new TreeMap<>(archive.store.objects);
            archive.store.objects.clear();
            archive.deposit();
            archive.script.runFor(20);
            assertThat(floorsOf(archive)).isEqualTo(floors);
            assertThat(archive.problems())
                    .anyMatch(problem -> problem.contains("volumes of the old history of shard 0"));

            archive.store.objects.clear();
            archive.store.objects.putAll(real);
            archive.script.runFor(20);
            assertThat(floorsOf(archive)).allMatch(floor -> floor > floors.getFirst());
            assertThat(archive.problems()).isEmpty();
        }
    }

    @Test
    void nothingLeavesForAnArchiveThatHasOnlyJustAppeared() {
        try (var archive = new ArchiveScript(Plan.calm())) {
            archive.deposit();
            archive.script.runFor(60);
            archive.store.objects.clear();
            archive.setArchive(0, Bucket.SETTINGS.location());
            archive.bucket.evictAfter = Duration.ofSeconds(30);
            archive.passDays(0, 0);
            assertThat(floorsOf(archive)).containsOnly(0L);

            archive.script.runFor(30);
            assertThat(floorsOf(archive)).doesNotContain(0L);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneWrongClockDoesNotDecideAnArchivesAge(boolean beginsIt) {
        try (var archive = new ArchiveScript(Plan.calm())) {
            Cluster cluster = archive.script.cluster;
            archive.deposit();
            archive.script.runFor(60);
            archive.store.objects.clear();
            int leader = cluster.leadersOf(0).getFirst();
            int other = (leader + 1) % 3;
            cluster.machine(beginsIt ? other : leader).shiftClock(Duration.ofDays(2));
            archive.script.runFor(5);
            archive.setArchive(other, Bucket.SETTINGS.location());
            archive.bucket.evictAfter = Duration.ofSeconds(30);
            archive.passDays(0, 0);
            assertThat(floorsOf(archive)).as("the floors while it is new").containsOnly(0L);

            archive.script.runFor(30);
            assertThat(floorsOf(archive)).as("the floors afterwards").doesNotContain(0L);
        }
    }

    @Test
    void theArchiveIsEitherTurnedOffOrTakesHistory() {
        Set<Boolean> outcomes = new HashSet<>();
        for (int millis = 0; millis < 500; millis += 50) {
            try (var archive = new ArchiveScript(Plan.calm())) {
                archive.deposit();
                // An eviction that this change of the map overtakes is given up, whatever else happens.
                archive.cluster.demand("the archive's identity",
                        () -> Objects.requireNonNull(archive.cluster.map().archive()).identity() != null);
                archive.bucket.evictAfter = Duration.ofSeconds(1);
                archive.script.kill(0, 1, 2);
                archive.script.start(0, 1, 2);
                archive.cluster.demand("a volume", () -> !archive.store.namesWith(".volume").isEmpty());
                archive.cluster.scheduler.runFor(Duration.ofMillis(millis));
                var off = archive.script.node(2).change(ArchiveChanges::turnOff);
                archive.script.runFor(5);
                assertThat(floorsOf(archive)).allMatch(floor -> (floor > 0) == off.isCompletedExceptionally());
                outcomes.add(off.isCompletedExceptionally());
            }
        }
        assertThat(outcomes).hasSize(2);
    }

    private static ArchiveScript evicting() {
        var archive = new ArchiveScript(Plan.calm());
        archive.deposit();
        archive.bucket.evictAfter = Duration.ofSeconds(1);
        archive.passDays(0, 0);
        return archive;
    }

    private static List<Long> floorsOf(ArchiveScript archive) {
        List<CompletableFuture<Long>> floors = archive.cluster.running().stream().flatMap(node -> node.hosts().stream())
                .map(host -> host.locally((_, rows) -> new Catalogue(rows).floor())).toList();
        archive.script.runFor(1);
        return floors.stream().map(CompletableFuture::resultNow).toList();
    }
}
