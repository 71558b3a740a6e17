package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.objects.ObjectStore;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.simulator.Simulation;
import org.payledger.tools.chaos.history.Operation.Transfer;

/** As {@link PartedFencesTest}, but the nodes are lost before the cluster map has recorded the archive's identity. */
final class UnrecordedArchiveTest {
    @Test
    void theLostNodesWaitForAnArchiveThatHoldsAFence() {
        try (var archive = new ArchiveScript(Plan.calm(3, 3, 2))) {
            Script script = archive.script;
            Cluster cluster = archive.cluster;
            cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
            archive.deposit();
            script.runFor(2);
            assertThat(requireNonNull(cluster.map().archive()).identity()).isNull();
            script.kill(0, 1);
            archive.bucket.failing.clear();
            script.terms = ArchiveTerms.WITHOUT;
            script.requestForceWithMap(2, 0, 1);
            // The second may follow within milliseconds, so this looks after every event.
            assertThat(cluster.scheduler.runUntil(() -> unforced(cluster).size() == 1, Duration.ofMinutes(2)))
                    .as("one forced quorum").isTrue();
            script.kill(2);
            int other = unforced(cluster).getFirst();
            assertThat(archive.store.namesWith("/claims/shard-" + other)).isNotEmpty();

            cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
            script.start(0, 1, 2);
            cluster.await(() -> !cluster.leadersOf(other).isEmpty(), Duration.ofSeconds(30));

            assertThat(cluster.leadersOf(other)).as("the leaders of the fenced shard").isEmpty();
        }
    }

    /** Only the leader reaches the archive at first, so the log is there, but no majority has seen it. */
    @Test
    void lostNodesThatReachNeitherTheArchiveNorTheSurvivorDoNotPayBesideIt() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            Script script = archive.script;
            Cluster cluster = archive.cluster;
            payOnASurvivor(archive);

            cluster.isolate(2);
            script.start(0, 1, 3);
            script.runFor(30);
            var there = script.callers.once(0, withdrawal("there"));
            script.runFor(30);

