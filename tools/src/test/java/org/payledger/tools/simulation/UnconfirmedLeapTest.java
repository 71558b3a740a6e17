package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;

/** Some nodes start with clocks that are days ahead, while others run on. */
final class UnconfirmedLeapTest extends LedgerTimeScript {
    private static final Duration LEAP = Duration.ofDays(3);
    private static final Operation TOP_UP = new Operation.Transfer("funding:USD", "shop", 1, "USD", Metadata.NONE);

    @ParameterizedTest
    @CsvSource({"0, 1, 5", "1, 2, 5", "2, 0, 660"})
    void nodesThatStartOneAtATimeDoNotMoveLedgerTime(int first, int second, int secondsApart) {
        Cluster cluster = started(Plan.calm());
        rebootAhead(cluster, List.of(first));
        cluster.scheduler.runFor(Duration.ofSeconds(secondsApart));
        long hold = placeHold(cluster);
        rebootAhead(cluster, List.of(second));
        // Until the leader has heard the second clock, it rightly goes on.
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertTimeIsThatOf(cluster, 3 - first - second, 0);
        assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit("pay", TOP_UP)))
                .hasMessageContaining("the date is unconfirmed");

        List.of(first, second).forEach(id -> cluster.machine(id).shiftClock(LEAP.negated()));
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertApplied(cluster, "pay", TOP_UP);
        assertTimeIsThatOf(cluster, first, 0);
        assertHoldWaitsFrom(cluster, hold, 1);
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 2", "1, 2, 0", "2, 0, 1", "0, 2, 1"})
    void oneClocksJumpExcusesNoSuchStarts(int jumps, int first, int second) {
        Cluster cluster = started(Plan.calm());
        long before = call(cluster, gateway -> gateway.tick(0));
        cluster.machine(jumps).shiftClock(LEAP);
        for (int id : List.of(first, second)) {
            cluster.scheduler.runFor(Duration.ofSeconds(10));
            rebootAhead(cluster, List.of(id));
        }
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(Duration.ofMillis((call(cluster, gateway -> gateway.tick(0)) - before) / 1000).toHours()).isZero();
    }

    @Test
    void anOperatorWhoAsksARightClockConfirmsNoWrongOnes() {
        Cluster cluster = started(Plan.calm(6, 3, 2));
        openAccounts(cluster);
        List<Integer> cell = cluster.map().placements().get(1).members();
        int right = cluster.map().placements().getFirst().members().getFirst();
        rebootAhead(cluster, cell);

        call(cluster, gateway -> gateway.advanceTime(cluster.machine(right).wallMicros()));
        assertThat(call(cluster, Gateway::confirmClocksUnlessAhead)).containsExactly(1);
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertTimeIsThatOf(cluster, right, 1);

        cell.forEach(id -> cluster.machine(id).shiftClock(LEAP.negated()));
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(call(cluster, Gateway::confirmClocksUnlessAhead)).isEmpty();
        assertThat(call(cluster, Gateway::statuses)).allMatch(shard -> shard.uncheckedLeapMicros() == null);
    }

    private static void rebootAhead(Cluster cluster, List<Integer> nodes) {
        nodes.forEach(id -> cluster.machine(id).losePower());
        nodes.forEach(id -> cluster.machine(id).shiftClock(LEAP));
        nodes.forEach(cluster::start);
        cluster.demand("a cluster that is well", cluster::isWell);
    }

    private static void assertTimeIsThatOf(Cluster cluster, int node, int shard) {
        assertThat(call(cluster, gateway -> gateway.tick(shard)) - cluster.machine(node).wallMicros())
                .isBetween(-5_000_000L, 5_000_000L);
    }
}
