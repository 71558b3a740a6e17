package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.server.shipping.ArchiveChanges;
import org.payledger.tools.chaos.history.Operation.ReadPage;
import org.payledger.tools.chaos.history.Operation.Transfer;
import tools.jackson.databind.JsonNode;

/** Old history outlasts its archive's bucket if the cluster has a spare location. */
final class SpareLocationTest {
    private static final String FIRST = "s3://simulated";
    private static final String SPARE = "s3://spare";
    private static final String MOVED = "s3://moved";

    @AutoClose
    private final ArchiveScript archive = new ArchiveScript(Plan.calm());
    private final SimulatedStore spare = new SimulatedStore(() -> 0);
    private final SimulatedStore moved = new SimulatedStore(() -> 0);

    SpareLocationTest() {
        archive.bucket.apart.put(SPARE, _ -> spare);
        archive.bucket.apart.put(MOVED, _ -> moved);
        archive.deposit();
    }

    @ParameterizedTest
    @CsvSource({"true, " + MOVED, "false, " + MOVED, "true, " + SPARE, "false, " + FIRST})
    void aNewArchiveGetsTheHistoryOfOneThatIsLost(boolean isSetFirst, String next) {
        String entries = entries();
        if (isSetFirst) setSpare(SPARE);
        evict();
        if (!isSetFirst) setSpare(SPARE);
        archive.script.runFor(10);
        assertThat(floors()).doesNotContain(0L);
        assertThat(archive.status().status().volumesWithoutSpare()).isZero();

        archive.store.objects.clear();
        archive.setArchive(0, next);
        archive.script.runFor(30);

        assertThat(entries()).isEqualTo(entries);
        assertThat(archive.status().status().historyElsewhere()).isEmpty();
        assertThat(archive.problems()).isEmpty();
        assertThat(requireNonNull(archive.cluster.map().archive()).spare())
                .isEqualTo(next.equals(SPARE) ? null : SPARE);
    }

    @Test
    void nothingLeavesTheNodesUntilAnotherReplicaFindsItInTheSpareLocation() {
        setSpare(SPARE);
        archive.bucket.apart.put(SPARE, _ -> new SimulatedStore(() -> 0));
        evict();
        archive.script.runFor(40);
        assertThat(floors()).containsOnly(0L);
        assertThat(archive.problems()).anyMatch(problem -> problem.contains("does not confirm its volume"));

        archive.bucket.apart.put(SPARE, _ -> spare);
        archive.passDays(0, 0);
        assertThat(floors()).doesNotContain(0L);
    }

    @Test
    void theStatusCountsWhatTheSpareLocationLacksUntilItIsCopiedAgain() {
        setSpare(SPARE);
        evict();
        List<String> held = spare.namesWith("ledger-");
        assertThat(held).isNotEmpty();
        spare.objects.clear();
        archive.bucket.apart.put(SPARE, _ -> spare.failing(() -> SimulatedStore.Luck.REFUSED, _ -> {}));
        archive.passDays(0, 0);
        assertThat(archive.status().status().volumesWithoutSpare()).isPositive();
        assertThat(archive.problems()).anyMatch(problem -> problem.contains("cannot be kept in the spare location"));

        archive.bucket.apart.put(SPARE, _ -> spare);
        archive.passDays(0, 0);
        assertThat(spare.namesWith("ledger-")).containsAll(held);
        assertThat(archive.status().status().volumesWithoutSpare()).isZero();
    }

