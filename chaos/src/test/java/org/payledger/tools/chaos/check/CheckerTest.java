package org.payledger.tools.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.chaos.check.Promise.AFFORDABLE;
import static org.payledger.tools.chaos.check.Promise.ANSWERS;
import static org.payledger.tools.chaos.check.Promise.DURABLE;
import static org.payledger.tools.chaos.check.Promise.FACTS;
import static org.payledger.tools.chaos.check.Promise.FRESH_READS;
import static org.payledger.tools.chaos.check.Promise.HOLDS;
import static org.payledger.tools.chaos.check.Promise.LISTS;
import static org.payledger.tools.chaos.check.Promise.NO_OVERDRAFT;
import static org.payledger.tools.chaos.check.Promise.ONCE;
import static org.payledger.tools.chaos.check.Promise.ONE_RESULT;
import static org.payledger.tools.chaos.check.Promise.ORDER;
import static org.payledger.tools.chaos.check.Promise.SNAPSHOTS;
import static org.payledger.tools.chaos.check.Promise.TRUE_REFUSALS;
import static org.payledger.tools.chaos.check.Promise.ZERO_SUM;
import static org.payledger.tools.chaos.check.Story.PAY;
import static org.payledger.tools.chaos.check.Story.accepted;
import static org.payledger.tools.chaos.check.Story.created;
import static org.payledger.tools.chaos.check.Story.entries;
import static org.payledger.tools.chaos.check.Story.refused;
import static org.payledger.tools.chaos.check.Story.replayed;
import static org.payledger.tools.chaos.check.Story.shown;
import static org.payledger.tools.chaos.check.Story.time;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.ReadAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.history.Views.Balance;
import org.payledger.tools.chaos.history.Views.StatementRow;
import org.payledger.tools.chaos.history.Views.TrialRow;
import org.payledger.tools.chaos.history.Window;

/** Each test passes a right history, and then the same one doctored. */
class CheckerTest {
    private static final Reply NO_FUNDS = refused(402, "insufficient_funds");
    private static final Fact REFUND = Fact.ofRefund("succeeded", "re", 100);
    private static final Notify NOTICE = new Notify("evt", "pay_1", null, REFUND);
    private static final ReadAccount READ_SHOP = new ReadAccount("shop", null);
    private static final Operation LOOK_UP = new Operation.ReadPayment("pay_1");

    @Test
    void aReplayMustBeTheFirstAnswer() {
        holds(new Story().ask(PAY, replayed(created("pay_1"))));
        breaks(ONE_RESULT, new Story().ask(PAY, replayed(created("pay_2"))));
        breaks(ONE_RESULT, new Story().ask(PAY, created("pay_1")));
        breaks(ONE_RESULT, new Story().askSince(0, PAY, created("pay_1")));
    }

    @Test
    void anotherBodyMustBeRejected() {
        var other = new Pay("k1", "ann", "shop", 1, 0, "USD", null);
        holds(new Story().ask(other, refused(422, "idempotency_key_reused")));
        breaks(ONE_RESULT, new Story().ask(other, NO_FUNDS));
    }

    @Test
    void aRefusalMustStand() {
        holds(new Story().ask(payout("k2", 541), NO_FUNDS).ask(payout("k2", 541), replayed(NO_FUNDS)));
        breaks(ONE_RESULT, new Story().ask(payout("k2", 541), NO_FUNDS).ask(payout("k2", 541), created("trf_1")));
    }

    @Test
    void everyUnknownMustBeSettled() {
        breaks(ONE_RESULT, new Story().ask(payout("k2", 1), Reply.none("timed out")));
    }

    @Test
    void noRequestMayGetA500() {
        breaks(ANSWERS, new Story().ask(READ_SHOP, refused(500, "internal")));
    }

