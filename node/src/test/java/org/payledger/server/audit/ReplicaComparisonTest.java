package org.payledger.server.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.payledger.consensus.Origin;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Finding.Kind;
import org.payledger.server.audit.findings.Findings;

/** Which replicas the comparison of rows blames, trusts and has rebuilt. */
@Timeout(120)
@Tag("slow")
class ReplicaComparisonTest extends DamageScript {
    @Test
    void aReplicaIsRebuiltOnlyIfAMajorityAgreesOnEveryRowAndHasNoFindings() {
        Row row = someRowOf(Table.SPANS);
        byte[] extra = new byte[18];
        change(0, row.shard(), store -> store.delete(row.table(), row.key()));
        change(1, row.shard(), store -> store.put(Table.STATES, extra, new byte[1]));
        compareRows(row.shard());
        assertThat(rig.nodes).as("each row has a majority, but no two replicas agree")
                .allMatch(node -> node.rebuilt.isEmpty());

        change(1, row.shard(), store -> store.delete(Table.STATES, extra));
        rig.nodes.get(1).known(row.shard()).add(Kind.CHAIN, "the journal", "is altered");
        compareRows(row.shard());
        assertThat(rig.nodes).as("it could be rebuilt from a wrong journal").allMatch(node -> node.rebuilt.isEmpty());

        rig.nodes.get(1).known(row.shard()).clearUnconfirmed(Long.MAX_VALUE, Set.of(Kind.CHAIN));
        compareRows(row.shard());
        assertThat(rig.nodes.getFirst().known(row.shard()).blamesOwn()).as("it was told").isTrue();
        assertThat(rig.nodes.get(2).known(row.shard()).blamesOwn()).isFalse();
        assertThat(rig.nodes).map(node -> node.rebuilt).containsExactly(List.of(row.shard()), List.of(), List.of());

        rig.nodes.get(2).peers.ask(0, new Question.Rebuild(row.shard(), 1), Question.Done.class).join();
        assertThat(rig.nodes.getFirst().rebuilt).as("a request from before the rebuild").hasSize(1);
        Verification.Report report = rig.verify();
        assertThat(report.findings()).isNotEmpty();
        assertThat(rig.nodes.getFirst().rebuilt).as("verify stops it too: %s", report).hasSize(2);
    }

    @Test
    void aCopyAndItsSourceDoNotOutvoteTheThirdUntilAllThreeHaveMatched() {
        Row row = someRowOf(Table.SPANS);
        Rig.Node copy = rig.nodes.get(1);
        copy.copies.put(row.shard(), new Origin(0, 7));
        byte[] unknown = RowKeys.account("nobody");
        for (int node : List.of(0, 1))
            change(node, row.shard(), store -> store.put(Table.REGISTERS, unknown, row.value()));
        assertThat(rig.verify().findings()).map(Finding::node).contains(0, 1, 2);
        assertThat(rig.nodes).allMatch(node -> node.rebuilt.isEmpty());
        assertThat(copy.copies).isNotEmpty();

        for (int node : List.of(0, 1))
            change(node, row.shard(), store -> store.delete(Table.REGISTERS, unknown));
        rig.nodes.get(2).down = true;
        rig.verify();
        assertThat(copy.copies).as("with one replica left out").isNotEmpty();
        rig.nodes.get(2).down = false;
        assertClean();
        assertThat(copy.copies).isEmpty();
    }

    @Test
    void aFollowerThatHasBeenCopiedComparesItsRowsAtOnce() {
        Rig.Node node = rig.nodes.get(2);
        PeerWatch watch = new PeerWatch(node, node.findings(0));
        watch.step(node.peers, Duration.ofMinutes(1));
        node.copies.put(0, new Origin(0, 7));
        watch.step(node.peers, Duration.ofMinutes(1));
        assertThat(node.copies).isEmpty();
    }

    @Test
    void aCopyThatMatchesAReplicaOfAnotherOriginIsFreedWithoutItsSource() {
        Rig.Node node = rig.nodes.get(1);
        node.copies.put(0, new Origin(2, 7));
        rig.nodes.get(2).down = true;

        new PeerWatch(node, node.findings(0)).step(node.peers, Duration.ofMinutes(1));
        assertThat(node.copies).isEmpty();
    }

    @Test
    void aCopyThatDiffersFromAnotherOriginStaysACopyAndHasItsSourceComparedToo() {
        Row row = someRowOf(Table.SPANS);
        Rig.Node copy = rig.nodes.get(1);
        copy.copies.put(row.shard(), new Origin(0, 7));
        for (int node : List.of(0, 1))
            change(node, row.shard(), store -> store.put(Table.REGISTERS, RowKeys.account("nobody"), row.value()));

        Findings findings = copy.findings(row.shard());
        PeerWatch watch = new PeerWatch(copy, findings);
        for (int step = 0; step < 2; step++)
            watch.step(copy.peers, Duration.ofMinutes(1));
        assertThat(findings.all()).map(Finding::node).contains(0, 1, 2);
        assertThat(copy.copies).isNotEmpty();
        assertThat(rig.nodes).allMatch(node -> node.rebuilt.isEmpty());
    }

