package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.ledger.gateway.accounts.PrerequisiteFetcher;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Recorded;

final class CasesTest extends LedgerScript {
    private final String ann = customer(0, 1000);
    private final String shop = merchant(2);

    @Test
    void anEarlyFactIsAppliedWithItsPaymentAndOnlyThen() {
        Fact dispute = new Fact(Fact.Type.DISPUTE_OPENED, "d", 40);
        assertThat(world.await(gateway.notifyByKey(keyOn(1), dispute))).isEqualTo(Delivery.PARKED);
        submit(keyOn(1), payment(ann, shop, 100, 0));
        assertThat(List.of(balance(shop), balance("disputes:USD"))).containsExactly(60L, 40L);
        sweepAfter(LedgerRules.defaults(1).windowMicros());
        assertThat(balance("disputes:USD")).isEqualTo(40);
        assertThat(openCases()).isEmpty();
    }

    @Test
    void aFactWhosePaymentNeverComesIsListedAfterTheWindow() {
        world.await(gateway.notifyByKey("never", Fact.SUCCEEDED));
        sweepAfter(DAY / 2);
        assertThat(openCases()).isEmpty();
        sweepAfter(DAY / 2);
        assertThat(openCases()).containsExactly(Case.Kind.UNMATCHED);
    }

    /** The key's shard is the customer's or another, and a later fact may come first. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "1, true"})
    void aFactIsNotAppliedAfterTheWindowEvenIfNoSweepHasComeToIt(int keyShard, boolean laterFact) {
        String key = keyOn(keyShard);
        world.await(gateway.notifyByKey(key, new Fact(Fact.Type.REFUND_SUCCEEDED, "old", 40)));
        world.pass(DAY + 1_000_000);
        if (laterFact) world.await(gateway.notifyByKey(key, new Fact(Fact.Type.REFUND_SUCCEEDED, "new", 7)));
        submit(key, payment(ann, shop, 100, 0));
        sweepAfter(0);
        assertThat(balance(shop)).isEqualTo(laterFact ? 93 : 100);
        assertThat(openCases()).containsExactly(Case.Kind.UNMATCHED);
    }

    @Test
    void aLaterFactUnderTheSameKeyGetsItsWholeWindow() {
        world.await(gateway.notifyByKey("slow", Fact.SUCCEEDED));
        world.pass(DAY * 9 / 10);
        world.await(gateway.notifyByKey("slow", new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 40)));
        sweepAfter(DAY / 5);
        submit("slow", payment(ann, shop, 100, 0));
        assertThat(balance(shop)).isEqualTo(60);
    }

    /** The key's shard is the customer's or another, and the sweep may come before the payment. */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "1, false", "1, true"})
    void aLaterFactUnderTheSameKeyDoesNotMakeAnEarlierOneWaitLonger(int keyShard, boolean swept) {
        String key = keyOn(keyShard);
        for (int amount : new int[]{1, 2, 4, 8}) {
            world.await(gateway.notifyByKey(key, new Fact(Fact.Type.REFUND_SUCCEEDED, "r" + amount, amount)));
            world.pass(DAY * 2 / 5);
        }
        if (swept) {
            sweepAfter(0);
            assertThat(openCases()).containsExactly(Case.Kind.UNMATCHED, Case.Kind.UNMATCHED);
        }
        submit(key, payment(ann, shop, 100, 0));
        sweepAfter(2 * DAY);
        assertThat(balance(shop)).isEqualTo(100 - 4 - 8);
        assertThat(openCases()).containsExactly(Case.Kind.UNMATCHED, Case.Kind.UNMATCHED);
    }

    @Test
    void areListedOldestFirstWhicheverShardHoldsThem() {
        List<String> subjects = IntStream.range(0, 40).mapToObj(i -> "pay_" + i).toList();
        subjects.forEach(subject -> world.await(gateway.notifyUnknown(subject, Notice.of(Fact.SUCCEEDED))));
        List<Case.Listed> open = all(cursor -> gateway.cases(true, cursor, 7));
        assertThat(open).extracting(listed -> listed.raised().subject()).isEqualTo(subjects);

        open.reversed().forEach(listed -> world.await(gateway.closeCase(listed.id(), "seen")));
        assertThat(all(cursor -> gateway.cases(false, cursor, 40))).extracting(listed -> listed.raised().subject())
                .isEqualTo(subjects);
    }

    @Test
    void contradictionAndExcessAreListedOnceAndStayClosed() {
        Recorded paid = applied(payment(ann, shop, 100, 0));
        for (long amount : new long[]{30, 130, 30, 130}) {
            notify(paid, Fact.Type.REFUND_SUCCEEDED, "r", amount);
        }
        assertThat(openCases()).containsExactlyInAnyOrder(Case.Kind.CONTRADICTION, Case.Kind.EXCESS);
        for (Case.Listed listed : world.await(gateway.cases(true, null, 10)).data()) {
            assertThat(world.await(gateway.closeCase(listed.id(), "seen")).orElseThrow().raised().note())
                    .isEqualTo("seen");
        }
        notify(paid, Fact.Type.REFUND_SUCCEEDED, "r", 30);
        assertThat(openCases()).isEmpty();
        assertThat(balance(ann)).isEqualTo(1000);
    }

    @Test
    void aPaymentPendingTooLongIsListedUntilAFactComes() {
        Recorded silent = applied(payment(ann, shop, 100, 0));
        world.await(gateway.notify(applied(payment(ann, shop, 100, 0)).id(), Fact.SUCCEEDED));
        sweepAfter(DAY);
        assertThat(openCases()).containsExactly(Case.Kind.PENDING_TOO_LONG);
        world.await(gateway.notify(silent.id(), Fact.FAILED));
        assertThat(openCases()).isEmpty();
    }

    @Test
    void everyOverduePaymentIsListedHoweverManyAreOpen() {
        String rich = create(on(0, "rich"), AccountKind.CUSTOMER, USD, 20_000, 0);
        List<Recorded> silent = IntStream.range(0, 14_000).mapToObj(_ -> applied(payment(rich, shop, 1, 0))).toList();
        world.await(
                gateway.notify(silent.getLast().id(), Story.notice("process charge=c"), PrerequisiteFetcher.ALWAYS));
        sweepAfter(DAY);
        assertThat(openByKind()).isEqualTo(Map.of(Case.Kind.PENDING_TOO_LONG, 13_999L));
        sweepAfter(21 * DAY);
        assertThat(openByKind()).isEqualTo(Map.of(Case.Kind.PENDING_TOO_LONG, 14_000L));

        silent.subList(0, 5000).forEach(paid -> world.await(gateway.notify(paid.id(), Fact.SUCCEEDED)));
        assertThat(openByKind()).isEqualTo(Map.of(Case.Kind.PENDING_TOO_LONG, 9000L));
    }

    private Map<Case.Kind, Long> openByKind() {
        return all(cursor -> gateway.cases(true, cursor, 1000)).stream()
                .collect(Collectors.groupingBy(listed -> listed.raised().kind(), Collectors.counting()));
    }
}
