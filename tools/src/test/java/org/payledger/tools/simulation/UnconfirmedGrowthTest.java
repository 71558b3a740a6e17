package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;

/** A shard that is added has seen no stop, but must not follow a date that the others have yet to follow. */
final class UnconfirmedGrowthTest extends LedgerTimeScript {
    private static final Duration LEAP = Duration.ofDays(3);
    private static final Operation TOP_UP = new Operation.Transfer("funding:USD", "ann", 1, "USD", Metadata.NONE);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAddedShardFollowsNoUnconfirmedLeap(boolean clocksAreRight) {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        shiftClocks(cluster, LEAP);
        long before = call(started(cluster), gateway -> gateway.tick(0));
        addShard(cluster);
        assertThat(call(cluster, gateway -> gateway.tick(1)) - before).isLessThan(Duration.ofHours(1).toNanos() / 1000);
        for (int key = 0; key < 8; key++) {
            String name = "early " + key;
            assertThatThrownBy(() -> call(cluster, gateway -> gateway.submit(name, TOP_UP)))
                    .hasMessageContaining("the date is unconfirmed");
        }

        if (clocksAreRight) call(cluster, gateway -> gateway.advanceTime(cluster.machine(0).wallMicros()));
        else
            shiftClocks(cluster, LEAP.negated());
        cluster.scheduler.runFor(Duration.ofSeconds(5));
        for (int key = 0; key < 8; key++) {
            long time = assertApplied(cluster, "late " + key, TOP_UP).time();
            assertThat(cluster.machine(0).wallMicros() - time).isBetween(-1_000_000L, 1_000_000L);
        }
        call(cluster, Gateway::confirmClocks);
        assertNoShardAwaitsACheck(cluster);
    }

    @Test
    void aShardThatIsAddedUnderTheRightDateAwaitsNoCheck() {
        Cluster cluster = started(Plan.calm());
        openAccounts(cluster);
        cluster.scheduler.runFor(Duration.ofMinutes(30));
        addShard(cluster);
        assertNoShardAwaitsACheck(cluster);
    }

    private static void addShard(Cluster cluster) {
        cluster.demand("the force request",
                requireNonNull(cluster.up(cluster.leadersOf(0).getFirst())).change(map -> map.withShards(2))::isDone);
        cluster.demand("the move", () -> cluster.map().slots().shards() == 2 && cluster.map().areSlotsEven());
        cluster.scheduler.runFor(Duration.ofSeconds(5));
    }

    private static void assertNoShardAwaitsACheck(Cluster cluster) {
        assertThat(call(cluster, Gateway::statuses)).hasSize(2).allMatch(shard -> shard.uncheckedLeapMicros() == null);
    }
}
