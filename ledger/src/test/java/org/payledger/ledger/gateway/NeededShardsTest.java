package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.protocol.Command;
import org.payledger.testkit.KnownIssue;

/** Each kind of request is answered while every shard is down that the promises do not name for it. */
final class NeededShardsTest extends LedgerScript {
    private final String ann = customer(0, 1000);
    private final String shop = merchant(2);
    private final Operation operation = payment(ann, shop, 100, 10);
    private final int homeOfFees = world.map().shardOf(SlotMap.slotOf("fees:USD"));
    private final int besideFees = (homeOfFees + 1) % 4;

    @Test
    void aFirstPaymentNeedsItsKeysAndBothAccountsHomes() {
        leaveOnly(0, 1, 2);
        value(submit(keyOn(1), operation));
    }

    @Test
    @KnownIssue(symptom = "the payment.*Unavailable: timed out")
    void aFirstPaymentNeedsNoHomeOfTheFeeAccount() {
        Operation local = paymentBesideFees();
        leaveOnly(besideFees);
        assertThatCode(() -> value(submit(keyOn(besideFees), local))).as("the payment").doesNotThrowAnyException();
    }

    /** Whatever lets the test above pass makes this one fail. */
    @Test
    void theFeeAccountNeedsNoShardThatNeverPostedToIt() {
        value(submit(keyOn(besideFees), paymentBesideFees()));
        leaveOnly(homeOfFees, besideFees);
        assertThat(balance("fees:USD")).isEqualTo(10);
    }

    @Test
    void aLaterOneNeedsNoMerchantsHomeAndATaggedOneNoOtherShard() {
        applied(operation);
        leaveOnly(0, 1);
        value(submit(keyOn(1), operation));
        leaveOnly(0);
        value(submit("{" + ann + "}order", operation));
    }

    @Test
    void aLookUpOrAConfirmationNeedsOnlyItsPaymentsShard() {
        Recorded payment = applied(operation);
        leaveOnly(0);
        assertThat(notify(payment, Fact.Type.PAYMENT_SUCCEEDED, "", 0)).isEqualTo(Delivery.APPLIED);
        assertThat(world.await(gateway.find(payment.id()))).isPresent();
    }

