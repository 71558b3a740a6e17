package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.AccountStatus;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.protocol.Command;

/** An account whose debits are blocked. */
final class BlockingTest extends CardScript {
    private final String ann = customer(1, 1000);

    private static Operation set(String account, AccountStatus status) {
        return new Operation.Update(account, status, Metadata.NONE);
    }

    private void assertBlocked(Operation operation) {
        assertThat(reason(submit(operation))).isEqualTo(Refusal.Reason.ACCOUNT_BLOCKED);
    }

    @Test
    void whateverACallerAsksThatDebitsItIsRefusedUntilItIsActiveAgain() {
        Recorded topUp = applied(transfer(BANK, ann, 10));
        Recorded hold = applied(new Operation.Hold(ann, shop, 10, USD, 600, Metadata.NONE));
        applied(set(ann, AccountStatus.DEBITS_BLOCKED));
        List<Operation> debits = List.of(payment(ann, shop, 1, 0), transfer(ann, BANK, 1),
                new Operation.Reversal(topUp.id(), Metadata.NONE),
                new Operation.Hold(ann, shop, 1, USD, 600, Metadata.NONE),
                new Operation.Capture(hold.id(), 1, 0, Metadata.NONE),
                new Operation.Transfer(ann, BANK, 5, USD, Metadata.NONE, IfShort.MOVE_LESS),
                // This one runs on the other payer's home.
                new Operation.Legs(
                        List.of(new Leg(ann, USD, -1), new Leg(customer(2, 10), USD, -2), new Leg(shop, USD, 3)),
                        Metadata.NONE));
        debits.forEach(this::assertBlocked);
        assertBlocked(transfer(ann, BANK, 1_000_000));
        assertThat(account(ann).status()).isEqualTo(AccountStatus.DEBITS_BLOCKED);

        applied(set(ann, AccountStatus.ACTIVE));
        debits.forEach(this::applied);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void refundsFactsFeesAndRepaymentsStillTakeItsMoney(int shard) {
        Recorded payment = confirmedOn(shard, 1000);
        applied(set(shop, AccountStatus.DEBITS_BLOCKED));
        applied(refund(payment, "re", 100, null, null));
        notify(payment, Fact.Type.DISPUTE_LOST, "dp", 900);
        applied(new Operation.Transfer(shop, PROCESSOR, 15, USD, Metadata.NONE, IfShort.OWE));
        confirmedOn(shard, 20);
        sweepAfter(1_000_000);
        assertThat(figures(shop)).containsExactly(5L, 0L, 0L, 5L);
    }

    @Test
    void aBlockedCustomerCanStillPayByCard() {
        applied(set(ann, AccountStatus.DEBITS_BLOCKED));
        Recorded hold = applied(new Operation.Hold(ann, shop, 10, USD, 600, Metadata.NONE, "acme"));
        applied(new Operation.Capture(hold.id(), 10, 0, Metadata.NONE));
    }

    @Test
    void aCaptureAndADebitThatNeedsNoRightsStillPassTheHomeWhereverThatIs() {
        Recorded hold = applied(new Operation.Hold(ann, shop, 10, USD, 600, Metadata.NONE));
        String bank = create(on(1, "bank"), AccountKind.UNLIMITED_INTERNAL, USD, 0, 0);
        Operation elsewhere = new Operation.Legs(
                List.of(new Leg(bank, USD, -1), new Leg(customer(2, 10), USD, -2), new Leg(shop, USD, 3)),
                Metadata.NONE);
        applied(elsewhere);
        applied(set(bank, AccountStatus.DEBITS_BLOCKED));
        move(ann, 3);
        applied(set(ann, AccountStatus.DEBITS_BLOCKED));
        move(bank, 0);
        assertBlocked(elsewhere);
        assertBlocked(new Operation.Capture(hold.id(), 10, 0, Metadata.NONE));
        applied(set(ann, AccountStatus.ACTIVE));
        applied(new Operation.Capture(hold.id(), 10, 0, Metadata.NONE));
    }

    @Test
    void anUpdateIsReplayedAndNotRepeatedAfterItsAccountHasMoved() {
        Recorded block = value(submit("block", set(ann, AccountStatus.DEBITS_BLOCKED)));
        move(ann, 2);
        applied(set(ann, AccountStatus.ACTIVE));
        assertThat(submit("block", set(ann, AccountStatus.DEBITS_BLOCKED)))
                .isEqualTo(new Outcome.Applied<>(block, true));
        assertThat(account(ann).status()).isEqualTo(AccountStatus.ACTIVE);
    }

    @Test
    void anUpdatesSecondStepFollowsTheSlotAndALateCopyDoesNothingWhenTheSlotComesBack() {
        String key = newKeyOn(3);
        Operation block = set(ann, AccountStatus.DEBITS_BLOCKED);
        HoldingPort port = new HoldingPort(world.newPort());
        var held = port.hold(1, Command.Execute.class::isInstance);
        var late = new Gateway(port, gateway.rules(), world::map).submit(key, block);
        Runnable release = world.await(held);
        move(ann, 2);
        Recorded made = value(submit(key, block));
        assertThat(made.shard()).isEqualTo(2);
        assertBlocked(transfer(ann, BANK, 1));

        applied(set(ann, AccountStatus.ACTIVE));
        move(ann, 1);
        release.run();
        assertThat(world.await(late)).isEqualTo(new Outcome.Applied<>(made, true));
        assertThat(account(ann).status()).isEqualTo(AccountStatus.ACTIVE);
    }

    @Test
    void blockingNeedsNoShardButTheHome() {
        confirmedOn(2, 10);
        world.setReachable(2, false);
        assertThat(value(submit(newKeyOn(0), set(shop, AccountStatus.DEBITS_BLOCKED))).shard()).isZero();
    }
}
