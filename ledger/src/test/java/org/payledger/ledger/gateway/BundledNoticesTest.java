package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.moves.Pause;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.WaitingCharge;
import org.payledger.ledger.shard.payments.Bundles;
import org.payledger.ledger.store.Table;

/** Waiting notices are copied before their slot's pause, and whatever happens to them afterwards still counts. The slot goes from shard 1 to 3. */
final class BundledNoticesTest extends LedgerScript {
    /** With one more they fill two pages, which are sent before the pause. */
    private static final int OTHER_KEYS = 1999;

    private final String tag = "{" + on(1, "tag") + "}";
    private final int slot = SlotMap.slotOf(on(1, "tag"));
    private final String key = tag + "order";
    private final String shop = merchant(2);
    private final HoldingPort port = new HoldingPort(world.newPort());

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void aPaymentAfterTheMoveTakesThoseFromBeforeAndAfterTheCopy(int payersShard) {
        refund("before", 40);
        Runnable finish = copy();
        refund("after", 7);
        finish.run();
        pay(payersShard);
        assertThat(balance(shop)).isEqualTo(53);
        assertWaiting(OTHER_KEYS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void aPaymentDuringTheMoveTakesThemAndLeavesNoCopy(int payersShard) {
        refund("before", 40);
        Runnable finish = copy();
        pay(payersShard);
        assertThat(balance(shop)).isEqualTo(60);
        finish.run();
        assertWaiting(OTHER_KEYS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void oneThatIsGivenUpAfterTheCopyIsListedOnceAndNeverApplied(int payersShard) {
        refund("old", 40);
        world.pass(DAY * 9 / 10);
        Runnable finish = copy();
        world.pass(DAY / 5);
        pay(payersShard);
        finish.run();
        assertOnlyListed();
    }

    @Test
    void anotherDriversLatePageBringsNoneBack() {
        refund("old", 40);
        world.pass(DAY * 9 / 10);
        fill();
        HoldingPort slow = new HoldingPort(world.newPort());
        CompletableFuture<Runnable> held = slow.hold(3, this::hasTheKeysBundle);
        move(slow, 3);
        Runnable deliver = world.await(held);
        world.pass(DAY / 5);
        pay(0);
        CompletableFuture<Runnable> accepting = port.hold(3, Command.Accept.class::isInstance);
        CompletableFuture<Pause> move = move(port, 3);
        Runnable accept = world.await(accepting);
        slow.hold(1, _ -> true);
        deliver.run();
        world.pass(1_000_000);
        accept.run();
        world.await(move);
        assertOnlyListed();
    }

    @ParameterizedTest
    @ValueSource(classes = {Command.Unpack.class, Command.Accept.class})
    void theJanitorFinishesAMoveWhoseDriverDied(Class<?> lost) {
        refund("before", 40);
        fill();
        CompletableFuture<Runnable> held = port.hold(3, lost::isInstance);
        move(port, 3);
        world.await(held);
        sweepAfter(0);
        assertThat(world.shard(3).slots().shardOf(slot)).isEqualTo(3);
        pay(0);
        assertThat(balance(shop)).isEqualTo(60);
        assertWaiting(OTHER_KEYS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theyMoveOnBeforeTheTargetHasOpenedThem(int next) {
        refund("before", 40);
        copy().run();
        world.await(move(port, next));
        pay(0);
        assertThat(balance(shop)).isEqualTo(60);
        assertWaiting(OTHER_KEYS);
    }

    @Test
    void aKeyWithSeveralPagesKeepsThemAll() {
        refunds(0, 1200);
        Runnable finish = copy();
        refunds(1200, 1300);
        finish.run();
        submit(key, payment(customer(0, 2000), shop, 2000, 0));
        assertThat(balance(shop)).isEqualTo(700);
        assertWaiting(OTHER_KEYS);
    }

    @Test
    void aMendingFindsTheChargesInThem() {
        var charge = new Charge("", "ch", "USD", 100, 100, 0, true);
        world.await(gateway.notices.deliverByKey(key, new Notice.Captured(charge), 0, () -> true));
        copy();
        List<WaitingCharge> found = new ArrayList<>();
        byte[] cursor = new byte[0];
        do {
            var page = (Reply.WaitingCharges) world.await(gateway.calls.read(1, new Query.WaitingCharges(cursor)));
            found.addAll(page.charges());
            cursor = page.cursor();
        } while (cursor.length > 0);
        assertThat(found).containsExactly(new WaitingCharge(key, charge, 0, true));
    }

    /** Stops a move just before its pause, and returns what finishes it. */
    private Runnable copy() {
        fill();
        CompletableFuture<Runnable> held = port.hold(1, Command.Pack.class::isInstance);
        CompletableFuture<Pause> move = move(port, 3);
        Runnable release = world.await(held);
        assertThat(world.store(3).get(Table.NOTICES, Bundles.rowOf(KeyHash.of(Hashes.sha256(), key), 0)))
                .as("the target's copy").isNotNull();
        return () -> {
            release.run();
            world.await(move);
        };
    }

    private CompletableFuture<Pause> move(HoldingPort through, int target) {
        return new Gateway(through, LedgerRules.defaults(1), () -> SlotMap.even(4)).moveSlots(slot, slot + 1, target);
    }

    private boolean hasTheKeysBundle(Object call) {
        Predicate<Parcel> isIts = parcel -> parcel instanceof Parcel.OfBundle bundle && bundle.page().key().equals(key);
        return call instanceof Command.Unpack page && page.parcels().stream().anyMatch(isIts);
    }

    private void fill() {
        world.await(Futures.all(IntStream.range(0, OTHER_KEYS).boxed().toList(),
                other -> gateway.notifyByKey(tag + other, Fact.SUCCEEDED)));
    }

    private void refund(String id, long amount) {
        world.await(gateway.notifyByKey(key, new Fact(Fact.Type.REFUND_SUCCEEDED, id, amount)));
    }

    private void refunds(int from, int to) {
        world.await(Futures.all(IntStream.range(from, to).boxed().toList(),
                id -> gateway.notifyByKey(key, new Fact(Fact.Type.REFUND_SUCCEEDED, "r" + id, 1))));
    }

    private void pay(int payersShard) {
        value(submit(key, payment(customer(payersShard, 100), shop, 100, 0)));
    }

    private void assertOnlyListed() {
        assertWaiting(OTHER_KEYS);
        assertThat(balance(shop)).isEqualTo(100);
        assertThat(openCases()).containsExactly(Case.Kind.UNMATCHED);
    }

    private void assertWaiting(int keys) {
        sweepAfter(0);
        assertThat(IntStream.range(0, 4).mapToLong(shard -> world.shard(shard).status().parkedKeys()).sum())
                .isEqualTo(keys);
    }
}