    @Test
    void anAcknowledgedWriteMustBeInTheFeedWithItsEntries() {
        holds(paidOut(new Story(), "k2", 40));
        breaks(DURABLE, new Story().ask(payout("k2", 40), created("trf_1")));
        breaks(DURABLE, new Story().ask(payout("k2", 40), created("trf_1")).post(1, "trf_1", "transfer",
                entries("shop -41, funding:USD 41")));
        breaks(DURABLE, new Story().ask(NOTICE, accepted(200)));
    }

    @Test
    void nothingElseMayBeInTheFeed() {
        breaks(ONCE, new Story().post(1, "pay_2", "payment", entries("ann -1, shop 1")));
        breaks(ONCE, paidOut(new Story(), "k2", 40).post(0, "trf_k2", "transfer", entries("shop -40, funding:USD 40")));
        breaks(ONCE, new Story().postFact(REFUND, "ann 100, shop -90, fees:USD -10"));
    }

    @Test
    void theCreationOfAnAccountMustMoveNoMoney() {
        holds(new Story().post(1, "txn_9", "account", List.of()));
        breaks(ONCE, new Story().post(1, "txn_9", "account", entries("ann -1, shop 1")));
    }

    @Test
    void aTransactionMustSumToZero() {
        holds(new Story().post(0, "txn_9", "shortfall", entries("owed:shop -5, shop 5")));
        breaks(ZERO_SUM, new Story().post(0, "txn_9", "shortfall", entries("owed:shop -5, shop 6")));
    }

    @Test
    void aPartitionMustKeepRealTimeOrder() {
        Story story = new Story().ask(payout("a", 1), created("trf_a")).ask(payout("b", 1), created("trf_b"));
        story.post(1, "trf_b", "transfer", entries("shop -1, funding:USD 1")).post(1, "trf_a", "transfer",
                entries("shop -1, funding:USD 1"));
        breaks(ORDER, story);
    }

    @Test
    void payoutsMustNotOverdrawOrPassADebt() {
        holds(paidOut(paidOut(new Story(), "k2", 500), "k3", 40));
        breaks(NO_OVERDRAFT, paidOut(paidOut(new Story(), "k2", 500), "k3", 41));
        breaks(NO_OVERDRAFT,
                paidOut(new Story().post(1, "txn_9", "shortfall", entries("owed:shop -5, shop 5")), "k2", 1));
    }

    @Test
    void racingPayoutsMustBeAffordableTogether() {
        holds(payoutsRacingAFailure(240));
        assertThat(payoutsRacingAFailure(241).check().broken()).containsExactly(AFFORDABLE);
    }

    /** The shop has 540. Each payout alone could have come first, and a loan keeps the balance above zero. */
    private static Story payoutsRacingAFailure(long second) {
        var story = new Story();
        long sent = story.next().start();
        return story.post(0, "txn_8", "shortfall", entries("owed:shop -600, shop 600"))
                .askSince(sent, payout("a", 300), created("trf_a"))
                .post(1, "trf_a", "transfer", entries("shop -300, funding:USD 300"))
                .askSince(sent, payout("b", second), created("trf_b"))
                .post(1, "trf_b", "transfer", entries("shop " + -second + ", funding:USD " + second))
                .askSince(sent, new Notify("evt", "pay_1", null, Fact.FAILED), accepted(200))
                .postFact(Fact.FAILED, "ann 600, shop -540, fees:USD -60");
    }

    @Test
    void aDebtMayBeRepaidOnAnotherPartitionThanItArose() {
        for (int first = 0; first < 2; first++) {
            for (int repaid : List.of(5, 4)) {
                Story story = new Story().post(first, "txn_8", "shortfall", entries("owed:shop -5, shop 5"))
                        .post(1 - first, "txn_9", "repayment", entries("shop " + -repaid + ", owed:shop " + repaid));
                if (repaid == 5) holds(paidOut(story, "k2", 1));
                else if (first == 0) breaks(NO_OVERDRAFT, paidOut(story, "k2", 1));
            }
        }
    }

