package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.accounts.PrerequisiteFetcher;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Split;

/** The documented limits, taken in pairs, do not multiply within one log entry. Work is counted in bytes of the store. */
final class EntryWorkTest {
    private static final long MEGABYTE = 1 << 20;

    private final OneShard ledger = new OneShard();

    @Test
    void furtherChargeAdapterDoNotGoThroughTheRefundsOfTheFirst() {
        Recorded payment = ledger.pay("order", 30_000);
        report(payment, 2000, i -> "refund charge=c amount=1 id=r" + i);
        Story.play(ledger, payment, "fail charge=c");
        long before = ledger.storeBytes;
        report(payment, 20, i -> "fail charge=" + (i % 2 == 0 ? "c" : "d" + i));
        assertThat(ledger.storeBytes - before).isLessThan(50_000);
        assertThat(openCases()).isEqualTo(2000);
    }

    @Test
    void failuresThatEachGoThroughAllRefundsTakeSeveralEntries() {
        Recorded payment = ledger.pay("order", 30_000);
        report(payment, 4000, i -> "refund amount=1 id=r" + i + " charge=c" + i / 80);
        ledger.mostFrameBytes = 0;
        report(payment, 50, i -> "fail charge=c" + i);
        assertThat(ledger.mostFrameBytes).isLessThan(3 * MEGABYTE);
        assertThat(openCases()).isEqualTo(4000);
    }

    @Test
    void aBatchOfFactsAboutALargeCartTakesSeveralEntries() {
        Recorded payment = LedgerScript.value(ledger.submit(cart()));
        report(payment, 1000, i -> "refund amount=64 id=r" + i);
        assertThat(ledger.mostFrameBytes).isLessThan(3 * MEGABYTE);
        assertThat(ledger.balance(seller(63))).isEqualTo(9000);
    }

