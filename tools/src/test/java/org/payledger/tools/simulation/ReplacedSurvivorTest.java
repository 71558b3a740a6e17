package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.SlotMove;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Reply;

/**
 * Shard 1's leader stops and is replaced. Then its copy is the last, and is asked to force the quorum. A third shard is added
 * before all that, or in between.
 */
final class ReplacedSurvivorTest {
    private final Script script = new Script(1);
    private final Cluster cluster = script.cluster;
    private final String shop;
    private final OpenAccount opening;
    private final Pay payment;
    private int survivor;

    ReplacedSurvivorTest() {
        script.growToTwoCells();
        IntStream.range(6, 9).forEach(id -> script.add(0, id, null));
        script.awaitWell();
        SlotMap before = cluster.map().slots();
        SlotMap after = SlotMove.afterAll(before, 3);
        IntPredicate moves = slot -> before.shardOf(slot) == 1 && after.shardOf(slot) == 2;
        String payer = Script.accountIn("payer", moves);
        shop = Script.accountIn("shop", slot -> before.shardOf(slot) == 1 && after.shardOf(slot) == 1);
        opening = new OpenAccount(Script.accountIn("bob", moves), "customer", "USD", 50, 0);
        payment = new Pay("{" + shop + "}order", payer, shop, 1, 0, "USD", null);
        script.callers.await(new OpenAccount(payer, "customer", "USD", 1000, 0));
        script.callers.await(new OpenAccount(shop, "merchant", "USD", 0, 0));
    }

    @AfterEach
    void close() {
        script.close();
    }

    @Test
    void aCopyThatMissedTheMoveOfItsLastPayerIsDeclined() {
        logAlone(payment);
        replace();
        grow();
        Reply paid = script.callers.await(payment);
        assertDeclined(loseTheShard());
        assertThat(script.callers.await(payment).body()).isEqualTo(paid.body());
        assertThat(script.balance(shop)).isOne();
    }

    @Test
    void aCopyThatMissedTheMoveOfAnAccountThatItOpenedIsDeclined() {
        logAlone(opening);
        replace();
        grow();
        script.callers.await(opening);
        assertDeclined(loseTheShard());
        assertThat(script.balance(opening.id())).isEqualTo(50);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDepositThatTheCopyDoesNotKnowToBeCommittedIsKept(boolean newShardIsForcedToo) {
        grow();
        Reply paid = commitUnbeknownToTheLeader();
        replace();
        List<Integer> lost = new ArrayList<>(loseTheShard());
        if (newShardIsForcedToo) {
            List<Integer> holders = cluster.map().holdersOf(2);
            lost.addAll(holders.subList(1, 3));
            holders.subList(1, 3).forEach(script::kill);
            script.requestForceWithMap(holders.getFirst(), 2);
        }
        script.forceWithMap(survivor, 1);
        assertKept(lost, paid);
    }

    @Test
    void theForceRequestWaitsForAShardThatHasYetToElect() {
        grow();
        Reply paid = commitUnbeknownToTheLeader();
        replace();
        List<Integer> lost = loseTheShard();
        List<Integer> late = cluster.map().holdersOf(2).subList(1, 3);
        late.forEach(script::kill);
        script.requestForceWithMap(survivor, 1);
        script.runFor(20);
        assertThat(cluster.leadersOf(1)).isEmpty();
        assertThat(script.problem(survivor, 1)).contains("the shards [2] have no leader");

        late.forEach(script::start);
        cluster.demand("the forced quorum", () -> cluster.leadersOf(1).contains(survivor));
        assertKept(lost, paid);
    }

    private Transfer deposit() {
        return new Transfer("{" + shop + "}deposit", "funding:USD", shop, 1, "USD");
    }

    private Reply commitUnbeknownToTheLeader() {
        script.callers.await(new Transfer("{" + shop + "}first", "funding:USD", shop, 10, "USD"));
        survivor = cluster.leadersOf(1).getFirst();
        cluster.simulation.network()
                .lose(message -> message.to() == survivor && cluster.ids().contains(message.from()));
        script.callers.once(survivor, deposit());
        script.runFor(4);
        script.kill(survivor);
        cluster.simulation.network().lose(_ -> false);
        Reply paid = script.callers.await(deposit());
        assertThat(paid.replayed()).isTrue();
        return paid;
    }

    private void logAlone(Operation request) {
        survivor = cluster.leadersOf(1).getFirst();
        script.logAlone(survivor, request);
    }

    private void replace() {
        script.add(0, 9, survivor);
        script.awaitWell();
    }

    private void grow() {
        script.change(0, map -> map.withShards(3));
        script.awaitWell();
    }

    private List<Integer> loseTheShard() {
        List<Integer> lost = cluster.map().holdersOf(1);
        lost.forEach(script::kill);
        script.start(survivor);
        return lost;
    }

    private void assertDeclined(List<Integer> lost) {
        script.requestForceWithMap(survivor, 1);
        script.assertDeclined(survivor, 1, "lacks the handover of slots");
        lost.forEach(script::start);
        script.awaitWell();
    }

    private void assertKept(List<Integer> lost, Reply paid) {
        // If one of them catches up from the log and two by a copy, the survivor must stay until a copy has been compared.
        script.compareCopies();
        lost.forEach(script::start);
        script.awaitWell();
        assertThat(script.balance(shop)).isEqualTo(11);
        assertThat(script.callers.await(deposit()).body()).isEqualTo(paid.body());
    }
}