            assertThat(there.join().succeeded()).as("a second payment of the same money").isFalse();
            assertThat(cluster.leadersOf(0)).containsExactly(2);
            assertThat(List.of(0, 1, 3)).anyMatch(id -> script.problem(id, 0).contains("skip-archive"));
        }
    }

    @Test
    void lostNodesThatReturnToEmptyMountPointsDoNotPayBesideTheSurvivor() throws IOException {
        assertNoSecondPaymentWith(_ -> new SimulatedStore(() -> 0));
    }

    @Test
    void lostNodesThatReturnToOneEmptyStoreDoNotPayBesideTheSurvivor() throws IOException {
        var shared = new SimulatedStore(() -> 0);
        assertNoSecondPaymentWith(_ -> shared);
    }

    @Test
    void norDoTheyIfTheOnlyNodeThatReachedTheArchiveHasForgottenThat() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            int uploader = payOnASurvivor(archive);
            archive.cluster.invariants.excuseLoss(uploader);
            archive.cluster.erase(uploader);
            var shared = new SimulatedStore(() -> 0);

            assertNoSecondPaymentWith(archive, _ -> shared);
        }
    }

    /** Such a map has no identity for its archive, and cannot know that a forced quorum has since made a fence. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesThatWereLostAtVersion6DoNotPayBesideTheSurvivor(boolean isMountPointEmpty) throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            payOnASurvivor(archive);
            for (int id : List.of(0, 1, 3)) {
                NodeDirectory directory = archive.cluster.directoryOf(new Holder(id, 0));
                Maps.save(directory, Maps.load(directory).current().atClusterVersion(6));
            }
            ObjectStore down = archive.store.failing(() -> SimulatedStore.Luck.REFUSED, Runnable::run);
            archive.bucket.apart.put(Bucket.SETTINGS.location(),
                    id -> id == 2 ? archive.store : isMountPointEmpty ? new SimulatedStore(() -> 0) : down);
            archive.cluster.isolate(2);

            assertNoSecondPayment(archive, "skip-archive");
        }
    }

    @Test
    void aClusterThatStopsBeforeItHasBegunItsArchiveStartsOnceThatWorks() throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            archive.cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
            archive.deposit();
            archive.script.kill(0, 1, 2);
            assertThat(archive.store.objects).isEmpty();
            archive.bucket.failing.clear();

            archive.script.start(0, 1, 2);

            assertThat(archive.balanceAfterADeposit()).isEqualTo(2);
        }
    }

    /** A leader that has dropped the start of its log tells the replicas where the archive's will begin, before it has any chunk. */
    @Test
    void soDoesOneThatStopsJustBeforeItsFirstChunk() {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            for (int checkpoints = 0; checkpoints < 4; checkpoints++) {
                script.runFor(4);
                cluster.running().forEach(node -> node.hosts().forEach(host -> host.replica().checkpoint()));
            }
            script.change(0, map -> map.withArchive(Bucket.SETTINGS));
            assertThat(cluster.scheduler.runUntil(() -> !cluster.bucket.store.objects.isEmpty(), Duration.ofSeconds(5)))
                    .isTrue();
            cluster.scheduler.runFor(Duration.ofMillis(300));
            assertThat(cluster.bucket.store.chunks()).isEmpty();
            assertThat(requireNonNull(cluster.map().archive()).identity()).isNull();
            cluster.ids().forEach(id -> cluster.machine(id).losePower());

            script.start(0, 1, 2);

            assertThat(cluster.await(() -> !cluster.leadersOf(0).isEmpty(), Duration.ofSeconds(30))).as("a leader")
                    .isTrue();
        }
    }

    /** The nodes then begin it again with another identity, but it is still the store that they have used. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneWhoseOriginAndLogAreDamaged(boolean hasLog) {
        try (var archive = new ArchiveScript(Plan.calm())) {
            Cluster cluster = archive.cluster;
            cluster.ids().forEach(id -> archive.bucket.failing.put(id, 1.0));
            archive.bucket.failing.remove((cluster.leadersOf(0).getFirst() + (hasLog ? 0 : 1)) % 3);
            archive.script.runFor(10);
            assertThat(requireNonNull(cluster.map().archive()).identity()).isNull();
            assertThat(!archive.store.chunks().isEmpty()).isEqualTo(hasLog);
            cluster.ids().forEach(id -> cluster.machine(id).losePower());
            Stream.of("/origin", "/log/").flatMap(part -> archive.store.namesWith(part).stream())
                    .forEach(name -> archive.store.objects.put(name, new SimulatedStore.Stored(new byte[9], 0)));
            archive.bucket.failing.clear();

            archive.script.start(0, 1, 2);

            assertThat(cluster.await(() -> !cluster.leadersOf(0).isEmpty(), Duration.ofSeconds(30))).as("a leader")
                    .isTrue();
        }
    }

    @Test
    void aNewClusterDoesNotWaitForAnArchiveThatItHasYetToBegin() {
        var simulation = new Simulation(1);
        try (var diary = new Diary(simulation.scheduler(), _ -> {})) {
            ClusterMap first = Cluster.emptyMap(Plan.calm(), simulation.scheduler().random())
                    .withArchive(Bucket.SETTINGS);
            var cluster = new Cluster(simulation, Plan.calm(), diary, first, NodeProcess.Origin.NOTHING);
            cluster.ids().forEach(id -> cluster.bucket.failing.put(id, 1.0));

            cluster.ids().forEach(cluster::start);

            assertThat(cluster.await(() -> !cluster.leadersOf(0).isEmpty(), Duration.ofSeconds(30))).isTrue();
            assertThat(cluster.map().archive()).isNotNull();
        }
    }

    private static void assertNoSecondPaymentWith(IntFunction<ObjectStore> emptyStore) throws IOException {
        try (var archive = new ArchiveScript(Plan.calm())) {
            payOnASurvivor(archive);
            assertNoSecondPaymentWith(archive, emptyStore);
        }
    }

    private static void assertNoSecondPaymentWith(ArchiveScript archive, IntFunction<ObjectStore> emptyStore) {
        Map<Integer, ObjectStore> found = new TreeMap<>(Map.of(2, archive.store));
        archive.bucket.apart.put(Bucket.SETTINGS.location(), id -> found.computeIfAbsent(id, emptyStore::apply));
        archive.cluster.isolate(2);
        assertNoSecondPayment(archive, "Mount the same");
    }

    /** The lost nodes come back twice, since by then they have begun an archive in the store that they found. */
    private static void assertNoSecondPayment(ArchiveScript archive, String advice) {
        Script script = archive.script;
        for (int round = 0; round < 2; round++) {
            script.start(0, 1, 3);
            script.runFor(30);
            var there = script.callers.once(0, withdrawal("there"));
            script.runFor(30);

            assertThat(there.join().succeeded()).as("a second payment of the same money").isFalse();
            assertThat(archive.cluster.leadersOf(0)).containsExactly(2);
            assertThat(List.of(0, 1, 3)).anyMatch(id -> script.problem(id, 0).contains(advice));
            script.kill(0, 1, 3);
        }
    }

    /**
     * Loses the nodes 0, 1 and 3, and pays out the whole balance on node 2, which is forced from the archive.
     *
     * @return the only lost node that reached the archive
     */
    private static int payOnASurvivor(ArchiveScript archive) throws IOException {
        Script script = archive.script;
        Cluster cluster = archive.cluster;
        IntStream.range(0, 4).forEach(id -> archive.bucket.failing.put(id, 1.0));
        script.kill(2);
        script.add(0, 3, 2);
        script.awaitWell();
        int uploader = cluster.leadersOf(0).getFirst();
        archive.bucket.failing.remove(uploader);
        archive.depositAndShip();
        assertThat(requireNonNull(cluster.map().archive()).identity()).isNull();
        script.kill(0, 1, 3);
        List.of(0, 1, 3).forEach(id -> archive.bucket.failing.put(id, 1.0));
        archive.bucket.failing.remove(2);
        script.start(2);
        archive.ask(2, 0);
        script.forceWithMap(2, 0);
        assertThat(script.callers.await(withdrawal("here")).succeeded()).isTrue();
        return uploader;
    }

    private static Transfer withdrawal(String key) {
        return new Transfer(key, "ann", "funding:USD", 1, "USD");
    }

    private static List<Integer> unforced(Cluster cluster) {
        return IntStream.of(0, 1)
                .filter(shard -> cluster.lineages.logOf(new Holder(2, shard)).lineage().forcedQuorums() == 0).boxed()
                .toList();
    }
}