    @Test
    void aReadMustHoldWhatWasAcknowledged() {
        holds(paidOut(new Story(), "k2", 40).ask(READ_SHOP, balance(500)));
        breaks(FRESH_READS, paidOut(new Story(), "k2", 40).ask(READ_SHOP, balance(540)));
        breaks(FRESH_READS, paidOut(new Story().ask(READ_SHOP, balance(500)), "k2", 40));
        breaks(FRESH_READS, new Story().ask(READ_SHOP, refused(404, "account_not_found")));
    }

    @Test
    void aConcurrentReadMayHoldAWriteOrNotButNoPartOfIt() {
        holds(readDuringPayout(540));
        holds(readDuringPayout(500));
        breaks(FRESH_READS, readDuringPayout(520));
    }

    @Test
    void aRefusalMustHaveBeenTrue() {
        holds(new Story().ask(payout("k2", 541), NO_FUNDS));
        breaks(TRUE_REFUSALS, new Story().ask(payout("k2", 540), NO_FUNDS));
        breaks(TRUE_REFUSALS, paidOut(new Story().ask(payout("k2", 540), NO_FUNDS), "k3", 1));
        breaks(TRUE_REFUSALS, new Story().ask(payout("k2", 1), refused(404, "account_not_found")));
        breaks(TRUE_REFUSALS, new Story().ask(payout("k2", 1), refused(422, "idempotency_key_expired")));
    }

    @Test
    void aFactMustMoveItsMoneyOnce() {
        holds(refunded(new Story()).ask(NOTICE, accepted(200)));
        breaks(FACTS, new Story().ask(NOTICE, accepted(200)).postFact(REFUND, "ann 100, shop -100"));
        breaks(FACTS, refunded(refunded(new Story())));
    }

    @Test
    void aRefundWithoutAnIdAndItsNoticeCountOnceInEitherOrder() {
        String money = "ann 100, shop -90, fees:USD -10";
        holds(paidOut(unnamedRefund(new Story(), money), "k3", 1).ask(NOTICE, accepted(200)).postFact(REFUND, "ann 0")
                .ask(LOOK_UP, payment(true, true)));
        breaks(FACTS, unnamedRefund(new Story(), money).ask(NOTICE, accepted(200)).postFact(REFUND, money));
        holds(unnamedRefund(refunded(new Story()), "ann 0").ask(LOOK_UP, payment(true, true)));
        breaks(FACTS, unnamedRefund(refunded(new Story()), money));
    }

    @Test
    void aRefundIsPresumedExactlyIfItStandsInForARequestWithNoId() {
        breaks(FACTS, unnamedRefund(refunded(new Story()), "ann 0").ask(LOOK_UP, payment(true, false)));
        breaks(FACTS, refunded(new Story()).ask(LOOK_UP, payment(true, true)));
    }

    @Test
    void aRefundWithNoIdIsRefusedOnlyAfterANoticeThatItMayBe() {
        var refusal = refused(422, "refund_exists");
        holds(refunded(new Story()).ask(new Operation.Refund("k2", "pay_1", null, 100), refusal));
        breaks(TRUE_REFUSALS, refunded(new Story()).ask(new Operation.Refund("k2", "pay_1", null, 99), refusal));
        breaks(TRUE_REFUSALS, refunded(new Story().ask(new Operation.Refund("k2", "pay_1", null, 100), refusal)));
        breaks(TRUE_REFUSALS, unnamedRefund(refunded(new Story()), "ann 0")
                .ask(new Operation.Refund("k3", "pay_1", null, 100), refusal));
    }

    @Test
    void aCallersRefundIsNoEvidenceOfSuccess() {
        String money = "ann 100, shop -90, fees:USD -10";
        var failed = new Notify("evt", "pay_1", null, Fact.FAILED);
        holds(unnamedRefund(new Story(), money).ask(failed, accepted(200)).postFact(Fact.FAILED,
                "ann 500, shop -450, fees:USD -50"));
        breaks(FACTS, unnamedRefund(new Story(), money).ask(failed, accepted(200)).postFact(Fact.FAILED, "ann 0"));
    }

