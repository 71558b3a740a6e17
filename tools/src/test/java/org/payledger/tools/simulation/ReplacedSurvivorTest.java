package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.SlotMove;
import org.payledger.storage.files.Disk;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views;

/** Shard 1's leader stops and is replaced, and a third shard is added. Then the old leader's copy is the last, and is forced. */
final class ReplacedSurvivorTest {
    private final Script script = new Script(1);
    private final Cluster cluster = script.cluster;
    private final String shop;
    private final OpenAccount opening;
    private final Pay payment;
    /** Its key moves as well as its payer. */
    private final Pay movingPayment;
    private final int survivor;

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
        movingPayment = new Pay("{" + payer + "}order", payer, shop, 1, 0, "USD", null);
        script.callers.await(new OpenAccount(payer, "customer", "USD", 1000, 0));
        script.callers.await(new OpenAccount(shop, "merchant", "USD", 0, 0));
        survivor = cluster.leadersOf(1).getFirst();
    }

    @AfterEach
    void close() {
        script.close();
    }

    @Test
    void aPaymentThatOnlyItLoggedIsNotMadeBesideItsRetry() throws IOException {
        logAlone(payment);
        replaceAndGrow();
        Reply paid = script.callers.await(payment);
        force(loseTheShard());
        assertThat(script.callers.await(payment).body()).isEqualTo(paid.body());
        assertThat(balance(shop)).isOne();
        Path setAside = NodeProcess.directoryOn(cluster.machine(survivor).disk()).consensus().resolve("set-aside");
        assertThat(Disk.list(setAside)).anyMatch(file -> file.toString().contains("group-1-entry-"));
    }

    @Test
    void norIsAnOpening() {
        logAlone(opening);
        replaceAndGrow();
        script.callers.await(opening);
        force(loseTheShard());
        assertThat(balance(opening.id())).isEqualTo(50);
    }

    @Test
    void aPaymentThatItDoesNotKnowToBeCommittedIsKept() {
        keep(payment, () -> {});
    }

    /** That shard is in doubt until it has heard from shard 1. */
    @Test
    void alsoIfTheNewShardIsForcedFirst() {
        keep(movingPayment, () -> {
            List<Integer> heirs = cluster.map().holdersOf(2);
            heirs.stream().skip(1).forEach(script::kill);
            script.force(heirs.getFirst(), 2);
            heirs.stream().skip(1).forEach(script::start);
        });
    }

    @Test
    void theOrderWaitsForTheShardThatMayHavePaid() {
        logAlone(payment);
        replaceAndGrow();
        script.callers.await(payment);
        List<Integer> lost = loseTheShard();
        List<Integer> heirs = cluster.map().holdersOf(2);
        heirs.forEach(script::kill);
        script.runFor(8);
        cluster.order(survivor, 1, cluster.ids().stream().filter(id -> cluster.up(id) == null).toList(),
                script.recorded);
        script.runFor(20);
        assertThat(cluster.leadersOf(1)).isEmpty();
        assertThat(requireNonNull(script.node(survivor).status(1)).problem()).contains("shard 2 has no leader");
        heirs.forEach(script::start);
        cluster.demand("the forced quorum", () -> cluster.leadersOf(1).contains(survivor));
        lost.forEach(script::start);
        script.awaitWell();
        assertThat(balance(shop)).isOne();
    }

    private void keep(Pay committed, Runnable afterTheLoss) {
        cluster.simulation.network()
                .lose(message -> message.to() == survivor && cluster.ids().contains(message.from()));
        script.callers.once(survivor, committed);
        script.runFor(4);
        script.kill(survivor);
        cluster.simulation.network().lose(_ -> false);
        Reply paid = script.callers.await(committed);
        assertThat(paid.replayed()).isTrue();
        replaceAndGrow();
        List<Integer> lost = loseTheShard();
        afterTheLoss.run();
        force(lost);
        assertThat(balance(shop)).isOne();
        assertThat(script.callers.await(committed).body()).isEqualTo(paid.body());
    }

    private void logAlone(Operation request) {
        cluster.ids().stream().filter(id -> id != survivor)
                .forEach(id -> cluster.simulation.network().cut(survivor, id));
        script.callers.once(survivor, request);
        script.runFor(4);
        script.kill(survivor);
        cluster.simulation.network().heal();
    }

    private void replaceAndGrow() {
        script.add(0, 9, survivor);
        script.awaitWell();
        script.change(0, map -> map.withShards(3));
        script.awaitWell();
    }

    private List<Integer> loseTheShard() {
        List<Integer> lost = cluster.map().holdersOf(1);
        lost.forEach(script::kill);
        script.start(survivor);
        return lost;
    }

    private void force(List<Integer> lost) {
        script.forceWithMap(survivor, 1);
        lost.forEach(script::start);
        script.awaitWell();
    }

    private long balance(String id) {
        return script.callers.await(new ReadAccount(id, null)).as(Views.Account.class).balance();
    }
}