    @Test
    void aBalanceNeedsTheShardsThatHavePostedLately() {
        applied(operation);
        leaveOnly(0, 2);
        assertThat(balance(shop)).isEqualTo(90);
        leaveOnly(2);
        assertThatThrownBy(() -> balance(shop)).isInstanceOf(Unavailable.class);

        leaveOnly(0, 1, 2, 3);
        sweepAfter(11 * 60_000_000);
        leaveOnly(2);
        assertThat(balance(shop)).isEqualTo(90);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBalanceStopsNeedingAShardWhoseGatewayDiedBeforeItDeliveredTheOpening(boolean hadRetired) {
        if (hadRetired) {
            applied(operation);
            sweepAfter(11 * 60_000_000);
        }
        world.send(2, new Command.Join(shop, 0));
        leaveOnly(2);
        assertThatThrownBy(() -> balance(shop)).isInstanceOf(Unavailable.class);

        leaveOnly(0, 1, 2, 3);
        for (int i = 0; i < 3; i++)
            sweepAfter(11 * 60_000_000);
        leaveOnly(2);
        assertThat(balance(shop)).isEqualTo(hadRetired ? 90 : 0);
    }

    @Test
    void aSnapshotNeedsAll() {
        leaveOnly(0, 1, 2);
        assertThatThrownBy(() -> world.await(gateway.snapshot())).isInstanceOf(Unavailable.class);
    }

    @Test
    @KnownIssue(symptom = "the balance.*Unavailable: timed out")
    void aBusyAccountsBalanceNeedsOnlyItsHome() {
        applied(operation);
        leaveOnly(2);
        assertThatCode(() -> balance(shop)).as("the balance").doesNotThrowAnyException();
    }

    @Test
    @KnownIssue(symptom = "the refund.*Unavailable: timed out")
    void aRefundNeedsNoHomeOfTheFeeAccountOnceTheFeesArePaidOut() {
        Recorded payment = value(submit(keyOn(besideFees), paymentBesideFees()));
        applied(transfer("fees:USD", "funding:USD", 10));
        leaveOnly(besideFees);
        assertThatCode(() -> notify(payment, Fact.Type.REFUND_SUCCEEDED, "re", 100)).as("the refund")
                .doesNotThrowAnyException();
    }

    /** Whatever lets the test above pass lets this payout overdraw, or makes it wait. */
    @Test
    void aPayoutOfFeesNeedsNoShardThatHasNoneAndOverdrawsNothing() {
        Recorded payment = value(submit(keyOn(besideFees), paymentBesideFees()));
        applied(transfer("fees:USD", "funding:USD", 10));
        applied(payment(customer(homeOfFees, 100), merchant(homeOfFees), 100, 10));
        leaveOnly(besideFees);
        boolean refunded = catchThrowable(() -> notify(payment, Fact.Type.REFUND_SUCCEEDED, "re", 100)) == null;
        leaveOnly(homeOfFees);
        assertThat(submit(keyOn(homeOfFees), transfer("fees:USD", "funding:USD", 10)))
                .isInstanceOf(refunded ? Outcome.Refused.class : Outcome.Applied.class);
    }

    @Test
    void aRefundNeedsNoHomeOfTheFeeAccountWhileItsShardHasTheFee() {
        Recorded payment = applied(paymentBesideFees());
        leaveOnly(besideFees);
        value(submit(keyOn(besideFees), CardScript.refund(payment, "re", 100, null, null)));
    }

    @Test
    @KnownIssue(symptom = "the balance.*Unavailable: timed out")
    void aBalanceNeedsNoShardThatHasOnlyOldPendingMoney() {
        value(submit(keyOn(0),
                new Operation.Sale(List.of(new Split(shop, 100, 0)), false, "acme", null, USD, Metadata.NONE)));
        sweepAfter(11 * 60_000_000);
        leaveOnly(2);
        assertThatCode(() -> balance(shop)).as("the balance").doesNotThrowAnyException();
    }

    /** Borrowing without those shards would make {@link SplitAccountsTest#aRefundBorrowsNothingBecauseAShardIsDown} fail. */
    @Test
    @KnownIssue(symptom = "the refund.*Unavailable")
    void aPaidOutMerchantsRefundNeedsOnlyItsHome() {
        Recorded payment = applied(payment(ann, shop, 100, 0));
        applied(payment(customer(1, 100), shop, 100, 0));
        applied(transfer(shop, "funding:USD", 200));
        leaveOnly(0, 2);
        assertThatCode(() -> notify(payment, Fact.Type.REFUND_SUCCEEDED, "re", 100)).as("the refund")
                .doesNotThrowAnyException();
    }

    @Test
    void aDebtorsRefundNeedsOnlyItsHomeAndTheLoanIsRepaid() {
        Recorded payment = applied(payment(ann, shop, 100, 0));
        applied(transfer(shop, "funding:USD", 100));
        notify(payment, Fact.Type.REFUND_SUCCEEDED, "first", 40);
        applied(payment(customer(1, 150), shop, 150, 0));
        leaveOnly(0, 2);
        assertThat(notify(payment, Fact.Type.REFUND_SUCCEEDED, "second", 60)).isEqualTo(Delivery.APPLIED);

        leaveOnly(0, 1, 2, 3);
        assertThat(submit(keyOn(1), transfer(shop, "funding:USD", 51))).isInstanceOf(Outcome.Refused.class);
        sweepAfter(1_000_000);
        assertThat(balance(shop)).isEqualTo(50);
        assertThat(balance("owed:" + shop)).isZero();
    }

    private Operation paymentBesideFees() {
        return payment(create(on(besideFees, "payer"), AccountKind.CUSTOMER, USD, 100, 0),
                create(on(besideFees, "payee"), AccountKind.MERCHANT, USD, 0, 0), 100, 10);
    }

    private void leaveOnly(Integer... running) {
        for (int shard = 0; shard < 4; shard++)
            world.setReachable(shard, List.of(running).contains(shard));
    }
}