    @Test
    void aCopysComparisonGoesOnAfterARestartButThatOfALaterCopyDoesNot() {
        Rig.Node node = rig.nodes.get(1);
        node.copies.put(0, new Origin(0, 7));
        int allSteps = stepsOfANewComparison(node, Integer.MAX_VALUE);
        assertThat(allSteps).isGreaterThan(5);

        node.copies.put(0, new Origin(0, 9));
        stepsOfANewComparison(node, 4);
        assertThat(stepsOfANewComparison(node, Integer.MAX_VALUE)).isEqualTo(allSteps - 4);

        node.copies.put(0, new Origin(0, 11));
        assertThat(stepsOfANewComparison(node, Integer.MAX_VALUE)).isEqualTo(allSteps);
    }

    @Test
    void whatACopyHasMatchedOnlyWithItsOwnOriginIsComparedAgain() {
        Rig.Node node = rig.nodes.get(1);
        node.copies.put(0, new Origin(0, 7));
        int allSteps = stepsOfANewComparison(node, Integer.MAX_VALUE);

        node.copies.put(0, new Origin(0, 9));
        RowComparison comparison = new RowComparison(node, node.peers, node.findings(0), List.of());
        comparison.preferStranger();
        comparison.advance(Duration.ZERO);
        rig.nodes.get(2).copies.put(0, new Origin(0, 13));
        for (int step = 0; step < 3; step++)
            comparison.advance(Duration.ZERO);
        rig.nodes.get(2).copies.clear();

        assertThat(stepsOfANewComparison(node, Integer.MAX_VALUE)).isEqualTo(allSteps - 1);
    }

    /** Each step compares one range. */
    private static int stepsOfANewComparison(Rig.Node node, int mostSteps) {
        RowComparison comparison = new RowComparison(node, node.peers, node.findings(0), List.of());
        comparison.preferStranger();
        int steps = 1;
        while (!comparison.advance(Duration.ZERO) && steps < mostSteps)
            steps++;
        return steps;
    }

    @Test
    void aComparisonFromBeforeACopyDoesNotHoldUpThatOfTheCopy() {
        Rig.Node node = rig.nodes.get(2);
        PeerWatch watch = new PeerWatch(node, node.findings(0));
        watch.step(node.peers, Duration.ZERO);
        node.copies.put(0, new Origin(0, 7));

        watch.step(node.peers, Duration.ZERO);
        while (watch.isHurried())
            watch.step(node.peers, Duration.ZERO);
        assertThat(node.copies).isEmpty();
    }

    @Test
    void aCopyIsFreedThoughTheDeadReplicaThatItReplacesLeavesDuringTheComparison() {
        Rig.Node node = rig.nodes.get(1);
        PeerWatch watch = new PeerWatch(node, node.findings(0));
        node.copies.put(0, new Origin(0, 7));
        rig.nodes.get(2).down = true;
        watch.step(node.peers, Duration.ofMinutes(1));
        assertThat(node.copies).isNotEmpty();

        rig.nodes.get(2).removed = true;
        for (int step = 0; step < 20 && !node.copies.isEmpty(); step++)
            watch.step(node.peers, Duration.ofMinutes(1));
        assertThat(node.copies).isEmpty();
    }

    /** The audit's own questions would otherwise fail with those of other shards' audits, and leave a replica out. */
    @Test
    void aReadOfAWrongRowDoesNotFailThoseThatShareItsFrame() {
        Row row = someRowOf(Table.SPANS);
        change(0, row.shard(), store -> store.delete(row.table(), row.key()));
        CompletableFuture<?> broken = rig.call(gateway -> {
            CompletableFuture<?> home = gateway.home("m");
            return gateway.status(row.shard()).thenApply(_ -> home);
        });
        assertThat(broken).isCompletedExceptionally();
    }

    private void compareRows(int shard) {
        Rig.Node node = rig.nodes.get(2);
        new PeerWatch(node, node.findings(shard)).step(node.peers, Duration.ofMinutes(1));
    }

    @Test
    void comparisonsRideOutAnElectionAndEachOther() {
        rig.nodes.forEach(node -> node.refusals.set(4));
        assertClean();
        rig.nodes.stream().map(node -> CompletableFuture.supplyAsync(() -> {
            Findings findings = node.findings(0);
            RowComparison comparison = new RowComparison(node, node.peers, findings, List.of());
            for (boolean ended = false; !ended;)
                ended = comparison.advance(Duration.ZERO);
            return findings.all().size() + comparison.uncompared().size();
        }, Thread::startVirtualThread)).toList().forEach(troubles -> assertThat(troubles.join()).isZero());
    }

    @Test
    void theBackgroundComparisonFindsARowAndForgetsItOnceItIsRight() {
        Row row = someRowOf(Table.SPANS);
        Rig.Node node = rig.nodes.getFirst();
        try (Watch watch = new Watch(node, node.findings(row.shard()), new Meters(new SimpleMeterRegistry()))) {
            change(2, row.shard(), store -> store.delete(row.table(), row.key()));
            watch.compareRows(node.peers, Duration.ofMinutes(1));
            assertThat(watch.allFindings()).map(Finding::sentence).containsExactly("Node 2, shard " + row.shard()
                    + ": account m in the table of spans is missing, though another replica has it.");
            change(2, row.shard(), store -> store.put(row.table(), row.key(), row.value()));
            watch.compareRows(node.peers, Duration.ofMinutes(1));
            assertThat(watch.allFindings()).isEmpty();
        }
    }
}
