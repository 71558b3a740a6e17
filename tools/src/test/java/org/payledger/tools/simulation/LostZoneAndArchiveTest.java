package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.shipping.Waiver;
import org.payledger.tools.chaos.load.Population;

/** What it costs that an election with no sure majority needs the archive, when that is lost together with a zone. */
final class LostZoneAndArchiveTest {
    private static final int ZONES = 3;
    private static final int SHARDS = 2;

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 1", "3, 2", "5, 0", "5, 1", "5, 2"})
    void theOtherZonesGoOnWhicheverLed(int replicas, int zone) {
        try (ArchiveScript archive = inZones(replicas)) {
            loseWithTheArchive(archive, zone);

            archive.deposit();
            archive.script.runFor(60);
            archive.deposit();

            assertThat(archive.script.balance("ann")).isEqualTo(3);
            assertThat(archive.cluster.toString()).doesNotContain("skip-archive");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aQuickRestartAfterThatNeedsNoOperator(int restarted) {
        try (ArchiveScript archive = inZones(3)) {
            loseWithTheArchive(archive, 0);
            archive.script.runFor(30);

            archive.script.kill(restarted);
            archive.script.start(restarted);
            archive.deposit();

            assertThat(archive.script.balance("ann")).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "3, 2", "5, 1", "5, 2"})
    void aRebootAfterThatWaitsForTheStepThatStatusNames(int replicas, int rebooted) throws IOException {
        try (ArchiveScript archive = inZones(replicas)) {
            Cluster cluster = archive.cluster;
            rebootBesideALostZone(archive, rebooted);

            var status = cluster.running().getFirst().survey();
            cluster.demand("the status", status::isDone);
            List<String> problems = status.join().problems();
            assertThat(problems).noneMatch(problem -> problem.contains("force-quorum"));
            NodeProcess waiting = cluster.running().stream().filter(node -> problems.stream()
                    .anyMatch(problem -> problem.startsWith("Node " + node.id + ",")
                            && problem.contains("`payledger cluster skip-archive` on this node")))
                    .findFirst().orElseThrow();
            new Waiver(NodeProcess.directoryOn(waiting.machine.disk())).give(waiting.machine.wallMicros());

            assertThat(cluster.await(() -> led(cluster).size() == SHARDS, Duration.ofSeconds(15))).as("%s", cluster)
                    .isTrue();
            // The shards outlast the waiver, and take a new archive.
            archive.script.runFor(90);
            archive.deposit();
            var successor = new SimulatedStore(() -> 0);
            archive.bucket.apart.put(ArchivedShard.MOVED, _ -> successor);
            archive.setArchive(waiting.id, ArchivedShard.MOVED);
            cluster.demand("an upload", () -> !successor.chunks().isEmpty());
            assertThat(archive.script.balance("ann")).isEqualTo(3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theWaitEndsByItselfWhenTheArchiveReturns(int rebooted) {
        try (ArchiveScript archive = inZones(3)) {
            rebootBesideALostZone(archive, rebooted);

            archive.bucket.failing.clear();

            assertThat(archive.script.balance("ann")).isEqualTo(2);
        }
    }

    private static ArchiveScript inZones(int replicas) {
        var archive = new ArchiveScript(new Plan(replicas, replicas, SHARDS, ZONES, 1, true, 1 << 20, 1 << 20,
                Duration.ofMinutes(10), Duration.ofMinutes(10), false, new Population(3, 2, 1, 1, 2), Set.of(), 0, 0,
                32, false));
        archive.depositAndShip();
        // No election waits for an archive that has none.
        archive.cluster.demand("the archive's identity",
                () -> requireNonNull(archive.cluster.map().archive()).identity() != null);
        archive.script.awaitWell();
        return archive;
    }

    private static void loseWithTheArchive(ArchiveScript archive, int zone) {
        for (int id : archive.cluster.ids()) {
            archive.bucket.failing.put(id, 1.0);
            if (id % ZONES == zone) archive.cluster.machine(id).losePower();
        }
    }

    private static void rebootBesideALostZone(ArchiveScript archive, int rebooted) {
        loseWithTheArchive(archive, 0);
        archive.script.runFor(30);
        archive.deposit();
        archive.cluster.machine(rebooted).losePower();
        archive.script.runFor(20);
        archive.script.start(rebooted);
        archive.script.runFor(30);
        assertThat(led(archive.cluster)).as("the shards with a leader: %s", archive.cluster).isEmpty();
    }

    private static List<Integer> led(Cluster cluster) {
        return IntStream.range(0, SHARDS).filter(shard -> !cluster.leadersOf(shard).isEmpty()).boxed().toList();
    }
}
