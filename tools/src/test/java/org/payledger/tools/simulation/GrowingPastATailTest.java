package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.SlotMove;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Views;

/**
 * Shard 1's leader logs a payment after it has been cut off from its followers. The payer is due to move to a new shard. The
 * payment is sent again, the followers are lost, and the old leader is asked to force the quorum.
 */
final class GrowingPastATailTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theForceRequestIsDeclinedAndThePaymentIsMadeOnce(boolean slotsAreMovingAlready) {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.growToTwoCells();
            IntStream.range(6, 9).forEach(id -> script.add(0, id, null));
            script.awaitWell();
            SlotMap before = cluster.map().slots();
            SlotMap after = SlotMove.afterAll(before, 3);
            String payer = Script.accountIn("payer", slot -> before.shardOf(slot) == 1 && after.shardOf(slot) == 2
                    && after.shardOf(slot - 500) == 1);
            String shop = Script.accountIn("shop", slot -> before.shardOf(slot) == 1 && after.shardOf(slot) == 1);
            script.callers.await(new OpenAccount(payer, "customer", "USD", 1000, 0));
            script.callers.await(new OpenAccount(shop, "merchant", "USD", 0, 0));
            var payment = new Pay("{" + shop + "}order", payer, shop, 1, 0, "USD", null);

            if (slotsAreMovingAlready) {
                script.change(0, map -> map.withShards(3));
                cluster.demand("the first move", () -> cluster.map().moving() != null);
            }
            int survivor = cluster.leadersOf(1).getFirst();
            List<Integer> lost = cluster.map().holdersOf(1).stream().filter(id -> id != survivor).toList();
            cluster.ids().stream().filter(id -> id != survivor)
                    .forEach(id -> cluster.simulation.network().cut(survivor, id));
            script.callers.once(survivor, payment);
            script.runFor(4);
            cluster.simulation.network().heal();
            lost.forEach(id -> cluster.simulation.network().cut(survivor, id));
            if (!slotsAreMovingAlready) script.change(0, map -> map.withShards(3));
            assertThat(cluster.await(() -> cluster.map().areSlotsEven(), Duration.ofSeconds(20))).isTrue();
            var retry = script.callers.once(lost.getFirst(), payment);
            script.runFor(5);
            assertThat(retry.join().succeeded()).isTrue();

            lost.forEach(script::kill);
            cluster.simulation.network().heal();
            script.requestForce(survivor, 1);
            script.assertDeclined(survivor, 1, "lacks the handover");
            lost.forEach(script::start);
            script.awaitWell();
            assertThat(script.callers.await(payment).succeeded()).isTrue();
            assertThat(script.callers.await(new ReadAccount(shop, null)).as(Views.Account.class).balance()).isOne();
        }
    }
}