    @Test
    void aRefundMustNotOverdrawEvenIfItsNoticeIsOnItsWay() {
        for (boolean noticed : List.of(false, true)) {
            Story story = paidOut(new Story(), "k2", 540);
            long sent = story.next().start();
            story.post(0, "txn_8", "shortfall", entries("owed:shop -90, shop 90"))
                    .ask(new Operation.Refund("k3", "pay_1", "re", 100), shown(201, new Views.Created("re", "ref_1")))
                    .post(0, "ref_1", "refund", entries("ann 100, shop -90, fees:USD -10"));
            if (noticed) {
                Fact fact = Fact.ofRefund("succeeded", "re", 100);
                story.askSince(sent, new Notify("evt", "pay_1", null, fact), accepted(200)).postFact(fact, "ann 0");
            }
            assertThat(story.check().broken()).contains(AFFORDABLE, NO_OVERDRAFT);
        }
    }

    private static Story unnamedRefund(Story story, String money) {
        return story.ask(new Operation.Refund("k2", "pay_1", null, 100), shown(201, new Views.Created("made", "ref_1")))
                .post(0, "ref_1", "refund", entries(money));
    }

    @Test
    void aDebtMustNotBeOverpaid() {
        breaks(NO_OVERDRAFT, new Story().post(0, "txn_8", "shortfall", entries("owed:shop -5, shop 5")).post(1, "txn_9",
                "repayment", entries("shop -6, owed:shop 6")));
    }

    @Test
    void aLookUpMustShowAcknowledgedFactsAndNeverGoBack() {
        holds(refunded(new Story().ask(LOOK_UP, payment(false))).ask(LOOK_UP, payment(true)));
        breaks(FRESH_READS, refunded(new Story()).ask(LOOK_UP, payment(false)));
        breaks(FACTS, refunded(new Story().ask(NOTICE, Reply.none("timed out")).ask(LOOK_UP, payment(true)).ask(LOOK_UP,
                payment(false))));
    }

    @Test
    void aHoldMustReserveItsFundsAndEndOnce() {
        var end = new Operation.VoidHold("k3", "hold_1");
        var capture = new Operation.Capture("k4", "hold_1", 300, 0);
        holds(held(400).ask(end, created("hold_1")).postHoldEnd("hold_1").ask(capture, refused(422, "hold_ended")));
        breaks(NO_OVERDRAFT, held(401));
        Story late = held(400);
        for (int second = 0; second < 90; second++)
            paidOut(late, "p" + second, 1);
        breaks(HOLDS, late);
        breaks(TRUE_REFUSALS, held(400).ask(capture, refused(422, "hold_ended")));
        breaks(HOLDS, held(400).postHoldEnd("hold_1"));
        breaks(HOLDS, captured(held(400).ask(end, created("hold_1")).postHoldEnd("hold_1")));
    }

    @Test
    void onlyRealTimeAgesAHold() {
        holds(captured(held(400).pass(0, 1_000_000)));
        breaks(HOLDS, captured(held(400).pass(100, 90)));
        Story racing = held(400).pass(60, 0);
        racing.askSince(59_500_000_000L, new Operation.Capture("k4", "hold_1", 300, 0), created("pay_2"));
        breaks(HOLDS, racing.postAt(time(60).plusMillis(100), "pay_2", "payment", entries("ann -300, shop 300")));
        Story aged = held(400).pass(0, 1_000_000);
        for (int second = 0; second < 90; second++)
            aged.ask(payout("p" + second, 1), created("trf_" + second)).post(0, "trf_" + second, "transfer",
                    entries("shop -1, funding:USD 1"));
        breaks(HOLDS, captured(aged));
        holds(expired(held(400).pass(100, 90)));
        breaks(HOLDS, expired(held(400).pass(0, 1_000_000)));
    }

