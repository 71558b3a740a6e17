package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.model.tracking.Tracked;

/** Payments to several merchants. */
final class SplitsTest extends CardScript {
    private final String other = merchant(1);
    private final List<Split> cart = List.of(new Split(shop, 6000, 600), new Split(other, 4000, 200));
    private final Recorded payment = applied(new Operation.Sale(cart, true, "acme", null, USD, Metadata.NONE));

    private List<Long> kept() {
        return Stream.of(shop, other, FEES, "disputes:USD", PROCESSOR).map(this::balance).toList();
    }

    @Test
    void aRefundThatNamesNoMerchantIsTakenFromAllAndOneThatDoesFromThatOne() {
        confirm(payment);
        applied(refund(payment, "all", 5000, null, null));
        assertThat(kept()).containsExactly(2700L, 1900L, 400L, 0L, -5000L);
        applied(refund(payment, "one", 1000, null, shop));
        assertThat(kept()).containsExactly(1800L, 1900L, 300L, 0L, -4000L);
        assertThat(reason(submit(refund(payment, "more", 2001, null, shop))))
                .isEqualTo(Refusal.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(reason(submit(refund(payment, "none", 1, null, merchant(2)))))
                .isEqualTo(Refusal.Reason.REFUND_EXCEEDS_PAYMENT);
    }

    @Test
    void aDisputePassesOverASplitThatHasGivenEverything() {
        applied(refund(payment, "one", 5000, null, shop));
        notify(payment, Fact.Type.DISPUTE_OPENED, "dp", 3333);
        assertThat(kept()).containsExactly(0L, 1583L, 84L, 3333L, -5000L);
    }

    @Test
    void whatANoticeSaysBeyondTheNamedSplitIsTakenFromTheOthers() {
        applied(refund(payment, "one", 4000, null, other));
        notify(payment, Fact.Type.REFUND_SUCCEEDED, "one", 4500);
        notify(payment, Fact.Type.REFUND_FAILED, "two", 100);
        assertThat(kept()).containsExactly(4950L, 0L, 550L, 0L, -5500L);
    }

    @Test
    void aPartialCaptureAndAPartlyReinstatedDisputeAreShared() {
        notify(payment,
                new Notice.Dispute(Charge.own("ch", 7000), new Fact(Fact.Type.DISPUTE_LOST, "dp", 2001), 1000, 0));
        assertThat(kept()).containsExactly(3239L, 2280L, 480L, 0L, -5999L);
    }

    @Test
    void aRequestTakesOverItsEarlierNoticeThoughItsMerchantHasBeenPaidOut() {
        notify(payment, Fact.Type.REFUND_SUCCEEDED, "one", 4000);
        applied(transfer(other, BANK, 2280));
        applied(refund(payment, "one", 4000, null, other));
        assertThat(kept()).containsExactly(5400L, 0L, 600L, 0L, -6000L);
        assertThat(account(other).owed()).isEqualTo(2280);
    }

    @Test
    void aRefundThatTheCallerStartsOverdrawsTheFeeAccountOnlyIfItMayOwe() {
        confirm(payment);
        applied(transfer(FEES, BANK, 800));
        assertThat(submit(refund(payment, "one", 1000, null, shop)))
                .isEqualTo(new Outcome.Refused<>(new Refusal(Refusal.Reason.INSUFFICIENT_FUNDS, FEES), false));
        applied(transfer(BANK, FEES, 100));
        applied(refund(payment, "one", 1000, null, shop));
        assertThat(figures(FEES)).containsOnly(0L);
        applied(refund(payment, "two", 1000, IfShort.OWE, shop));
        assertThat(account(FEES).owed()).isEqualTo(100);
    }

    @Test
    void aNamedRefundThatFailsUnderTheProcessorsIdGoesBackAndItsSecondTryIsNamedAgain() {
        Charge charge = Charge.own("ch", 10_000);
        applied(refund(payment, "one", 1000, null, other));
        notify(payment, Fact.Type.REFUND_SUCCEEDED, "all", 5000);
        notify(payment, new Notice.Refund(charge, new Fact(Fact.Type.REFUND_FAILED, "re_1", 1000), "one", 0));
        assertThat(kept()).containsExactly(2700L, 1900L, 400L, 0L, -5000L);
        notify(payment, new Notice.Refund(charge, new Fact(Fact.Type.REFUND_SUCCEEDED, "re_2", 1000), "one", 0));
        assertThat(kept()).containsExactly(2700L, 950L, 350L, 0L, -4000L);
    }

    @Test
    void aCaptureMayNameAnyMerchantsAndEachListsIt() {
        String ann = customer(2, 10_000);
        Recorded hold = applied(new Operation.Hold(ann, merchant(3), 10_000, USD, 60, Metadata.NONE));
        Recorded capture = applied(new Operation.Capture(hold.id(), 10_000, 800, Metadata.NONE, cart));
        assertThat(figures(ann)).containsOnly(0L);
        assertThat(figures(other)).containsExactly(7600L, 3800L, 0L, 3800L);
        assertThat(world.await(gateway.payments(other, null, null, null, 10)).orElseThrow().page().data())
                .extracting(Tracked::recorded).containsExactly(payment, capture);
    }
}
