package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.accounts.AccountView;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Query;

/** Interleavings that give a wrong answer without one particular rule, and that random schedules rarely reach. */
final class RacesTest extends LedgerScript {
    private final HoldingPort port = new HoldingPort(world.newPort());
    private final Gateway slow = new Gateway(port, LedgerRules.defaults(1), () -> SlotMap.even(4));
    private final String shop = merchant(0);
    private final String two = customer(2, 1000);
    private final String three = customer(3, 1000);

    @Test
    void aPayoutIsNotRefusedThoughBothReadsMissFundsThatWereAlwaysThere() {
        applied(payment(two, shop, 1, 1));
        Recorded first = applied(payment(three, shop, 100, 0));
        CompletableFuture<Runnable> gather = port.hold(3, Command.Gather.class::isInstance);
        CompletableFuture<Outcome<Recorded>> payout = slow.submit("payout", transfer(shop, "funding:USD", 100));

        Runnable release = world.await(gather);
        Recorded second = replace(first, two);
        CompletableFuture<Runnable> read = port.hold(2, Query.PartOf.class::isInstance);
        release.run();
        release = world.await(read);
        replace(second, three);
        release.run();

        assertThat(world.await(payout)).isInstanceOf(Outcome.Applied.class);
    }

    @Test
    void aReadDoesNotHoldADebitWithoutTheCreditThatPaidForIt() {
        Recorded paid = applied(payment(three, shop, 100, 0));
        applied(transfer(shop, "funding:USD", 100));
        CompletableFuture<Runnable> part = port.hold(3, Query.SharesOf.class::isInstance);
        CompletableFuture<Optional<AccountView>> read = slow.account(shop);
        Runnable release = world.await(part);
        applied(transfer("funding:USD", shop, 100));
        notify(paid, Fact.Type.REFUND_SUCCEEDED, "r", 100);
        release.run();
        assertThat(world.await(read).orElseThrow().balance()).isZero();
    }

    @Test
    void aStepTwoOlderThanItsResultIsNotToldThatItExpired() {
        CompletableFuture<Runnable> execute = port.hold(2, Command.Execute.class::isInstance);
        CompletableFuture<Outcome<Recorded>> late = slow.submit(keyOn(1), payment(two, shop, 100, 0));
        Runnable release = world.await(execute);
        value(submit(keyOn(1), payment(two, shop, 100, 0)));
        world.age(33 * DAY);
        release.run();
        assertThatThrownBy(() -> world.await(late)).isInstanceOf(Unavailable.class);
        assertThat(balance(two)).isEqualTo(900);
    }

    @Test
    void aLateOpeningDoesNotPostToAFrozenPart() {
        CompletableFuture<Runnable> opening = port.hold(2,
                message -> message instanceof Command.Execute execute && !execute.evidence().isEmpty());
        CompletableFuture<Outcome<Recorded>> late = slow.submit("late", payment(two, shop, 100, 0));
        Runnable release = world.await(opening);
        applied(payment(two, shop, 10, 0));
        sweepAfter(LedgerRules.defaults(1).idleMicros());
        release.run();
        value(world.await(late));
        assertThat(balance(shop)).isEqualTo(110);
    }

    @Test
    void anOpeningIsOfNoUseToTheShardThatTheSlotHasMovedTo() {
        String fresh = on(1, "fresh");
        int slot = SlotMap.slotOf(fresh);
        int fundingHome = SlotMap.even(4).shardOf(SlotMap.slotOf("funding:EUR"));
        int target = fundingHome == 2 ? 3 : 2;
        assertThat(fundingHome).isNotEqualTo(1);
        CompletableFuture<Runnable> opening = port.hold(1,
                message -> message instanceof Command.Create create && !create.evidence().isEmpty());
        var created = slow.createAccount(new AccountDefinition(fresh, AccountKind.CUSTOMER, "EUR", 70, 0));
        Runnable release = world.await(opening);
        world.await(gateway.moveSlots(slot, slot + 1, target));
        release.run();
        world.await(created);
        assertThat(List.of(balance(fresh), balance("funding:EUR"))).containsExactly(70L, -70L);
    }

