package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.Consensus;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.server.shipping.CopyRequest;
import org.payledger.tools.chaos.history.Operation.Transfer;

/**
 * The nodes 0 and 3 miss most of a growth, and are then forced together without the archive. Only one obeys before the other dies. The
 * archive and the lost nodes have the later moves of slots, which the forced shard lacks.
 */
final class PartedSurvivorsTest {
    private static final Transfer EARLY = new Transfer("early", "funding:USD", "ann", 100, "USD");

    @AutoClose
    private final ArchiveScript archive = new ArchiveScript(
            Plan.calm(3, 3, 1, false, Set.of(Fault.FORCED_QUORUM_WITH_LOSS)));
    private final Script script = archive.script;
    private final Cluster cluster = archive.cluster;
    /** The shard that has not obeyed. */
    private int late;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewDiskTakesThePlaceOfTheLostSurvivor(boolean forcedOneReboots) throws IOException {
        part(true);
        cluster.invariants.excuseLoss(3 * late);
        cluster.erase(3 * late);
        script.start(3 * late);
        int other = 1 - late;
        if (forcedOneReboots) {
            cluster.machine(3 * other).losePower();
            script.start(3 * other);
        }
        script.runFor(8);

        assertCutShort(archive.ask(3 * late, late));
        if (forcedOneReboots) script.requestForceWithMap(3 * other, other);
        script.forceWithMap(3 * late, late);
        assertCompletes();
    }

    @Test
    void aLostNodeThatHasTheMovesGoesBackAndTakesThePlaceOfTheLostSurvivor() throws IOException {
        part(true);
        int returned = 3 * late + 1;
        script.start(returned);
        script.runFor(8);

        assertCutShort(archive.ask(returned, late));
        script.forceWithMap(returned, late);
        assertThat(Consensus.setAside(NodeProcess.directoryOn(cluster.machine(returned).disk()).consensus(), late))
                .as("its former files").hasSize(1);
        assertCompletes();
    }

    @Test
    void aSurvivorThatFetchedTooMuchWhileTheForcedShardWasSilentGoesBack() throws IOException {
        part(true);
        int forced = 3 * (1 - late);
        script.start(3 * late);
        cluster.isolate(forced);
        script.runFor(8);
        assertThat(archive.fetchCopy(3 * late, late).toString()).contains("now has what the archive holds");
        cluster.simulation.network().heal();
        script.requestForceWithMap(3 * late, late);
        script.assertDeclined(3 * late, late, "runs without");

        assertCutShort(archive.ask(3 * late, late));
        script.forceWithMap(3 * late, late);
        assertCompletes();
    }

    /** It could not go back afterwards. */
    @Test
    void aSurvivorTakesNothingFromAnArchiveWithNoCheckpointBeforeTheMove() throws IOException {
        part(true);
        for (String name : archive.store.namesWith("/shard-" + late + "/")) {
            if (!name.contains("/checkpoints/")) continue;
            archive.bucket.damaged.add(name);
            archive.store.objects.remove(name);
        }
        script.start(3 * late);
        script.runFor(8);

        CopyRequest.Answer answer = archive.ask(3 * late, late);
        assertThat(answer.stage()).isEqualTo(CopyRequest.Stage.FAILED);
        assertThat(answer.news().getLast()).contains("was forced together with this one", "--archive none");
        script.terms = ArchiveTerms.WITHOUT;
        script.forceWithMap(3 * late, late);
        assertCompletes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withNoArchiveTheLostNodesElectNobodyAndTheSurvivorCompletes(boolean restartsAtOnce) {
        part(false);
        int[] lost = {3 * late + 1, 3 * late + 2};
        if (!restartsAtOnce) script.runFor(8);
        script.start(3 * late);
        script.start(lost);

        assertThat(cluster.await(() -> !cluster.leadersOf(late).isEmpty(), Duration.ofSeconds(30)))
                .as("a leader: %s", cluster).isFalse();
        assertThat(IntStream.of(lost).mapToObj(node -> script.problem(node, late)))
                .anyMatch(problem -> problem.contains("shard " + (1 - late) + " was forced together with this one"));

        script.kill(lost);
        script.forceWithMap(3 * late, late);
        assertCompletes();
    }

    /** They cannot tell this from a loss of power with no force request after it, in which they must serve. */
    @Test
    void lostNodesThatServeOutOfTheForcedShardsReachStrandItWithSoundBooksAndATimeToRestore() {
        part(false);
        int other = 1 - late;
        cluster.isolate(3 * other);
        script.start(3 * late, 3 * late + 1, 3 * late + 2);
        cluster.demand("their leader", () -> !cluster.leadersOf(late).isEmpty());
        cluster.simulation.network().heal();
        script.runFor(30);

        var stranding = new Stranding(cluster, new Traffic(cluster));
        assertThat(stranding.isListed()).isTrue();
        assertThat(stranding.timeToRestore(cluster.lineages)).isPresent();
        stranding.checkBooks(script.callers.recorder.exchanges().stream()
                .filter(exchange -> exchange.operation().equals(EARLY)).toList(), cluster.lineages);
    }

    private void part(boolean keepsTheArchive) {
        if (!keepsTheArchive) script.change(0, map -> map.withArchive(null));
        script.callers.await(EARLY);
        script.addACell();
        script.awaitWell();
        script.change(0, map -> map.withShards(2));
        cluster.demand("the first move", () -> cluster.map().slots().shards() == 2);
        script.kill(0, 3);
        cluster.demand("the other moves", () -> cluster.map().areSlotsEven());
        if (keepsTheArchive) archive.depositAndShip();
        script.kill(1, 2, 4, 5);
        script.start(0, 3);

        script.terms = ArchiveTerms.WITHOUT;
        script.requestForceWithMap(0, 0);
        script.requestForceWithMap(3, 1);
        cluster.demand("one forced quorum", () -> wasForced(0) || wasForced(1));
        late = wasForced(0) ? 1 : 0;
        script.kill(3 * late);
        assertThat(wasForced(late)).isFalse();
        script.terms = null;
    }

    private boolean wasForced(int shard) {
        return cluster.lineages.logOf(new Holder(3 * shard, shard)).lineage().forcedQuorums() > 0;
    }

    private void assertCutShort(CopyRequest.Answer answer) {
        assertThat(answer.stage()).as("%s", answer).isEqualTo(CopyRequest.Stage.DONE);
        assertThat(answer.news().toString()).contains("was forced together with this one", "is lost");
    }

    private void assertCompletes() {
        cluster.demand("the mending", cluster::isMended);
        List.copyOf(cluster.stopped()).forEach(cluster::start);
        script.awaitWell();
        cluster.demand("the rest of the growth", () -> cluster.map().areSlotsEven());
        assertThat(script.callers.await(EARLY).replayed()).isTrue();
        assertThat(script.callers.await(new Transfer("late", "funding:USD", "ann", 10, "USD")).status()).isEqualTo(201);
        assertThat(script.balance("ann")).isEqualTo(110);
    }
}