    @Test
    void manyFactsThatWaitForALargeCartPostOneDifferenceWithIt() {
        Operation cart = cart();
        each(2001, i -> ledger.gateway.notifyByKey("order",
                Story.notice(i == 2000
                        ? "succeed charge=c currency=EUR"
                        : (i == 7 ? "open" : "refund") + " amount=64 id=r" + i),
                PrerequisiteFetcher.ALWAYS));
        Recorded payment = LedgerScript.value(ledger.await(ledger.gateway.submit("order", cart)));
        assertThat(ledger.mostFrameBytes).isLessThan(3 * MEGABYTE);
        assertThat(ledger.await(ledger.gateway.account(seller(63))).orElseThrow().available()).isEqualTo(8000);
        assertThat(List.of(ledger.balance(seller(0)), ledger.balance("disputes:USD"))).containsExactly(8000L, 64L);
        assertThat(ledger.view(payment).lines()).hasSize(2000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitingFactsOfManyChargesWriteTheirPaymentAndItsExceptionsOnce(boolean byHold) {
        Recorded hold = LedgerScript
                .value(ledger.submit(new Operation.Hold("", "shop", 30_000, "USD", 60, Metadata.NONE, "acme")));
        IntFunction<String> step = i -> "refund captured=30000 amount=1 id=r" + i + " charge=c" + i % 100;
        if (byHold) report(hold, 200, step);
        else
            each(2000,
                    i -> ledger.gateway.notifyByKey("order", Story.notice(step.apply(i)), PrerequisiteFetcher.ALWAYS));

        ledger.await(ledger.gateway.submit("order", new Operation.Capture(hold.id(), 30_000, 0, Metadata.NONE, null)));

        assertThat(ledger.mostFrameBytes).isLessThan(3 * MEGABYTE);
        assertThat(ledger.openKinds()).hasSize(99).containsOnly(Case.Kind.SECOND_CHARGE);
        assertThat(ledger.balance("shop")).isEqualTo(byHold ? 29_998 : 29_980);
    }

    @Test
    void waitingFailuresDoNotEachGoThroughAllRefunds() {
        each(4050, i -> ledger.gateway.notifyByKey("order",
                Story.notice((i < 4000 ? "refund amount=1 id=r" + i : "fail") + " charge=c" + i % 50),
                PrerequisiteFetcher.ALWAYS));

        ledger.pay("order", 30_000);

        assertThat(ledger.mostFrameBytes).isLessThan(5 * MEGABYTE);
        assertThat(openCases()).isEqualTo(4000);
        assertThat(ledger.balance("shop")).isZero();
    }

    @Test
    void aBatchOfPaymentsWithManyWaitingFactsTakesSeveralEntries() {
        each(30_000, i -> ledger.gateway.notifyByKey("order" + i / 1000, Story.notice("refund amount=1 id=r" + i),
                PrerequisiteFetcher.ALWAYS));
        each(30, i -> ledger.gateway.submit("order" + i, LedgerScript.payment("ann", "shop", 1001, 0)));
        assertThat(ledger.mostFrameBytes).isLessThan(3 * MEGABYTE);
        assertThat(ledger.balance("shop")).isEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keysWhoseManyFactsAreOverdueTakeSeveralEntries(boolean paid) {
        each(30_000, i -> ledger.gateway.notifyByKey("order" + i / 1000, Story.notice("refund amount=1 id=r" + i),
                PrerequisiteFetcher.ALWAYS));
        ledger.pass(2 * LedgerScript.DAY);
        ledger.mostFrameBytes = 0;
        if (paid) each(30, i -> ledger.gateway.submit("order" + i, LedgerScript.payment("ann", "shop", 1001, 0)));
        else
            each(30, i -> ledger.gateway.notifyByKey("order" + i, Fact.SUCCEEDED));
        assertThat(ledger.mostFrameBytes).isLessThan(2 * MEGABYTE);
        assertThat(openCases()).isEqualTo(30_000);
        assertThat(ledger.balance("shop")).isEqualTo(paid ? 30_030 : 0);
    }

    @Test
    void holdsWithWaitingFactsExpireAFewAtATime() {
        for (int hold = 0; hold < 100; hold++) {
            report(LedgerScript
                    .value(ledger.submit(new Operation.Hold("", "shop", 1000, "USD", 60, Metadata.NONE, "acme"))),
                    200, i -> "refund amount=1 id=r" + i);
        }
        ledger.mostFrameBytes = 0;
        for (int round = 0; round < 3; round++)
            ledger.sweepAfter(61_000_000);
        assertThat(ledger.mostFrameBytes).isLessThan(2 * MEGABYTE);
        assertThat(openCases()).isEqualTo(20_000);
    }

    @Test
    void aCaptureIsNotPutOffByItsOwnWaitingFacts() {
        Recorded hold = LedgerScript
                .value(ledger.submit(new Operation.Hold("", "shop", 3000, "USD", 60, Metadata.NONE, "acme")));
        report(hold, 5, i -> "refund amount=1 id=h" + i);
        each(2000, i -> ledger.gateway.notifyByKey("order", Story.notice("refund amount=1 id=r" + i),
                PrerequisiteFetcher.ALWAYS));
        ledger.await(ledger.gateway.submit("order", new Operation.Capture(hold.id(), 3000, 0, Metadata.NONE, null)));
        assertThat(ledger.balance("shop")).isEqualTo(995);
    }

    private Operation cart() {
        each(Split.MAX,
                i -> ledger.gateway.createAccount(new AccountDefinition(seller(i), AccountKind.MERCHANT, "USD", 0, 0)));
        return new Operation.Sale(IntStream.range(0, Split.MAX).mapToObj(i -> new Split(seller(i), 10_000, 0)).toList(),
                true,
                "acme", null, "USD", Metadata.NONE);
    }

    private static String seller(int number) {
        return "s".repeat(120) + number;
    }

    private long openCases() {
        return ledger.await(ledger.gateway.status(0)).openCases().stream().mapToLong(Long::longValue).sum();
    }

    private void report(Recorded payment, int count, IntFunction<String> step) {
        each(count, i -> ledger.gateway.notify(payment.id(), Story.notice(step.apply(i)), PrerequisiteFetcher.ALWAYS));
    }

    /** The calls share frames, as those of a batch do. */
    private <T> void each(int count, IntFunction<CompletableFuture<T>> call) {
        ledger.await(Futures.all(IntStream.range(0, count).boxed().toList(), call::apply));
    }
}
