package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.host.ShardHost;
import org.payledger.storage.files.Disk;
import org.payledger.testkit.KnownIssue;
import org.payledger.tools.chaos.load.Population;

/** Every replica of a shard has damaged files, so only the archive can repair them. */
final class StateRepairTest {
    enum Harm {
        ROT, BAD_SECTOR, DELETION
    }

    @ParameterizedTest
    @CsvSource({"1, ROT", "3, ROT", "1, BAD_SECTOR", "3, BAD_SECTOR", "1, DELETION", "3, DELETION"})
    void replicasThatCannotStartComeBackWithWhatTheArchiveLackedToo(int replicas, Harm harm) throws IOException {
        try (var archive = withFiles(replicas)) {
            archive.cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
            archive.deposit();
            archive.takeCheckpoints();
            archive.deposit();
            restartWith(harm, archive);
            archive.script.runFor(60);
            assertThat(archive.cluster.leadersOf(0)).as("while the archive is down").isEmpty();
            archive.bucket.failing.clear();
            assertRepaired(archive, 5);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void replicasThatServeBesideTheirDamageAreRepairedUnderLoad(int replicas) throws IOException {
        try (var archive = withFiles(replicas)) {
            for (int id : archive.cluster.ids()) {
                spoil(archive.cluster, id, Harm.ROT);
                hostOf(archive, id).replica().reportDamage("a file fails its checksum");
            }
            archive.script.runFor(1);
            int deposits = 3;
            for (; deposits < 100 && !isSound(archive); deposits++) {
                archive.deposit();
                archive.script.runFor(1);
            }
            assertThat(deposits).as("the deposits until the repair").isBetween(5, 99);
            assertRepaired(archive, deposits);
        }
    }

    @Test
    void aRepairThatLacksRoomFetchesNothingAndSaysSoUntilThereIsSome() throws IOException {
        try (var archive = withFiles(1)) {
            archive.passDays(1, 1);
            archive.takeCheckpoints();
            var disk = archive.cluster.machine(0).disk();
            disk.setFreeBytes(0);
            restartWith(Harm.ROT, archive);
            List<Path> downloads = new ArrayList<>();
            disk.watch((_, path) -> !path.toString().contains("replay/checkpoint/") || downloads.add(path));
            archive.script.runFor(120);
            assertThat(downloads).isEmpty();
            assertThat(archive.problems().toString()).contains("could not be repaired", "lacks room", "by 1 MB");

            disk.setFreeBytes(1_000_000_000);
            assertRepaired(archive, 3);
            assertThat(downloads).isNotEmpty();
        }
    }

    @Test
    void anArchiveThatEndsBeforeTheLogBeginsReplacesNothing() throws IOException {
        try (var archive = withFiles(1)) {
            archive.script.change(0, map -> map.withArchive(null));
            for (int restarts = 0; restarts < 3; restarts++) {
                archive.passDays(0, 0);
                archive.deposit();
                archive.takeCheckpoints();
            }
            archive.bucket.failing.put(0, 1.0);
            archive.script.change(0, map -> map.withArchive(Bucket.SETTINGS));
            archive.takeCheckpoints();
            restartWith(Harm.ROT, archive);
            archive.bucket.failing.clear();
            archive.script.runFor(300);
            assertThat(archive.cluster.leadersOf(0)).isEmpty();
            assertThat(archive.problems().toString()).contains("could not be repaired", "log does not hold");

            // The same bits are flipped back, as by an operator who has sound copies of the files.
            restartWith(Harm.ROT, archive);
            assertThat(archive.script.balance("ann")).isEqualTo(6);
        }
    }

    @Test
    @KnownIssue(symptom = "a repair: ")
    void aShardWithNoArchiveComesBackToo() throws IOException {
        try (var archive = withFiles(1)) {
            archive.script.change(0, map -> map.withArchive(null));
            restartWith(Harm.ROT, archive);
            assertRepaired(archive, 3);
        }
    }

    /** Its plan has no probes of durability, to which a rotten disk holds nothing. */
    private static ArchiveScript withFiles(int replicas) {
        var archive = new ArchiveScript(new Plan(replicas, replicas, 1, 0, 1, true, 1 << 20, 1 << 20,
                Duration.ofMinutes(10), Duration.ofMinutes(10), false, new Population(3, 2, 1, 1, 2), Set.of(), 0, 0,
                Integer.MAX_VALUE, false));
        for (int deposits = 0; deposits < 3; deposits++)
            archive.depositAndShip();
        archive.takeCheckpoints();
        archive.script.runFor(1);
        return archive;
    }

    private static void restartWith(Harm harm, ArchiveScript archive) throws IOException {
        archive.script.runFor(1);
        for (int id : archive.cluster.ids()) {
            archive.script.kill(id);
            spoil(archive.cluster, id, harm);
        }
        archive.cluster.ids().forEach(archive.cluster::start);
    }

    private static void spoil(Cluster cluster, int node, Harm harm) throws IOException {
        cluster.invariants.excuse(node, Invariants.Excuse.ROTTEN);
        var disk = cluster.machine(node).disk();
        List<Path> runs = Disk.filesUnder(NodeProcess.directoryOn(disk).consensus()).stream()
                .filter(file -> file.toString().endsWith(".run")).toList();
        assertThat(runs).isNotEmpty();
        for (Path run : runs) {
            switch (harm) {
                case BAD_SECTOR -> disk.breakSector(run, 10);
                case DELETION -> Files.delete(run);
                case ROT -> {
                    byte[] bytes = Files.readAllBytes(run);
                    bytes[10] ^= 1;
                    Files.write(run, bytes);
                }
            }
        }
    }

    private static void assertRepaired(ArchiveScript archive, long balance) throws IOException {
        assertThat(archive.cluster.await(() -> isSound(archive), Duration.ofMinutes(5)))
                .as("a repair: %s", archive.cluster).isTrue();
        assertThat(archive.script.balance("ann")).isEqualTo(balance);
        archive.passDays(0, 0);
        assertThat(archive.balanceAfterADeposit()).isEqualTo(balance + 1);
        assertThat(archive.problems()).isEmpty();
        archive.cluster.invariants.compareAll();
        archive.script.runFor(1);
    }

    private static boolean isSound(ArchiveScript archive) {
        return archive.cluster.isWell()
                && archive.cluster.ids().stream().noneMatch(id -> hostOf(archive, id).replica().isDamaged());
    }

    private static ShardHost hostOf(ArchiveScript archive, int node) {
        return archive.script.node(node).hosts().iterator().next();
    }
}