    @Test
    void aVolumeWithNoSoundCopyInTheArchiveIsMendedFromTheSpareLocation() {
        String entries = entries();
        setSpare(SPARE);
        evict();
        archive.store.namesWith(".piece").forEach(archive.store.objects::remove);
        archive.passDays(0, 0);
        assertThat(entries()).isEqualTo(entries);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRequestReadsASoundCopyThoughTheArchiveCannotBeMended(boolean areBothBad) {
        String entries = entries();
        if (areBothBad) setSpare(SPARE);
        evict();
        archive.script.runFor(10);
        List<String> lost = archive.store.namesWith(".piece").stream()
                .filter(name -> areBothBad || name.contains("/shard-")).toList();
        assertThat(lost).isNotEmpty();
        archive.bucket.apart.put(FIRST, _ -> archive.store.failing(() -> {
            lost.forEach(archive.store.objects::remove);
            return SimulatedStore.Luck.ANSWERED;
        }, _ -> {}));
        archive.passDays(0, 0);
        assertThat(entries()).isEqualTo(entries);
    }

    /** A drill that shares the archive may evict the same records, with other contents. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreDoesNotTakeAnotherHistorysVolumeForItsOwn(boolean isBeforeACheckpoint) throws IOException {
        try (var drill = new ArchiveScript(Plan.calm())) {
            drill.script.callers.await(new Transfer("deposit-0", "funding:USD", "ann", 2, "USD"));
            drill.bucket.evictAfter = Duration.ofSeconds(1);
            drill.passDays(0, 0);
            evict();
            if (isBeforeACheckpoint) {
                archive.bucket.checkpointEvery = Duration.ofSeconds(5);
                archive.passDays(0, 0);
            }
            assertThat(archive.planner().newest().point().gapsIn(archive.store)).isEmpty();
            List<String> own = archive.store.namesWith("ledger-");
            own.forEach(archive.store.objects::remove);
            drill.store.namesWith("ledger-")
                    .forEach(name -> archive.store.objects.put(name, drill.store.objects.get(name)));
            assertThat(archive.store.namesWith("ledger-")).hasSameSizeAs(own).isNotEqualTo(own);

            assertThat(archive.planner().newest().point().gapsIn(archive.store)).as("the missing volumes").isNotEmpty();
        }
    }

    @Test
    void historyStaysOnTheNodesOfRegionsThatGetAnArchiveLater() {
        try (var script = new Script(1, Plan.calm().inRegions())) {
            var node = script.node(0).node();
            var change = new ArchiveChanges(FIRST, null, null).prepare(node.archiver(), script.cluster.map(),
                    node.background());
            script.cluster.demand("the trial of the archive", change::isDone);
            assertThat(requireNonNull(change.join().apply(script.cluster.map()).archive()).daysOnNodes()).isNull();
        }
    }

    @Test
    void theArchiveIsNotItsOwnSpareAndASpareThatCannotBeWrittenIsRefused() {
        assertThatThrownBy(() -> setSpare(FIRST)).hasMessageContaining("another location than the archive");
        archive.bucket.apart.put(MOVED, _ -> moved.failing(() -> SimulatedStore.Luck.REFUSED, _ -> {}));
        archive.passDays(0, 0);
        assertThatThrownBy(() -> setSpare(MOVED)).hasMessageContaining("cannot write to the spare location");
        setSpare(SPARE);
        setSpare(ArchiveChanges.NO_SPARE);
        assertThat(requireNonNull(archive.cluster.map().archive()).spare()).isNull();
    }

    @Test
    void anotherNameOfTheArchiveIsNoSpare() {
        archive.depositAndShip();
        assertThat(catchThrowable(() -> setSpare("s3://alias"))).as("the refusal of an alias")
                .hasMessageContaining("another location than the archive");
    }

    @Test
    void anotherNameOfTheSpareIsNoArchive() {
        archive.bucket.apart.put("s3://alias", _ -> spare);
        setSpare(SPARE);
        assertThatThrownBy(() -> archive.setArchive(0, "s3://alias")).hasMessageContaining("is another name for");
    }

    @Test
    void anEvictionIntoAnArchiveThatHangsDoesNotDelayTheRefill() {
        var soundPieces = new AtomicInteger(Integer.MAX_VALUE);
        BooleanSupplier hangs = () -> archive.store.namesWith(".piece").size() > soundPieces.get();
        archive.bucket.apart.put(FIRST, node -> archive.store.failing(() -> {
            if (!hangs.getAsBoolean()) return SimulatedStore.Luck.ANSWERED;
            archive.cluster.machine(node).holdBackWork(Duration.ofSeconds(31));
            return SimulatedStore.Luck.REFUSED;
        }, _ -> {}));
        setSpare(SPARE);
        evict();
        assertThat(spare.namesWith(".piece")).isNotEmpty();
        soundPieces.set(archive.store.namesWith(".piece").size());
        archive.deposit();
        archive.cluster.demand("the next eviction's first upload", hangs);

        archive.setArchive(0, MOVED);
        archive.script.runFor(60);

        assertThat(moved.namesWith(".piece")).as("the history in the new archive").isNotEmpty();
    }

    private void setSpare(String location) {
        var node = archive.script.node(0).node();
        var change = new ArchiveChanges(null, null, null, location).prepare(node.archiver(), archive.cluster.map(),
                node.background());
        archive.cluster.demand("the trial of the location", change::isDone);
        // A refusal is thrown here, and not on a node.
        assertThat(change.join().apply(archive.cluster.map()).archive()).isNotNull();
        archive.script.change(0, change.join());
    }

    private void evict() {
        archive.bucket.evictAfter = Duration.ofSeconds(1);
        archive.passDays(0, 0);
    }

    private String entries() {
        JsonNode page = archive.script.callers.await(new ReadPage("/v1/accounts/ann/entries?limit=10"))
                .as(JsonNode.class);
        assertThat(page.path("data")).isNotEmpty();
        return page.path("data").toString();
    }

    private List<Long> floors() {
        List<CompletableFuture<Long>> floors = archive.cluster.running().stream().flatMap(node -> node.hosts().stream())
                .map(host -> host.locally((_, rows) -> new Catalogue(rows).floor())).toList();
        archive.script.runFor(1);
        return floors.stream().map(CompletableFuture::resultNow).toList();
    }
}
