package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.testkit.KnownIssue;

/** A shop with a delay of two days has just sold, and the clocks are three days later. */
final class LeapsAndRestartsTest extends LedgerTimeScript {
    private static final Duration LEAP = Duration.ofDays(3);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aLeapReleasesNothingThoughNodesRestartAfterIt(int restarts) {
        Cluster cluster = sold();
        shiftClocks(cluster, LEAP);
        for (int id = 0; id < restarts; id++) {
            cluster.scheduler.runFor(Duration.ofSeconds(5));
            cluster.machine(id).kill();
            started(cluster);
        }
        assertThat(delayedOnceConfirmed(cluster)).isEqualTo(10);
    }

    @Test
    void norIfAllLosePowerAfterIt() {
        Cluster cluster = sold();
        shiftClocks(cluster, LEAP);
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        assertThat(delayedOnceConfirmed(started(cluster))).isEqualTo(10);
    }

    @Test
    void norDoesALeapWhileOnlyTheProcessesAreStopped() {
        Cluster cluster = sold();
        cluster.ids().forEach(id -> cluster.machine(id).kill());
        shiftClocks(cluster, LEAP);
        assertThat(delayedOnceConfirmed(started(cluster))).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRealStopCounts(boolean losesPower) {
        Cluster cluster = sold();
        for (int id : List.of(0, 1, 2)) {
            if (losesPower) cluster.machine(id).losePower();
            else
                cluster.machine(id).kill();
        }
        cluster.scheduler.runFor(LEAP);
        assertThat(delayedOnceConfirmed(started(cluster))).isZero();
    }

    @Test
    void soItDoesThoughTheUpgradeIsFinalizedBeforeTheDateIsConfirmed() {
        Cluster cluster = started(Plan.beforeFinalizing());
        change(cluster, map -> map.atClusterVersion(Gateway.VERSION_8));
        assertAStopCountsAcross(sold(cluster), map -> map.atClusterVersion(Gateway.VERSION_9));
    }

    @Test
    void soItDoesThoughShardsAreAddedBeforeTheDateIsConfirmed() {
        assertAStopCountsAcross(sold(), map -> map.withShards(8));
    }

    @Test
    void addedShardsTakeNoLeapForAStop() {
        Cluster cluster = sold();
        cluster.ids().forEach(id -> cluster.machine(id).kill());
        shiftClocks(cluster, LEAP);
        started(cluster).scheduler.runFor(Duration.ofSeconds(3));
        change(cluster, map -> map.withShards(8));
        assertThat(delayedOnceConfirmed(cluster)).isEqualTo(10);
    }

    @Test
    void ofAStopAndALeapTheyCountOnlyTheStop() {
        Cluster cluster = sold();
        cluster.ids().forEach(id -> cluster.machine(id).kill());
        cluster.scheduler.runFor(Duration.ofDays(1));
        shiftClocks(cluster, LEAP);
        started(cluster).scheduler.runFor(Duration.ofSeconds(3));
        change(cluster, map -> map.withShards(8));
        assertThat(delayedOnceConfirmed(cluster)).isEqualTo(10);
        cluster.ids().forEach(id -> cluster.machine(id).kill());
        cluster.scheduler.runFor(Duration.ofDays(1));
        assertThat(delayedOnceConfirmed(started(cluster))).isZero();
    }

    @Test
    @KnownIssue(symptom = "released early")
    void aForcedSurvivorThatWasOffLearnsOfALeapFromAnotherShard() {
        Cluster cluster = sold(started(Plan.calm(6, 3, 2)));
        int home = cluster.map().slots().shardOf(SlotMap.slotOf("shop"));
        List<Integer> holders = cluster.map().holdersOf(home);
        cluster.machine(holders.getFirst()).losePower();
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        shiftClocks(cluster, LEAP);
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        holders.forEach(id -> cluster.machine(id).kill());
        cluster.start(holders.getFirst());
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        cluster.requestForce(holders.getFirst(), home, cluster.stopped());
        cluster.demand("the mending", cluster::isMended);
        assertThat(delayedOnceConfirmed(cluster)).as("released early").isEqualTo(10);
    }

    private static void assertAStopCountsAcross(Cluster cluster, UnaryOperator<ClusterMap> change) {
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        cluster.scheduler.runFor(LEAP);
        started(cluster).scheduler.runFor(Duration.ofSeconds(3));
        change(cluster, change);
        assertThat(delayedOnceConfirmed(cluster)).as("still withheld").isZero();
    }

    private static void change(Cluster cluster, UnaryOperator<ClusterMap> change) {
        cluster.demand("the change", requireNonNull(cluster.up(0)).change(change)::isDone);
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        cluster.demand("a cluster that is well", cluster::isWell);
    }

    private Cluster sold() {
        return sold(started(Plan.calm()));
    }

    private static Cluster sold(Cluster cluster) {
        openAccounts(cluster);
        assertApplied(cluster, "terms", new Operation.SetTerms("shop", new PayoutTerms(2, 0, 0), Metadata.NONE));
        assertApplied(cluster, "sale", captureOf(cluster, "hold", 60));
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        return cluster;
    }

    private static long delayedOnceConfirmed(Cluster cluster) {
        cluster.scheduler.runFor(Duration.ofSeconds(3));
        call(cluster, gateway -> gateway.advanceTime(cluster.machine(0).wallMicros()));
        call(cluster, gateway -> gateway.confirmClocks());
        return call(cluster, gateway -> gateway.payable("shop")).orElseThrow().delayed().longValueExact();
    }
}
