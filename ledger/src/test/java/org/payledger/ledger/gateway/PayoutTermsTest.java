package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.accounts.Payable;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.AccountStatus;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.Split;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.SalesWindow;
import org.payledger.ledger.shard.accounts.SalesDays;
import org.payledger.ledger.shard.state.RuleVersion;

/** The rules of payout terms, one at a time. {@link PayableOverDaysTest} mixes them. */
final class PayoutTermsTest extends TermsScript {
    @Test
    void aSaleIsPayableAfterTheDelayAndItsReserveAfterTheReservesDays() {
        setTerms(2, 1000, 5);
        soldOn(0, 4000);
        soldOn(2, 6000);
        passDays(1);
        assertThat(payable()).containsExactly(10_000L, 10_000L, 0L, 0L);
        assertRefused(payOut(1_000_000));
        passDays(1);
        assertThat(payable()).containsExactly(10_000L, 0L, 1000L, 9000L);
        assertRefused(transfer(shop, BANK, 9001));
        assertThat(moved(payOut(1_000_000))).isEqualTo(9000);
        passDays(2);
        assertRefused(payOut(1));
        passDays(1);
        assertThat(moved(payOut(1_000_000))).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void aDebitOnAnyShardStopsAtWhatIsPayableThoughItsOwnPartHasMore(int shard) {
        setTerms(0, 9000, 5);
        soldOn(1, 1000);
        assertRefused(debitOn(shard, 101));
        assertThat(applied(debitOn(shard, 100)).shard()).isEqualTo(shard);
        assertRefused(debitOn(shard, 1));
    }

    @Test
    void aReversalIsLimitedButATransferAnOpeningBalanceAndACreditLimitAreNoSales() {
        String rich = create(on(0, "rich"), AccountKind.MERCHANT, USD, 300, 50);
        applied(new Operation.SetTerms(rich, new PayoutTerms(3, 0, 0), Metadata.NONE));
        applied(payment(payer(1), rich, 1000, 0));
        Recorded gift = applied(transfer(payer(1), rich, 20));
        assertThat(moved(new Operation.Transfer(rich, BANK, 9999, USD, Metadata.NONE, IfShort.MOVE_LESS)))
                .isEqualTo(370);
        assertRefused(new Operation.Reversal(gift.id(), Metadata.NONE));
    }

    @Test
    void refundsFactsAndDebtsTakeWithheldMoneyBeforeBorrowingAndLaterSalesRefillTheReserve() {
        setTerms(0, 5000, 90);
        Recorded first = soldOn(1, 1000);
        assertThat(moved(payOut(9999))).isEqualTo(500);
        applied(refund(first, "re", 200, null, null));
        notify(first, Fact.Type.DISPUTE_OPENED, "dp", 200);
        applied(new Operation.Transfer(shop, FEES, 100, USD, Metadata.NONE, IfShort.OWE));
        assertThat(figures(shop)).containsExactly(0L, 0L, 0L, 0L);
        soldOn(2, 1000);
        assertThat(payable()).containsExactly(1000L, 0L, 800L, 200L);
    }

    @Test
    void aLoanIsNoSaleAndIsRepaidFromWithheldMoney() {
        setTerms(2, 0, 0);
        applied(new Operation.Transfer(shop, FEES, 100, USD, Metadata.NONE, IfShort.OWE));
        soldOn(0, 300);
        assertThat(figures(shop)).containsExactly(200L, 0L, 0L, 200L);
        assertThat(payable()).containsExactly(200L, 300L, 0L, 0L);
    }

    @Test
    void aFactChangesTheSalesOfItsPaymentsDay() {
        setTerms(2, 1000, 10);
        Recorded card = cardOn(1, 1000, 100);
        assertThat(payable()).containsExactly(0L, 0L, 0L, 0L);
        passDays(2);
        soldOn(1, 7);
        confirm(card);
        assertThat(payable()).containsExactly(907L, 7L, 90L, 810L);
        notify(card, Fact.Type.DISPUTE_OPENED, "dp", 500);
        assertThat(payable()).containsExactly(457L, 7L, 45L, 405L);
        notify(card, Fact.Type.DISPUTE_WON, "dp", 500);
        assertThat(payable()).containsExactly(907L, 7L, 90L, 810L);
    }

    @Test
    void theReserveIsRoundedUpOnceForAllShards() {
        setTerms(0, 1000, 10);
        for (int shard = 0; shard < 4; shard++)
            soldOn(shard, 3);
        assertThat(payable()).containsExactly(12L, 0L, 2L, 10L);
        assertThat(moved(payOut(99))).isEqualTo(10);
    }

    @Test
    void newTermsCoverEarlierSalesMakeNoDebtAndCanBeLifted() {
        soldOn(1, 1000);
        applied(transfer(shop, BANK, 800));
        setTerms(2, 0, 0);
        assertThat(payable()).containsExactly(200L, 1000L, 0L, 0L);
        assertThat(figures(shop)).containsExactly(200L, 0L, 0L, 200L);
        assertThat(account(shop).terms()).isEqualTo(new PayoutTerms(2, 0, 0));
        setTerms(0, 0, 0);
        assertThat(account(shop).terms()).isNull();
        assertThat(moved(payOut(999))).isEqualTo(200);
    }

    @Test
    void paymentsFromBeforeTheUpgradeAreNoSalesWhateverIsLearnedOfThem() {
        world.follow(RuleVersion.V0_7);
        Recorded wallet = applied(payment(payer(1), create(on(1, "old"), AccountKind.MERCHANT, USD, 0, 0), 1000, 0));
        String old = wallet.entries().get(1).account();
        Recorded card = value(submit(newKeyOn(1),
                new Operation.Sale(List.of(new Split(old, 500, 0)), false, "acme", null, USD, Metadata.NONE)));
        world.follow(RuleVersion.V0_8);
        applied(new Operation.SetTerms(old, new PayoutTerms(2, 0, 0), Metadata.NONE));
        applied(payment(payer(1), old, 70, 0));
        world.restart(1);
        confirm(card);
        notify(wallet, Fact.Type.DISPUTE_LOST, "dp", 50);
        Payable sums = world.await(gateway.payable(old)).orElseThrow();
        assertThat(List.of(sums.delayed(), sums.payable())).map(BigInteger::longValueExact).containsExactly(70L, 1450L);
    }

    @Test
    void aRetiredPartReportsItsSalesUntilItsLastEntryLeavesTheWindow() {
        setTerms(0, 5000, 6);
        soldOn(2, 1000);
        sweepAfter(gateway.rules().idleMicros() + 1);
        assertThat(world.await(gateway.home(shop)).orElseThrow().activeLinks()).isEmpty();
        world.setReachable(2, false);
        String key = newKeyOn(0);
        assertThatThrownBy(() -> submit(key, payOut(9999))).isInstanceOf(Unavailable.class);
        assertThatThrownBy(this::payable).isInstanceOf(Unavailable.class);
        world.setReachable(2, true);
        assertThat(value(submit(key, payOut(9999))).entries().getLast().amount()).isEqualTo(500);
        passDays(6);
        world.setReachable(2, false);
        assertThat(value(submit(newKeyOn(0), payOut(9999))).entries().getLast().amount()).isEqualTo(500);
    }

    @Test
    void termsMoveWithTheHomeAndOutlastABlock() {
        setTerms(0, 5000, 6);
        soldOn(0, 1000);
        applied(new Operation.Update(shop, AccountStatus.DEBITS_BLOCKED, Metadata.NONE));
        move(shop, 3);
        setTerms(0, 6000, 6);
        assertThat(reason(submit(payOut(1)))).isEqualTo(Refusal.Reason.ACCOUNT_BLOCKED);
        applied(new Operation.Update(shop, AccountStatus.ACTIVE, Metadata.NONE));
        move(shop, 2);
        assertThat(moved(payOut(9999))).isEqualTo(400);
    }

    @Test
    void onlyAMerchantCanHaveTerms() {
        assertThat(reason(submit(new Operation.SetTerms(payer(1), new PayoutTerms(1, 0, 0), Metadata.NONE))))
                .isEqualTo(Refusal.Reason.WRONG_ACCOUNT_KIND);
    }

    @Test
    void theHomeKeepsBackRightsThatAPartGaveAfterItsReport() {
        setTerms(0, 9000, 5);
        soldOn(1, 1000);
        Race payout = new Race(0, Query.HomeAndSales.class::isInstance, payOut(9999));
        soldOn(1, 5000);
        assertRefused(transfer(shop, BANK, 9999));
        assertThat(value(payout.finish()).entries().getLast().amount()).isEqualTo(100);
    }

    @Test
    void aPayoutSweepsAgainIfTheHomeHasMovedAndComeBack() {
        setTerms(0, 9000, 5);
        soldOn(1, 1000);
        Race payout = new Race(1, Query.PartAndSales.class::isInstance, payOut(9999));
        move(shop, 1);
        soldOn(1, 5000);
        move(shop, 0);
        assertThat(value(payout.finish()).entries().getLast().amount()).isEqualTo(600);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aPayoutThatIsUnderWayAtMidnightTakesAllOfOneDaysPayable(int home) {
        setTerms(1, 0, 0);
        applied(transfer(BANK, shop, 1));
        soldOn(home, 100);
        soldOn(1, 700);
        world.pass(DAY - world.date(0) % DAY - 1_000_000);
        Race payout = new Race(1, Query.PartAndSales.class::isInstance, payOut(9999), home);
        for (int shard = 0; shard < 4; shard++)
            world.setDate(shard, 2_000_000);
        assertThat(value(payout.finish()).entries().getLast().amount()).isEqualTo(801);
    }

    @Test
    void aLeapOfTheClocksReleasesNoSale() {
        setTerms(2, 1000, 5);
        soldOn(0, 400);
        soldOn(1, 600);
        for (int shard = 0; shard < 4; shard++) {
            world.setDate(shard, 6 * DAY);
            world.await(gateway.tick(shard));
        }
        assertThat(payable()).as("what is payable").containsExactly(1000L, 1000L, 0L, 0L);
    }

    @Test
    void aStopWhoseLengthAnOperatorConfirmsAgesSales() {
        setTerms(2, 0, 0);
        soldOn(1, 600);
        for (int shard = 0; shard < 4; shard++) {
            world.setDate(shard, 3 * DAY);
            world.reboot(shard);
            world.await(gateway.tick(shard));
        }
        world.await(gateway.advanceTime(world.date(0)));
        world.await(gateway.confirmClocks());
        assertThat(moved(payOut(9999))).isEqualTo(600);
    }

    @Test
    void stricterTermsVoidTheReports() {
        setTerms(0, 1000, 5);
        soldOn(1, 1000);
        Race payout = new Race(1, Query.PartAndSales.class::isInstance, payOut(9999));
        setTerms(1, 0, 0);
        assertThat(reason(payout.finish())).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void aDebitOnAnotherShardSpendsOnlyItsGrantAndNotLaterSales() {
        setTerms(1, 0, 0);
        applied(transfer(BANK, shop, 100));
        soldOn(1, 1);
        Race debit = new Race(0, message -> message instanceof Command.Ask ask
                && ask.evidence().stream().anyMatch(Evidence.Sold.class::isInstance), debitOn(1, 100));
        assertThat(moved(payOut(9999))).isEqualTo(100);
        soldOn(1, 5000);
        assertThat(reason(debit.finish())).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void debitsShareNoGrantsThatStricterTermsWouldWithhold() {
        setTerms(0, 1, 5);
        applied(transfer(BANK, shop, 101));
        soldOn(1, 50);
        soldOn(2, 50);
        for (int shard = 1; shard <= 2; shard++) {
            var _ = new Race(0, message -> message instanceof Command.Ask ask
                    && ask.evidence().stream().anyMatch(Evidence.Sold.class::isInstance), debitOn(shard, 100));
        }
        setTerms(1, 0, 0);
        Race second = new Race(2, Query.PartAndSales.class::isInstance, debitOn(2, 100));
        assertThat(payable()).containsExactly(201L, 100L, 0L, 101L);
        applied(debitOn(1, 100));
        assertThat(reason(second.finish())).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void aDebitOnAnotherShardNeedsOneSweepThoughSalesCameWhileItAsked() {
        setTerms(1, 0, 0);
        applied(transfer(BANK, shop, 100));
        soldOn(1, 1);
        Race debit = new Race(0, Command.Ask.class::isInstance, debitOn(1, 100));
        soldOn(1, 5000);
        int before = debit.port.frames[0];
        value(debit.finish());
        // The second reading of the home, and the request for the grant.
        assertThat(debit.port.frames[0] - before).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void salesBetweenTheTwoReadingsNeitherDelayARefusalNorCauseOne(boolean retired) {
        setTerms(1, 0, 0);
        applied(transfer(BANK, shop, 100));
        soldOn(1, 1);
        if (retired) sweepAfter(gateway.rules().idleMicros() + 1);
        if (retired) setTerms(180, 0, 0);
        Race tooMuch = new Race(0, Query.HomeAndSales.class::isInstance, transfer(shop, BANK, 101));
        Race enough = new Race(0, Query.HomeAndSales.class::isInstance, debitOn(2, 100));
        soldOn(1, 5000);
        int before = tooMuch.port.frames[1];
        assertThat(reason(tooMuch.finish())).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        assertThat(tooMuch.port.frames[1] - before).isOne();
        value(enough.finish());
    }

    @Test
    void aDayThatReplacesARowOfLongAgoTakesNothingFromIt() {
        setTerms(1, 10_000, 180);
        Recorded old = soldOn(0, 1000);
        passDays(SalesDays.KEPT_DAYS - 1);
        soldOn(0, 20);
        passDays(1);
        soldOn(0, 3);
        notify(old, Fact.Type.DISPUTE_OPENED, "dp", 500);
        assertThat(payable()).containsExactly(523L, 3L, 20L, 500L);
    }

    @Test
    void oneEntryGoesThroughOnlySoManyDaysOfSales() {
        setTerms(1, 0, 0);
        for (int day = 0; day < SalesDays.KEPT_DAYS; day++) {
            soldOn(1, 10);
            passDays(1);
        }
        var sweep = new Command.GatherSales(shop, Counters.ZERO, null, new SalesWindow(PayoutTerms.NONE, 0, null));
        assertThat(world.send(1, Collections.nCopies(2000, sweep).toArray(Command[]::new))).isEqualTo(Reply.LATER);
        assertThat(moved(payOut(9999))).isEqualTo(2000);
    }

    /** A request that has been stopped once a shard has answered a certain message. */
    private final class Race {
        final HoldingPort port = new HoldingPort(world.newPort());
        private final CompletableFuture<Outcome<Recorded>> outcome;
        private final Runnable release;

        Race(int shard, Predicate<Object> message, Operation operation) {
            this(shard, message, operation, 0);
        }

        /** It runs on shard 0, since its gateway does not hear of the shop's new home. */
        Race(int shard, Predicate<Object> message, Operation operation, int home) {
            SlotMap firstMap = world.map();
            if (home != 0) move(shop, home);
            CompletableFuture<Runnable> held = port.holdReply(shard, message);
            outcome = new Gateway(port, gateway.rules(), home == 0 ? world::map : () -> firstMap)
                    .submit(newKeyOn(0), operation);
            release = world.await(held);
        }

        Outcome<Recorded> finish() {
            release.run();
            return world.await(outcome);
        }
    }
}