    @Test
    void aReadMayShowAnExpiryBeforeItsRecordButNotBeforeItsTime() {
        var readAnn = new ReadAccount("ann", null);
        var readHold = new Operation.ReadHold("hold_1");
        Reply freed = shown(200, new Views.Account("ann", 400, 400));
        Reply lapsed = shown(200, new Views.Hold("hold_1", "expired", time(60), null));
        holds(expired(paidOutAtHome(held(300).pass(60, 60).ask(readAnn, freed).ask(readHold, lapsed))));
        breaks(FRESH_READS, expired(paidOutAtHome(held(300).pass(50, 50).ask(readAnn, freed).pass(10, 10))));
        breaks(FRESH_READS, expired(paidOutAtHome(held(300).pass(50, 50).ask(readHold, lapsed).pass(10, 10))));
        breaks(FRESH_READS, captured(held(300).pass(60, 0).ask(readAnn, freed)));
        breaks(FRESH_READS,
                held(300).pass(60, 60).postHoldEnd("hold_1").ask(readAnn,
                        shown(200, new Views.Account("ann", 400, 700))));
    }

    private static Story paidOutAtHome(Story story) {
        return story.ask(payout("k6", 1), created("trf_k6")).post(0, "trf_k6", "transfer",
                entries("shop -1, funding:USD 1"));
    }

    @Test
    void aTransferMayBeReversedOnce() {
        holds(reversed(paidOut(new Story(), "k2", 40), "k3"));
        breaks(HOLDS, reversed(reversed(paidOut(new Story(), "k2", 40), "k3"), "k4"));
    }

    @Test
    void aSnapshotMustHoldThePastAndNotTheFuture() {
        holds(snapshot(new Story(), 2));
        breaks(SNAPSHOTS, snapshot(new Story(), 1));
        breaks(SNAPSHOTS, paidOut(snapshot(new Story(), 3), "k2", 1));
    }

    @Test
    void aListingMustShowEveryBalanceAsItWas() {
        List<Balance> atOpening = List.of(new Balance("ann", "USD", 1000), new Balance("funding:USD", "USD", -1000));
        holds(new Story().list(new Listing.Balances(time(1), atOpening)));
        breaks(SNAPSHOTS, new Story().list(new Listing.Balances(time(2), atOpening)));
        breaks(SNAPSHOTS, new Story().list(new Listing.Balances(time(1), List.of())));
    }

    @Test
    void listsMustNeitherSkipNorRepeat() {
        var row = new StatementRow("pay_1", 540, time(2));
        holds(statement(List.of(row)));
        breaks(LISTS, statement(List.of()));
        breaks(LISTS, statement(List.of(row, row)));
        var story = new Story();
        breaks(LISTS, story.list(new Listing.Payments(story.next(), "shop", Instant.MIN, Instant.MAX, List.of())));
        breaks(LISTS,
                new Story().list(new Listing.FollowedFeed(0, List.of(story.feed.getFirst().getLast().hashCode()))));
    }

    @Test
    void aSearchMustFindEachAcknowledgedPaymentOnceAndNoOther() {
        holds(search("pay_2"));
        breaks(Promise.SEARCHES, search());
        breaks(Promise.SEARCHES, search("pay_2", "pay_2"));
        breaks(Promise.SEARCHES, search("pay_1", "pay_2"));
        breaks(Promise.SEARCHES, new Story().list(new Listing.ByCharge("ch", List.of("pay_1"), List.of())));
    }

    private static Story search(String... found) {
        Story story = new Story().ask(new Pay("k2", "ann", "shop", 1, 0, "USD", "invoice-1"), created("pay_2"))
                .post(0, "pay_2", "payment", entries("ann -1, shop 1"));
        return story.list(new Listing.ByReference(story.next(), "invoice-1", List.of(found)));
    }