    @Test
    void countersFromBeforeAPartWasTheHomeMakeNoRights() {
        applied(payment(two, shop, 100, 0));
        CompletableFuture<Runnable> yielded = port.hold(0, message -> message instanceof Command.Execute execute
                && execute.evidence().stream().anyMatch(Evidence.Yield.class::isInstance));
        CompletableFuture<Outcome<Recorded>> late = slow.submit("late", transfer(shop, "funding:USD", 100));
        Runnable release = world.await(yielded);

        int slot = SlotMap.slotOf(shop);
        world.await(gateway.moveSlots(slot, slot + 1, 2));
        Gateway informed = new Gateway(world.newPort(), LedgerRules.defaults(1),
                () -> SlotMap.even(4).assign(slot, slot + 1, 2));
        value(world.await(informed.submit("payout", transfer(shop, "funding:USD", 100))));
        world.await(gateway.moveSlots(slot, slot + 1, 0));
        release.run();

        assertThat(reason(world.await(late))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void aPartWithRightsMayNotSpendThemWhileItsHomeHasDebt() {
        Recorded first = applied(payment(two, shop, 100, 0));
        applied(transfer(shop, "funding:USD", 100));
        notify(first, Fact.Type.REFUND_SUCCEEDED, "r", 100);
        Recorded second = applied(payment(three, shop, 120, 0));
        assertThat(reason(submit(new Operation.Refund(second.id(), "", 21, Metadata.NONE))))
                .isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        applied(new Operation.Refund(second.id(), "", 20, Metadata.NONE));
        assertThat(List.of(balance(shop), balance("owed:" + shop))).containsExactly(0L, 0L);
    }

    @Test
    void aRepaymentByANewHomeDuringAGatherDoesNotCauseARefusal() {
        Recorded first = applied(payment(two, shop, 100, 0));
        applied(transfer(shop, "funding:USD", 100));
        notify(first, Fact.Type.REFUND_SUCCEEDED, "r", 100);
        applied(payment(three, shop, 150, 0));
        CompletableFuture<Runnable> gather = port.hold(3, Command.Gather.class::isInstance);
        CompletableFuture<Outcome<Recorded>> late = slow.submit("late", transfer(shop, "funding:USD", 30));
        Runnable release = world.await(gather);

        int slot = SlotMap.slotOf(shop);
        world.await(gateway.moveSlots(slot, slot + 1, 3));
        Gateway informed = new Gateway(world.newPort(), LedgerRules.defaults(1),
                () -> SlotMap.even(4).assign(slot, slot + 1, 3));
        value(world.await(informed.submit("other", transfer(shop, "funding:USD", 1))));
        release.run();

        assertThat(world.await(late)).isInstanceOf(Outcome.Applied.class);
    }

    @Test
    void aRequestWhoseCallerHasGoneStillRecoversALostGrant() {
        Recorded first = applied(payment(two, shop, 100, 0));
        applied(transfer(shop, "funding:USD", 100));
        applied(payment(three, shop, 100, 0));
        CompletableFuture<Runnable> grant = port.hold(2,
                message -> message instanceof Command.Execute execute && !execute.evidence().isEmpty());
        slow.submit("lost", new Operation.Refund(first.id(), "", 100, Metadata.NONE));
        world.await(grant);

        assertThat(world.await(gateway.submit("payout", transfer(shop, "funding:USD", 100), () -> false)))
                .isInstanceOf(Outcome.Applied.class);
    }

    /** Moves the shop's 100 to another customer's shard, without its balance ever falling below that. */
    private Recorded replace(Recorded payment, String customer) {
        Recorded next = applied(payment(customer, shop, 100, 0));
        notify(payment, Fact.Type.REFUND_SUCCEEDED, "r", 100);
        return next;
    }
}
