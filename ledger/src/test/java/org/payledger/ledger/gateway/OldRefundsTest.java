package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Release;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.shard.state.RuleVersion;

/** What the walk after an upgrade from cluster version 6 does for the refunds that came before it. */
final class OldRefundsTest {
    private static final String PARTIAL = "succeed charge=c of=1000 captured=600";
    private static final String LABELLED = "refund charge=c id=re_1 for=own amount=300";

    private final OneShard ledger = new OneShard();

    private Recorded upgradeAfter(String story) {
        ledger.version = RuleVersion.V0_6;
        Recorded payment = ledger.pay("order", 1000);
        Story.playAll(ledger, payment, story);
        ledger.version = RuleVersion.LATEST;
        ledger.await(ledger.gateway.tick(0));
        return payment;
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "; refund charge=c id=re_1 for=typo amount=300"})
    void aRefundThatWasRecordedUnderBothIdsIsListedUntilItsNoticeComesAgain(String formerLabel) {
        Recorded payment = upgradeAfter("ask id=own amount=300; ask id=re_1 amount=300;" + LABELLED + formerLabel);
        ledger.sweepAfter(0);
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.CONTRADICTION);
        Story.play(ledger, payment, "refund charge=c id=other amount=1");
        assertThat(ledger.balance("shop")).isEqualTo(399);
        assertThat(ledger.open()).hasSize(1);

        Story.play(ledger, payment, LABELLED);
        assertThat(ledger.balance("shop")).isEqualTo(699);
        assertThat(ledger.open()).isEmpty();
    }

    @Test
    void aRefundThatWasRecordedUnderBothIdsCountsTwiceAndIsListedWhileNoEventComes() {
        upgradeAfter("ask id=own amount=300; ask id=re_1 amount=300;" + LABELLED);
        ledger.sweepAfter(0);
        assertThat(ledger.balance("shop")).isEqualTo(400);
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.CONTRADICTION);
    }

    @Test
    void aRequestThatMayBeTheReleaseIsListedUntilItIsReported() {
        Recorded payment = upgradeAfter(PARTIAL + "; ask id=re_1 amount=400");
        ledger.sweepAfter(0);
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.CONTRADICTION);
        Story.play(ledger, payment, "unrefund charge=c id=re_1 amount=400");
        assertThat(ledger.balance("shop")).isEqualTo(600);
        assertThat(ledger.open()).isEmpty();
    }

    @Test
    void aReportedRefundThatMayBeTheReleaseStaysListedIfNothingMoreIsKnown() {
        Recorded payment = upgradeAfter(PARTIAL + "; refund charge=c id=re_1 amount=400");
        ledger.sweepAfter(0);
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.CONTRADICTION);
        Charge charge = Objects.requireNonNull(ledger.view(payment).charge());
        ledger.notify(payment, new Notice.Captured(charge.with(Release.NONE_KNOWN)));
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.CONTRADICTION);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ask id=own amount=300;" + LABELLED,
            "ask id=re_1 amount=300; ask id=next amount=300;" + LABELLED,
            PARTIAL + "; ask id=own amount=300"})
    void aRefundThatCountsOnceIsNotListed(String story) {
        upgradeAfter(story);
        ledger.sweepAfter(0);
        assertThat(ledger.open()).isEmpty();
    }

    @Test
    void aSearchByAnyIdOfARefundWaitsForTheWalk() {
        Recorded payment = upgradeAfter(LABELLED + "; ask id=asked amount=1; refund id=plain amount=2");
        Story.playAll(ledger, payment, "ask id=later amount=3; refund charge=c id=re_2 for=label amount=4");
        Throwable refusal = ledger.await(ledger.gateway.searches().payments(SearchBy.REFUND, "own", null, 10)
                .handle((_, failure) -> failure));
        assertThat(refusal).isInstanceOf(Unavailable.class);
        ledger.sweepAfter(0);
        for (String id : List.of("own", "re_1", "asked", "plain", "later", "re_2", "label")) {
            assertThat(find(id)).as(id).map(found -> found.recorded().id()).containsExactly(payment.id());
        }
        assertThat(find("c")).isEmpty();
    }

    @Test
    void aDebitThatHadWaitedForItsPaymentLeadsToIt() {
        ledger.version = RuleVersion.V0_4;
        var debit = new Notice.Processing(new Charge("", "c", "USD", 1000, 0, 0, true));
        ledger.await(ledger.gateway.notifyByKey("order", debit, () -> true));
        Recorded payment = upgradeAfter("ask id=own amount=1");
        ledger.sweepAfter(0);
        assertThat(ledger.await(ledger.gateway.searches().paymentsToldOf("c", null, 10)).page().data())
                .map(found -> found.recorded().id()).containsExactly(payment.id());
    }

    private List<Tracked> find(String refund) {
        return ledger.await(ledger.gateway.searches().payments(SearchBy.REFUND, refund, null, 10)).page().data();
    }

    @Test
    void aReportedReleaseIsNoLongerListedOnceItFailsThoughAnEventBeforeKnewNoMore() {
        Recorded payment = upgradeAfter(PARTIAL + "; refund charge=c id=re_1 amount=400");
        ledger.sweepAfter(0);
        Charge charge = Objects.requireNonNull(ledger.view(payment).charge());
        ledger.notify(payment, new Notice.Captured(charge.with(Release.NONE_KNOWN)));
        Story.play(ledger, payment, "unrefund charge=c id=re_1 amount=400");
        assertThat(ledger.open()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"ask id=own amount=300; ask id=re_1 amount=300;" + LABELLED + "," + LABELLED,
            PARTIAL + "; ask id=re_1 amount=400, unrefund charge=c id=re_1 amount=400",
            PARTIAL + "; ask id=own amount=400, unrefund charge=c id=re_1 for=own amount=400",
            PARTIAL + "; refund charge=c id=re_1 amount=400, unrefund charge=c id=re_1 amount=400"})
    void whatAnOperatorHasClosedIsListedAnewIfTheLedgerThenGivesItBack(String story, String notice) {
        Recorded payment = upgradeAfter(story);
        ledger.sweepAfter(0);
        closeTheOnlyException();
        Story.play(ledger, payment, "refund charge=c id=other amount=1");
        assertThat(ledger.open()).isEmpty();
        Story.play(ledger, payment, notice);
        closeTheOnlyException();
        Story.play(ledger, payment, notice);
        assertThat(ledger.open()).isEmpty();
    }

    private void closeTheOnlyException() {
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.CONTRADICTION);
        ledger.closeAll();
    }

    @Test
    void anEventBeforeTheWalkDoesNotHideAReportedRelease() {
        Recorded payment = upgradeAfter(PARTIAL + "; refund charge=c id=re_1 amount=400");
        Charge charge = Objects.requireNonNull(ledger.view(payment).charge());
        ledger.notify(payment, new Notice.Captured(charge.with(Release.NONE_KNOWN)));
        ledger.sweepAfter(0);
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.CONTRADICTION);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNoticeThatWasListedBeforeTheUpgradeIsWithdrawnOnceItIsApplied(boolean isRefund) {
        Notice notice = isRefund ? refundOf(1000) : dispute(Fact.Type.DISPUTE_WON, 0);
        assertThat(listedAfter(notice, notice)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void butNotWhileItMayHaveHadLargerSums(boolean isRefund) {
        assertThat(isRefund
                ? listedAfter(refundOf(1000), refundOf(600))
                : listedAfter(dispute(Fact.Type.DISPUTE_LOST, 3), dispute(Fact.Type.DISPUTE_LOST, 0)))
                .containsExactly(Case.Kind.UNMATCHED);
    }

    @Test
    void aPartialCapturesNoticeThatWasListedBeforeTheUpgradeStaysListedThoughItIsApplied() {
        assertThat(listedAfter(refundOf(600), refundOf(600))).containsExactly(Case.Kind.UNMATCHED);
        assertThat(ledger.balance("shop")).as("the capture, less the two refunds").isEqualTo(600 - 1 - 5);
    }

    private static Notice refundOf(long captured) {
        return new Notice.Refund(Charge.own("c", captured), new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 5), "", 0);
    }

    private static Notice dispute(Fact.Type type, long reinstated) {
        return new Notice.Dispute(Charge.own("c", 1000), new Fact(type, "d", 5), reinstated, 0);
    }

    /** The first notice waits too long before the upgrade, and the payment gets the second after it. */
    private List<Case.Kind> listedAfter(Notice old, Notice later) {
        ledger.version = RuleVersion.V0_6;
        ledger.await(ledger.gateway.tick(0));
        ledger.sweepAfter(0);
        ledger.await(ledger.gateway.notifyByKey("order", old, () -> true));
        ledger.sweepAfter(TimeUnit.DAYS.toMicros(2));
        ledger.notify(upgradeAfter("ask id=own amount=1"), later);
        ledger.sweepAfter(TimeUnit.MINUTES.toMicros(2));
        return ledger.openKinds();
    }
}