    @Test
    void aTrialBalanceMustHaveTheGrossSumsOfAllThatWasAcknowledged() {
        var customers = new TrialRow("customer", "USD", 0, 0, 1000, 1000);
        var funding = new TrialRow("funding", "USD", 0, 1000, 0, -1000);
        holds(trialAtOpening(false, customers, funding));
        breaks(Promise.TRIAL_BALANCE, trialAtOpening(true, customers, funding));
        breaks(Promise.TRIAL_BALANCE, trialAtOpening(false, customers));
        breaks(Promise.TRIAL_BALANCE,
                trialAtOpening(false, new TrialRow("customer", "USD", 0, 1, 1001, 1000), funding));
    }

    private static Story trialAtOpening(boolean ofThePresent, TrialRow... rows) {
        var story = new Story();
        return story.list(new Listing.TrialBalance(ofThePresent ? story.next() : Window.ANY_TIME, Instant.MIN, time(1),
                List.of(rows)));
    }

    private static Transfer payout(String key, long amount) {
        return new Transfer(key, "shop", "funding:USD", amount, "USD");
    }

    private static Story paidOut(Story story, String key, long amount) {
        return story.ask(payout(key, amount), created("trf_" + key)).post(1, "trf_" + key, "transfer",
                entries("shop " + -amount + ", funding:USD " + amount));
    }

    private static Story reversed(Story story, String key) {
        return story.ask(new Operation.Reverse(key, "trf_k2"), created("txn_" + key)).post(1, "txn_" + key, "reversal",
                entries("shop 40, funding:USD -40"));
    }

    private static Story readDuringPayout(long balance) {
        var story = new Story();
        long sent = story.next().start();
        return paidOut(story, "k2", 40).askSince(sent, READ_SHOP, balance(balance));
    }

    private static Story refunded(Story story) {
        return story.ask(NOTICE, accepted(200)).postFact(REFUND, "ann 100, shop -90, fees:USD -10");
    }

    private static Story held(long amount) {
        return new Story()
                .ask(new Operation.PlaceHold("k2", "ann", "shop", amount, "USD", 60),
                        shown(201, new Views.Hold("hold_1", "open", time(60), null)))
                .post(0, "hold_1", "hold", List.of());
    }

    private static Story captured(Story story) {
        return story.ask(new Operation.Capture("k4", "hold_1", 300, 0), created("pay_2")).post(0, "pay_2", "payment",
                entries("ann -300, shop 300"));
    }

    /** The later transfer shows by when the hold had ended. */
    private static Story expired(Story story) {
        return story.postHoldEnd("hold_1").ask(payout("k5", 1), created("trf_k5")).post(0, "trf_k5", "transfer",
                entries("shop -1, funding:USD 1"));
    }

    private static Story snapshot(Story story, int asOf) {
        return story.ask(new Operation.TakeSnapshot(), shown(201, new Views.Snapshot(time(asOf), Map.of("USD", 0L))));
    }

    private static Story statement(List<StatementRow> rows) {
        var story = new Story();
        return story.list(new Listing.Statement(story.next(), "shop", null, time(2), 0, 540, rows, 0L));
    }

    private static Reply balance(long balance) {
        return shown(200, new Views.Account("shop", balance, balance));
    }

    private static Reply payment(boolean refunded) {
        return payment(refunded, false);
    }

    private static Reply payment(boolean refunded, boolean presumed) {
        return shown(200,
                new Views.Payment("pay_1", refunded ? "succeeded" : "pending", "ann", "shop", 600, 60, "USD",
                        refunded ? 100 : 0, 0,
                        refunded ? List.of(new Views.Part("re", 100, "succeeded", presumed, null)) : List.of(),
                        List.of(),
                        entries(refunded ? "ann -500, shop 450, fees:USD 50" : "ann -600, shop 540, fees:USD 60"), null,
                        null, false, false));
    }

    static void holds(Story story) {
        Findings findings = story.check();
        assertThat(findings.broken()).as(findings.toString()).isEmpty();
    }

    static void breaks(Promise promise, Story story) {
        Findings findings = story.check();
        assertThat(findings.broken()).as(findings.toString()).contains(promise);
    }
}
