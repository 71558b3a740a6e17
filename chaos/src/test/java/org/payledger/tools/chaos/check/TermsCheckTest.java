package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.CheckerTest.breaks;
import static org.payledger.tools.chaos.check.CheckerTest.holds;
import static org.payledger.tools.chaos.check.Promise.FRESH_READS;
import static org.payledger.tools.chaos.check.Promise.LISTS;
import static org.payledger.tools.chaos.check.Promise.TERMS;
import static org.payledger.tools.chaos.check.Promise.TRIAL_BALANCE;
import static org.payledger.tools.chaos.check.Promise.TRUE_REFUSALS;
import static org.payledger.tools.chaos.check.Story.created;
import static org.payledger.tools.chaos.check.Story.entries;
import static org.payledger.tools.chaos.check.Story.refused;
import static org.payledger.tools.chaos.check.Story.shown;
import static org.payledger.tools.chaos.check.Story.time;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.payledger.tools.chaos.history.HomeClock;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Funds;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Rules;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.history.Views.TrialRow;
import org.payledger.tools.chaos.history.Window;

/** Each test passes a right history, and then the same one doctored. The shop starts with sales of 540. */
final class TermsCheckTest {
    private static final int DAY_SECONDS = 86_400;
    private static final Rules UPGRADING = Rules.DEFAULTS.asUpgrading();

    @Test
    void aPayoutMustLeaveWhatIsWithheld() {
        holds(paidOut(reserving(), 486));
        breaks(TERMS, paidOut(reserving(), 487));
        holds(paidOut(afterMidnight(delaying()), 540));
        breaks(TERMS, paidOut(delaying(), 1));
    }

    @Test
    void aRefusalMustExceedWhatIsPayable() {
        holds(notPaidOut(reserving(), 487));
        breaks(TRUE_REFUSALS, notPaidOut(reserving(), 486));
    }

    @Test
    void aRefusalAfterMidnightMustCountWhatThatReleased() {
        holds(notPaidOut(delaying(), 540));
        breaks(TRUE_REFUSALS, notPaidOut(afterMidnight(delaying()), 540));
    }

    @Test
    void aPartitionWhoseClockMayLagExcusesThatRefusal() {
        holds(notPaidOut(tick(delaying().pass(1, DAY_SECONDS), "t", 1), 540));
    }

    @Test
    void aReadMustShowWhatTheDaysSalesWithhold() {
        holds(read(reserving(), 540, 0, 54, 486));
        breaks(TERMS, read(reserving(), 540, 0, 53, 487));
        breaks(TERMS, read(reserving(), 540, 0, 54, 487));
        breaks(TERMS, read(reserving(), 541, 0, 54, 487));
        holds(read(afterMidnight(delaying()), 540, 0, 0, 540));
        breaks(TERMS, read(afterMidnight(delaying()), 540, 540, 0, 0));
    }

    @Test
    void aReadMustReleaseNothingBeforeMidnight() {
        holds(tickEverywhere(read(delaying(), 540, 540, 0, 0)));
        breaks(TERMS, tickEverywhere(read(delaying(), 540, 0, 0, 540)));
    }

    @Test
    void aLeapOfTheHomesClockMustReleaseNothing() {
        holds(read(afterALeap(delaying(), "shop"), 540, 540, 0, 0));
        breaks(TERMS, read(afterALeap(delaying(), "shop"), 540, 539, 0, 1));
        breaks(TERMS, read(afterALeap(delaying(), "shop"), 540, 0, 0, 540));
        breaks(TERMS, read(afterALeap(reserving(), "shop"), 540, 0, 55, 485));
        breaks(TERMS, paidOut(afterALeap(delaying(), "shop"), 1));
        holds(notPaidOut(afterALeap(delaying(), "shop"), 1));
    }

    @Test
    void aLeapOfAnotherShardsClockExcusesNothing() {
        holds(read(afterALeap(delaying(), "ann"), 540, 0, 0, 540));
        breaks(TERMS, read(afterALeap(delaying(), "ann"), 540, 540, 0, 0));
        breaks(TRUE_REFUSALS, notPaidOut(afterALeap(delaying(), "ann"), 540));
    }

    @Test
    void afterALeapSalesComeOfAgeInTheMiddleOfADay() {
        holds(tickEverywhere(read(afterHalfADaysLeap(35), 540, 540, 0, 0)));
        breaks(TERMS, tickEverywhere(read(afterHalfADaysLeap(35), 540, 0, 0, 540)));
        breaks(TERMS, paidOut(afterHalfADaysLeap(35), 1));
        holds(read(afterHalfADaysLeap(37), 540, 0, 0, 540));
        breaks(TERMS, read(afterHalfADaysLeap(37), 540, 540, 0, 0));
        breaks(TRUE_REFUSALS, notPaidOut(afterHalfADaysLeap(37), 540));
    }

    private static Story afterHalfADaysLeap(int ledgerHours) {
        long from = TimeUnit.SECONDS.toMicros(time(3).getEpochSecond());
        long to = from + TimeUnit.HOURS.toMicros(12);
        return tick(tick(delaying().pass(1, ledgerHours * 3600), "first", 0), "second", 1)
                .under(Rules.DEFAULTS.with(List.of(new HomeClock(_ -> true, 0, from, List.of()),
                        new HomeClock(_ -> true, to, Long.MAX_VALUE, List.of(new HomeClock.Leap(from, to))))));
    }

