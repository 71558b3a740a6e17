package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.accounts.PrerequisiteFetcher;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.gateway.recovery.ChargeAdapter;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.simulation.World;

/** A move of slots, or a gateway's death, changes nothing that a caller can see of parked facts and exceptions. */
final class MovedNoticesTest extends LedgerScript {
    private static final Fact REFUND = new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 40);

    private final String ann = customer(0, 10_000);
    private final String shop = merchant(2);
    private final String key = keyOn(1);
    private final HoldingPort port = new HoldingPort(world.newPort());
    private final Gateway mortal = new Gateway(port, LedgerRules.defaults(1), () -> SlotMap.even(4));
    private SlotMap map = SlotMap.even(4);
    /** Unlike the others, it hears of moves. */
    private final Gateway informed = new Gateway(world.newPort(), LedgerRules.defaults(1), () -> map);

    @Test
    void aFactThatWasParkedDuringAMoveIsListedOnce() {
        world.await(gateway.notifyByKey(key, REFUND));
        moveShardOne();
        sweepAfter(2 * DAY);
        assertThat(openCases()).containsExactly(Case.Kind.UNMATCHED);
        assertNothingIsParked();
    }

    @Test
    void aFactThatWasGivenUpIsNoLongerListedOnceItIsApplied() {
        world.await(gateway.notifyByKey(key, REFUND));
        sweepAfter(2 * DAY);
        submit(key, payment(ann, shop, 100, 0));
        world.await(gateway.notifyByKey(key, REFUND));
        sweepAfter(0);
        assertThat(openCases()).as("the exceptions").isEmpty();
    }

    @Test
    void onlyTheFactsThatTheKeysPaymentHasAreWithdrawn() {
        Fact other = new Fact(Fact.Type.REFUND_SUCCEEDED, "other", 40);
        Fact lost = new Fact(Fact.Type.DISPUTE_LOST, "d", 5);
        List.of(Fact.SUCCEEDED, REFUND, other, lost).forEach(fact -> world.await(gateway.notifyByKey(key, fact)));
        sweepAfter(2 * DAY);
        Recorded payment = value(submit(key, payment(ann, shop, 100, 0)));
        List.of(Fact.SUCCEEDED, new Fact(Fact.Type.REFUND_FAILED, "r", 40), new Fact(Fact.Type.DISPUTE_OPENED, "d", 5))
                .forEach(fact -> world.await(gateway.notify(payment.id(), fact)));
        sweepAfter(0);
        assertThat(world.await(gateway.cases(true, null, 10)).data()).extracting(listed -> listed.raised().detail())
                .containsExactlyInAnyOrder(other.describe(), lost.describe());
    }

    @ParameterizedTest
    @CsvSource({"60, 30", "100, 0"})
    void aNoticeStaysListedUntilOneWithAllItsSumsIsApplied(long captured, long reinstated) {
        lose(100, 30);
        sweepAfter(2 * DAY);
        submit(key, payment(ann, shop, 100, 0));
        lose(captured, reinstated);
        sweepAfter(0);
        assertThat(openCases()).containsExactly(Case.Kind.UNMATCHED);
        lose(100, 30);
        sweepAfter(0);
        assertThat(openCases()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "60, 0", "80, 0", "90, 1"})
    void aSuccessIsWithdrawnOnceARefundImpliesIt(long captured, int left) {
        Notice success = captured == 0 ? Notice.of(Fact.SUCCEEDED) : new Notice.Captured(Charge.own("c", captured));
        world.await(gateway.notifyByKey(key, success, () -> true));
        sweepAfter(2 * DAY);
        submit(key, payment(ann, shop, 100, 0));
        world.await(gateway.notifyByKey(key,
                captured == 0 ? Notice.of(REFUND) : new Notice.Refund(Charge.own("c", 80), REFUND, "", 0), () -> true));
        sweepAfter(0);
        assertThat(openCases()).hasSize(left);
    }

    @Test
    void aNoticeThatIsSentAgainAfterOneWithLargerSumsIsWithdrawn() {
        lose(100, 0);
        sweepAfter(2 * DAY);
        submit(key, payment(ann, shop, 100, 0));
        lose(100, 30);
        lose(100, 0);
        sweepAfter(0);
        assertThat(openCases()).as("the exceptions").isEmpty();
    }

    private void lose(long captured, long reinstated) {
        world.await(gateway.notifyByKey(key, new Notice.Dispute(Charge.own("c", captured),
                new Fact(Fact.Type.DISPUTE_LOST, "d", 50), reinstated, 0), () -> true));
    }

    @Test
    void aFailureThatMayBeOfAnExpiredKeysPaymentStaysListedThoughTheNextOneFails() {
        submit(key, payment(ann, shop, 100, 0));
        sweepAfter(40 * DAY);
        world.await(gateway.notifyByKey(key, Fact.FAILED));
        world.await(gateway.notify(value(submit(key, payment(ann, shop, 100, 0))).id(), Fact.FAILED));
        sweepAfter(0);
        assertThat(openCases()).contains(Case.Kind.UNMATCHED);
    }

    @Test
    void eachFactKeepsItsOwnDayThroughAMove() {
        world.await(gateway.notifyByKey(key, new Fact(Fact.Type.REFUND_SUCCEEDED, "old", 7)));
        world.pass(DAY / 2);
        world.await(gateway.notifyByKey(key, REFUND));
        moveShardOne();
        sweepAfter(DAY * 3 / 4);
        assertThat(openCases()).containsExactly(Case.Kind.UNMATCHED);
        submit(key, payment(ann, shop, 100, 0));
        sweepAfter(2 * DAY);
        assertThat(balance(shop)).isEqualTo(60);
        assertThat(openCases()).containsExactly(Case.Kind.UNMATCHED);
        assertNothingIsParked();
    }

    @Test
    void aFactThatIsAppliedAfterAMoveIsNeverListed() {
        world.await(gateway.notifyByKey(key, REFUND));
        moveShardOne();
        world.pass(DAY * 7 / 10);
        world.await(gateway.notifyByKey(key, Fact.SUCCEEDED));
        sweepAfter(DAY / 5);
        submit(key, payment(ann, shop, 100, 0));
        sweepAfter(2 * DAY);
        assertThat(balance(shop)).isEqualTo(60);
        assertThat(openCases()).isEmpty();
        assertNothingIsParked();
    }

    @Test
    void aFailedChargeThatWaitedIsReviewedUntilThatSucceedsWhereverItsPaymentIsMade() {
        world.await(gateway.notifyByKey(key, Story.notice("fail charge=c of=100"), PrerequisiteFetcher.ALWAYS));
        moveShardOne();
        submit(key, payment(ann, shop, 100, 0));
        List<String> asked = new ArrayList<>();
        ChargeAdapter charges = (_, charge) -> {
            asked.add(charge.id());
            return asked.size() == 1
                    ? CompletableFuture.failedFuture(new Unavailable("its file's shard is down", false))
                    : CompletableFuture.allOf();
        };
        Janitor janitor = new Janitor(informed, 0, charges);
        for (int round = 0; round < 5; round++) {
            janitor.run();
            world.pass(1_000_000);
        }
        assertThat(asked).containsExactly("c", "c");
    }

    @Test
    void aGatewayWithAnOldMapListsAndClosesTheExceptionsOfAnAddedShard() {
        var grown = new World(1, LedgerRules.defaults(1), 1, 1);
        Gateway old = new Gateway(grown.newPort(), LedgerRules.defaults(1), () -> SlotMap.even(1));
        assertThat(grown.await(old.hasShard(1))).isFalse();
        grown.await(old.moveSlots(0, SlotMap.SLOTS, 1));
        grown.adoptMove(0, SlotMap.SLOTS, 1);
        Gateway current = new Gateway(grown.newPort(), LedgerRules.defaults(1), grown::map);
        grown.await(current.createAccount(new AccountDefinition("ann", AccountKind.CUSTOMER, USD, 100, 0)));
        grown.await(current.createAccount(new AccountDefinition("shop", AccountKind.MERCHANT, USD, 0, 0)));
        Recorded paid = value(grown.await(current.submit("order", payment("ann", "shop", 10, 0))));
        grown.await(current.notify(paid.id(), REFUND));
        List<Case.Listed> open = grown.await(current.cases(true, null, 10)).data();
        assertThat(grown.shard(1).status().openCases()).contains(1L);

        assertThat(grown.await(old.hasShard(1))).isTrue();
        assertThat(grown.await(old.cases(true, null, 10)).data()).isEqualTo(open);
        assertThat(grown.await(old.closeCase(open.getFirst().id(), "seen"))).isPresent();

        grown.setReachable(1, false);
        List<Integer> missing = new ArrayList<>();
        grown.await(old.reachableCases(false, null, 10, missing::add));
        assertThat(missing).containsExactly(1);
    }

    @Test
    void closedExceptionsStayClosedAfterAMove() {
        String refused = "{" + on(1, "tag") + "}refused";
        Runnable mistakes = () -> {
            world.await(gateway.notifyByKey(key, REFUND));
            world.await(gateway.notifyByKey(refused, REFUND));
            world.await(informed.notifyUnknown(on(1, "pay_"), Notice.of(REFUND)));
            world.await(informed.flag(Case.Kind.UNFOLLOWED, on(1, "evt_"), "unreadable"));
            sweepAfter(2 * DAY);
        };
        mistakes.run();
        List<Case.Listed> open = all(cursor -> gateway.cases(true, cursor, 10));
        assertThat(open).hasSize(4);
        open.forEach(listed -> world.await(gateway.closeCase(listed.id(), "seen")));
        moveShardOne();
        submit(refused, payment(ann, shop, 1_000_000, 0));
        mistakes.run();
        assertThat(openCases()).isEmpty();
    }

    @Test
    void aFlagCanBeWithdrawnAfterAMove() {
        world.await(informed.flag(Case.Kind.UNFOLLOWED, on(1, "evt_"), "unreadable"));
        moveShardOne();
        world.await(informed.withdraw(Case.Kind.UNFOLLOWED, on(1, "evt_"), "unreadable"));
        assertThat(openCases()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(classes = {Command.Park.class, Command.Execute.class})
    void aFactWhosePaymentDiedWithItsGatewayIsListedOnce(Class<?> lost) {
        dieBefore(lost);
        sweepAfter(DAY / 2);
        moveShardOne();
        sweepAfter(2 * DAY);
        assertThat(openCases()).containsExactly(Case.Kind.UNMATCHED);
        assertNothingIsParked();
    }

    @ParameterizedTest
    @ValueSource(classes = {Command.Park.class, Command.Execute.class})
    void aFactWaitsForAsLongAsItsPaymentCanBeRetried(Class<?> lost) {
        world.await(gateway.notifyByKey(key, REFUND));
        world.pass(DAY * 9 / 10);
        dieBefore(lost);
        sweepAfter(DAY / 2);
        assertThat(openCases()).isEmpty();
        submit(key, payment(ann, shop, 100, 0));
        assertThat(balance(shop)).isEqualTo(60);
    }

    /** The payment runs on shard 0. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void manyPagesOfFactsMoveAndAreAppliedWithTheirPayment(int owner) {
        world.await(CompletableFuture.allOf(IntStream.range(0, 1200)
                .mapToObj(i -> gateway.notifyByKey(key, new Fact(Fact.Type.REFUND_SUCCEEDED, "r" + i, 1)))
                .toArray(CompletableFuture<?>[]::new)));
        world.await(gateway.moveSlots(SlotMap.SLOTS / 4, SlotMap.SLOTS / 2, owner));
        submit(key, payment(ann, shop, 2000, 0));
        assertThat(balance(shop)).isEqualTo(800);
    }

    private void dieBefore(Class<?> lost) {
        world.await(gateway.notifyByKey(key, REFUND));
        CompletableFuture<Runnable> held = port.hold(0, lost::isInstance);
        mortal.submit(key, payment(ann, shop, 100, 0));
        world.await(held);
    }

    private void moveShardOne() {
        world.await(gateway.moveSlots(SlotMap.SLOTS / 4, SlotMap.SLOTS / 2, 3));
        map = map.assign(SlotMap.SLOTS / 4, SlotMap.SLOTS / 2, 3);
    }

    private void assertNothingIsParked() {
        assertThat(IntStream.range(0, 4).mapToLong(shard -> world.await(gateway.status(shard)).parkedKeys()))
                .containsOnly(0L);
    }
}
