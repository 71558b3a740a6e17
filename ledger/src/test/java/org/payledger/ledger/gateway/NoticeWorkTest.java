package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.payledger.ledger.gateway.accounts.PrerequisiteFetcher;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.shard.state.RuleVersion;

/** A fact's work does not grow with the facts before it, also where release 0.3.0 stored those. */
final class NoticeWorkTest {
    /** The most that one step may read and write. */
    private static final long STEP_BYTES = 2000;

    private final OneShard ledger = new OneShard();

    @ParameterizedTest
    @EnumSource(names = {"V0_3", "V0_4"})
    void aThousandRefundsAndTheirNotices(RuleVersion first) {
        ledger.version = first;
        Recorded payment = ledger.pay("order", 5000);
        IntStream.range(0, 1000).forEach(_ -> ledger.refund(payment, "", 1));
        ledger.version = RuleVersion.LATEST;
        ledger.notify(payment, refund(0));
        eachIsLight(1000, i -> ledger.notify(payment, refund(i)));
        assertThat(ledger.balance("shop")).isEqualTo(4000);
        assertThat(ledger.view(payment).lines()).hasSize(1000);
        assertThat(ledger.await(WholeTimeline.of(ledger.gateway, payment.id()))).hasSize(2001)
                .isSortedAccordingTo((one, other) -> Long.compare(one.position(), other.position()));
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_3", "V0_4"})
    void manyNoticesForAKeyWithNoPayment(RuleVersion first) {
        ledger.version = first;
        IntStream.range(0, 1000).forEach(this::park);
        ledger.version = RuleVersion.LATEST;
        ledger.sweepAfter(5_000_000);
        eachIsLight(12_000, this::park);
        long before = ledger.storeBytes;
        ledger.sweepAfter(5_000_000);
        assertThat(ledger.storeBytes - before).as("the janitor's work while they wait").isLessThan(10 * STEP_BYTES);
        ledger.pay("order", 20_000);
        assertThat(ledger.balance("shop")).isEqualTo(8000);
        assertThat(ledger.await(ledger.gateway.status(0)).parkedKeys()).isZero();
    }

    @Test
    void pastALimitANoticeIsListedAndMovesNothing() {
        IntStream.range(0, 20_000).forEach(this::park);
        assertThat(park(20_000)).isEqualTo(Delivery.UNKNOWN_PAYMENT);
        assertThat(park(0)).isEqualTo(Delivery.PARKED);
        Recorded payment = ledger.pay("order", 30_000);
        assertThat(ledger.notify(payment, refund(20_001))).isEqualTo(Delivery.CONTRADICTED);
        Story.play(ledger, payment, "unrefund id=r0 amount=1");
        assertThat(ledger.balance("shop")).isEqualTo(10_001);
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.UNMATCHED, Case.Kind.UNFOLLOWED);
    }

    @Test
    void parkedNoticesThatHaveHadTheirDayMakeRoom() {
        IntStream.range(0, 19_999).forEach(this::park);
        ledger.sweepAfter(LedgerScript.DAY / 2);
        park(19_999);
        ledger.sweepAfter(LedgerScript.DAY * 3 / 4);
        assertThat(park(20_000)).isEqualTo(Delivery.PARKED);
        ledger.pay("order", 30_000);
        assertThat(ledger.balance("shop")).isEqualTo(29_998);
    }

    @Test
    void noticesThatVersion4ParkedShareTheDayOfItsLast() {
        ledger.version = RuleVersion.V0_4;
        park(0);
        ledger.sweepAfter(LedgerScript.DAY * 3 / 4);
        park(1);
        ledger.sweepAfter(LedgerScript.DAY / 2);
        ledger.version = RuleVersion.LATEST;
        park(2);
        assertThat(ledger.open()).isEmpty();
        ledger.sweepAfter(LedgerScript.DAY * 3 / 4);
        assertThat(ledger.openKinds()).containsExactly(Case.Kind.UNMATCHED, Case.Kind.UNMATCHED);
        ledger.pay("order", 100);
        assertThat(ledger.balance("shop")).isEqualTo(99);
    }

    @Test
    void aPageOfLongExceptionsEndsEarlyAndLosesNone() {
        IntStream.range(0, 1000).forEach(
                i -> ledger.await(ledger.gateway.flag(Case.Kind.UNFOLLOWED, "evt_" + i, "€".repeat(10_000))));
        Page<Case.Listed> page = ledger.await(ledger.gateway.cases(true, null, 1000));
        assertThat(page.data().stream().mapToInt(listed -> listed.raised().detail().length()).sum())
                .isLessThan(1 << 20);
        int listed = page.data().size();
        while (page.nextCursor() != null) {
            page = ledger.await(ledger.gateway.cases(true, page.nextCursor(), 1000));
            listed += page.data().size();
        }
        assertThat(listed).isEqualTo(1000);
    }

    @Test
    void aPageOfPaymentsWithManyRefundsEndsEarlyAndLosesNone() {
        for (Recorded payment : IntStream.range(0, 8).mapToObj(i -> ledger.pay("order-" + i, 2000)).toList()) {
            IntStream.range(0, 2000).forEach(number -> ledger.notify(payment, refund(number)));
        }
        Page<Tracked> first = ledger.await(ledger.gateway.payments("shop", null, null, null, 100)).orElseThrow().page();
        Page<Tracked> rest = ledger.await(ledger.gateway.payments("shop", null, null, first.nextCursor(), 100))
                .orElseThrow().page();
        assertThat(first.data()).hasSize(5).allMatch(payment -> payment.view().lines().size() == 2000);
        assertThat(rest.data()).hasSize(3).doesNotContainAnyElementsOf(first.data());
    }

    private void eachIsLight(int steps, IntConsumer step) {
        for (int i = 0; i < steps; i++) {
            long before = ledger.storeBytes;
            step.accept(i);
            assertThat(ledger.storeBytes - before).isLessThan(STEP_BYTES);
        }
    }

    private Delivery park(int number) {
        return ledger.await(ledger.gateway.notifyByKey("order", refund(number), PrerequisiteFetcher.ALWAYS));
    }

    private static Notice refund(int number) {
        return Story.notice("refund amount=1 id=r" + number);
    }
}