    /** A day later, which one account's home has taken for a leap and all others for a stop. */
    private static Story afterALeap(Story story, String account) {
        long from = TimeUnit.SECONDS.toMicros(time(3).getEpochSecond());
        long to = from + TimeUnit.DAYS.toMicros(1);
        long end = to + TimeUnit.MINUTES.toMicros(1);
        return afterMidnight(story)
                .under(Rules.DEFAULTS.with(List.of(new HomeClock(account::equals, 0, from, List.of()),
                        new HomeClock(account::equals, to, end, List.of(new HomeClock.Leap(from, to))),
                        new HomeClock(other -> !other.equals(account), 0, end, List.of()))));
    }

    @Test
    void duringAnUpgradeOnlyAPaymentFromBeforeItsPartitionsFirstNewRecordMayBeNoSale() {
        holds(paidOut(sold(delaying().under(UPGRADING)), 540));
        breaks(TERMS, paidOut(sold(delaying().under(UPGRADING)), 541));
        holds(notPaidOut(sold(delaying().under(UPGRADING)), 1));
        holds(read(sold(delaying().under(UPGRADING)), 640, 100, 0, 540));
        holds(read(sold(delaying().under(UPGRADING)), 640, 640, 0, 0));
        breaks(TERMS, tickEverywhere(read(sold(delaying().under(UPGRADING)), 640, 0, 0, 640)));
    }

    @Test
    void anyPayoutWithUpToMustTakeAllThatIsPayableUnlessADebitRunsBesideIt() {
        holds(paidUpTo(paidOut(reserving(), 100), Long.MAX_VALUE, 386));
        breaks(FRESH_READS, paidUpTo(paidOut(reserving(), 100), Long.MAX_VALUE, 385));
        Story raced = reserving();
        long sent = raced.next().start();
        holds(paidUpTo(paidOut(raced, 100), sent, 286));
    }

    @Test
    void aStatementMustShowTheDebt() {
        holds(statement(0L));
        breaks(LISTS, statement(1L));
        breaks(LISTS, statement(null));
        breaks(LISTS, statement(null).under(UPGRADING));
        breaks(LISTS, statement(null).under(Rules.DEFAULTS).setTerms(0, 1, 0, 0));
    }

    @Test
    void aTrialBalanceMustShowPendingFeesFromTheUpgradeOn() {
        for (Rules rules : List.of(Rules.DEFAULTS.asFinalized(), UPGRADING, Rules.DEFAULTS)) {
            holds(trial(upgraded(rules), 0L));
            breaks(TRIAL_BALANCE, trial(upgraded(rules), 1L));
            breaks(TRIAL_BALANCE, trial(upgraded(rules), null));
        }
        holds(trial(sold(delaying().under(UPGRADING)), null));
    }

    private static Story upgraded(Rules rules) {
        return sold(delaying().setTerms(1, 2, 0, 0).under(rules));
    }

    private static Story delaying() {
        return new Story().setTerms(0, 1, 0, 0);
    }

    private static Story reserving() {
        return new Story().setTerms(0, 0, 1000, 9);
    }

    private static Story afterMidnight(Story story) {
        return tickEverywhere(story.pass(1, DAY_SECONDS));
    }

    private static Story tickEverywhere(Story story) {
        return tick(tick(story, "t0", 0), "t1", 1);
    }

    /** A record that shows a partition's clock. */
    private static Story tick(Story story, String key, int partition) {
        return story.ask(new Transfer(key, "funding:USD", "ann", 1, "USD"), created("trf_" + key)).post(partition,
                "trf_" + key, "transfer", entries("funding:USD -1, ann 1"));
    }

    private static Story sold(Story story) {
        return story.ask(new Operation.Pay("k2", "ann", "shop", 100, 0, "USD", null), created("pay_2")).post(0, "pay_2",
                "payment", entries("ann -100, shop 100"));
    }

    private static Transfer payout(long amount) {
        return new Transfer("out", "shop", "funding:USD", amount, "USD");
    }

    private static Story paidOut(Story story, long amount) {
        return story.ask(payout(amount), created("trf_out")).post(0, "trf_out", "transfer", moved(amount));
    }

    private static Story notPaidOut(Story story, long amount) {
        return story.ask(payout(amount), refused(402, "insufficient_funds"));
    }

    private static Story paidUpTo(Story story, long sentBy, long amount) {
        return story
                .askSince(Math.min(sentBy, story.next().start()),
                        new Transfer("all", "shop", "funding:USD", 9999, "USD", Funds.UP_TO), created("trf_all"))
                .post(0, "trf_all", "transfer", moved(amount));
    }

    private static List<Views.Entry> moved(long amount) {
        return entries("shop " + -amount + ", funding:USD " + amount);
    }

    private static Story read(Story story, long available, long delayed, long reserved, long payable) {
        return story.ask(new Operation.ReadPayable("shop"),
                shown(200, new Views.Payable(available, delayed, reserved, payable)));
    }

    private static Story statement(@Nullable Long owed) {
        var story = new Story();
        return story.list(new Listing.Statement(story.next(), "shop", null, time(2), 0, 540,
                List.of(new Views.StatementRow("pay_1", 540, time(2))), owed));
    }

    private static Story trial(Story story, @Nullable Long pending) {
        return story.list(new Listing.TrialBalance(Window.ANY_TIME, Instant.MIN, time(9),
                List.of(new TrialRow("customer", "USD", 0, 700, 1000, 300),
                        new TrialRow("funding", "USD", 0, 1000, 0, -1000),
                        new TrialRow("merchant", "USD", 0, 0, 640, 640),
                        new TrialRow("fees", "USD", 0, 0, 60, 60, pending))));
    }
}
