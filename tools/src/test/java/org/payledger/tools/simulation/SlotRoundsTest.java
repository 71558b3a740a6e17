package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.SlotMove;
import org.payledger.server.host.ShardHost;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;

/** Slots leave several shards at once, and the map learns of most of those moves only afterwards. */
final class SlotRoundsTest {
    private static final int PAYERS = 40;

    @ParameterizedTest
    @ValueSource(ints = {4, 6})
    void theShardsEndAsTheMapSaysThoughARoundLosesItsDriver(int finalShards) {
        try (var script = new Script(1, Plan.calm(3, 3, 3))) {
            Cluster cluster = script.cluster;
            script.callers.await(new OpenAccount("shop", "merchant", "USD", 0, 0));
            List<Pay> payments = IntStream.range(0, PAYERS).mapToObj(payer -> {
                script.callers.await(new OpenAccount("payer" + payer, "customer", "USD", 1000, 0));
                return new Pay("order" + payer, "payer" + payer, "shop", 1, 0, "USD", null);
            }).toList();
            payments.forEach(script.callers::await);

            script.change(0, map -> map.withShards(4));
            for (int round = 0; round < 3; round++) {
                for (int looks = 0; sources(script).size() < 3; looks++)
                    assertThat(looks).as("looks for three moves at once").isLessThan(30_000);
                int driver = cluster.leadersOf(0).getFirst();
                script.kill(driver);
                script.start(driver);
                script.change((driver + 1) % 3, map -> map.withShards(finalShards));
                if (finalShards > 4) break;
            }
            script.awaitWell();

            SlotMap slots = cluster.map().slots();
            assertThat(slots.shards()).isEqualTo(finalShards);
            for (ShardHost host : script.node(0).hosts()) {
                var own = host.locally((shard, _) -> shard.slots());
                cluster.demand("the shard's slots", own::isDone);
                assertThat(IntStream.range(0, SlotMap.SLOTS)).allMatch(
                        slot -> (own.join().shardOf(slot) == host.number()) == (slots.shardOf(slot) == host.number()));
            }
            assertThat(payments).allMatch(payment -> script.callers.await(payment).succeeded());
            assertThat(script.balance("shop")).isEqualTo(PAYERS);
        }
    }

    /** Shard 1 gives to the first two new shards, and shard 0 to the last two. */
    @Test
    void aSourceDoesNotWaitUntilTheTargetsBeforeItsOwnAreFull() {
        try (var script = new Script(1, Plan.calm(3, 3, 2))) {
            Cluster cluster = script.cluster;
            script.change(0, map -> map.withShards(6));
            for (int looks = 0; cluster.map().slots().shards() < 6; looks++) {
                assertThat(looks).as("looks for the last shard's first slots").isLessThan(30_000);
                cluster.scheduler.runFor(Duration.ofMillis(1));
            }
            assertThat(SlotMove.counts(cluster.map().slots(), 6)[3]).isLessThan(SlotMap.SLOTS / 6);
            script.awaitWell();
        }
    }

    /** The count rises with each short pause, and on an empty ledger each source makes only a move or two. So it takes many sources. */
    @Test
    void moreThanEightSourcesMoveAtOnceWhilePausesAreShort() {
        try (var script = new Script(1, Plan.calm(3, 3, 32))) {
            script.change(0, map -> map.withShards(40));
            for (int looks = 0; sources(script).size() <= 8; looks++)
                assertThat(looks).as("looks for nine moves at once").isLessThan(30_000);
            script.awaitWell();
            assertThat(script.cluster.map().areSlotsEven()).isTrue();
        }
    }

    /** The shards that have a move under way, as one node has them. */
    private static Set<Integer> sources(Script script) {
        Set<Integer> sources = new TreeSet<>();
        for (ShardHost host : script.node(0).hosts()) {
            host.locally((shard, _) -> shard.milestones().moves().leaving() != null && sources.add(host.number()));
        }
        script.cluster.scheduler.runFor(Duration.ofMillis(1));
        return sources;
    }
}
