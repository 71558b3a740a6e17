package org.payledger.tools.chaos.check;

import static org.payledger.tools.chaos.check.CheckerTest.breaks;
import static org.payledger.tools.chaos.check.CheckerTest.holds;
import static org.payledger.tools.chaos.check.Promise.EXCEPTIONS;
import static org.payledger.tools.chaos.check.Promise.FACTS;
import static org.payledger.tools.chaos.check.Promise.ONE_RESULT;
import static org.payledger.tools.chaos.check.Story.accepted;
import static org.payledger.tools.chaos.check.Story.refused;
import static org.payledger.tools.chaos.check.Story.shown;

import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Listing;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.CloseException;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.history.Views.ListedException;

/** Each check of exceptions, and of what takes a day or more, is given a right history and a wrong one. */
final class ExceptionCheckTest {
    private static final int DAY = 86_400;
    private static final Fact TOO_MUCH = Fact.ofRefund("succeeded", "re", 601);
    private static final ListedException EXCESS = open("excess", "pay_1", "exceed the payment by 1");
    private static final ListedException UNMATCHED = open("unmatched", "stray", "payment.failed");
    private static final Notify STRAY = new Notify("evt", null, "stray", Fact.FAILED);

    @Test
    void exceptionsMustFollowFromTheFacts() {
        holds(listing(new Story()));
        breaks(EXCEPTIONS, listing(new Story(), EXCESS));
        holds(listing(overRefunded(), EXCESS));
        breaks(EXCEPTIONS, listing(overRefunded()));
        breaks(EXCEPTIONS, listing(overRefunded(), EXCESS, EXCESS));
        breaks(EXCEPTIONS, listing(overRefunded(), open("excess", "pay_1", "exceed the payment by 2")));
    }

    @Test
    void nothingCallsForAHealingGap() {
        holds(listing(new Story()));
        breaks(EXCEPTIONS, listing(new Story(), open("healing_gap", "list stripe-connect",
                "forced quorum 1 of shard 0 may have lost connected accounts")));
    }

    @Test
    void theFirstNoteStandsAndHidesNoLargerExcess() {
        Fact dispute = Fact.ofDispute("lost", "dp", 600);
        Supplier<Story> closed = () -> overRefunded().ask(new CloseException(EXCESS.id(), "mine"),
                shown(200, closed(EXCESS, "mine")));
        holds(listing(closed.get(), closed(EXCESS, "mine")));
        breaks(EXCEPTIONS, listing(closed.get(), EXCESS));
        breaks(EXCEPTIONS, listing(overRefunded(), closed(EXCESS, "nobody's")));
        breaks(EXCEPTIONS, listing(closed.get().ask(new CloseException(EXCESS.id(), "yours"),
                shown(200, closed(EXCESS, "yours"))), closed(EXCESS, "yours")));
        breaks(EXCEPTIONS, listing(closed.get().ask(new Notify("evt2", "pay_1", null, dispute), accepted(200))
                .postFact(dispute, "ann 0"), closed(EXCESS, "mine")));
    }

    @Test
    void aFactWithNoPaymentIsListedAfterADayAndNoSooner() {
        Supplier<Story> parked = () -> confirmed().ask(STRAY, accepted(202));
        holds(listing(parked.get()));
        breaks(EXCEPTIONS, listing(parked.get(), UNMATCHED));
        holds(listing(parked.get().pass(2 * DAY, 2 * DAY), UNMATCHED));
        breaks(EXCEPTIONS, listing(parked.get().pass(2 * DAY, 2 * DAY)));
        breaks(EXCEPTIONS, listing(new Story().ask(new Notify("evt", "nothing", null, Fact.FAILED),
                refused(404, "payment_not_found"))));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void moneyForACardsHoldIsUnmatchedOnceThatHasEndedAndNoSooner(boolean cameFirst) {
        var collected = new Notify("evt2", "hold_1", null, Fact.SUCCEEDED);
        ListedException unmatched = open("unmatched", "hold_1", "the processor reports payment.succeeded");
        Supplier<Story> held = () -> confirmed()
                .ask(new Operation.PlaceHold("k2", "", "shop", 300, "USD", 60, "acme"),
                        shown(201, new Views.Hold("hold_1", "open", Story.time(60), null)))
                .post(0, "hold_1", "hold", List.of());
        Supplier<Story> voided = () -> {
            Story story = cameFirst ? held.get().ask(collected, accepted(202)) : held.get();
            story.ask(new Operation.VoidHold("k3", "hold_1"), Story.created("txn_5")).postHoldEnd("hold_1");
            return cameFirst ? story : story.ask(collected, refused(404, "payment_not_found"));
        };
        holds(listing(voided.get(), unmatched));
        breaks(EXCEPTIONS, listing(voided.get()));
        breaks(EXCEPTIONS, listing(voided.get(), open("unknown_payment", "hold_1", "payment.succeeded")));
        breaks(EXCEPTIONS, listing(held.get().ask(collected, accepted(202)), unmatched));

        var failed = new Notify("evt3", "hold_1", null, Fact.FAILED);
        holds(held.get().ask(failed, accepted(202)));
        holds(voided.get().ask(failed, accepted(200)));
        breaks(Promise.ANSWERS, held.get().ask(failed, accepted(200)));
        breaks(Promise.ANSWERS, voided.get().ask(failed, accepted(202)));
        breaks(Promise.ANSWERS, held.get().ask(collected, refused(404, "payment_not_found")));
    }

    @Test
    void onlyASilentPaymentIsOverdue() {
        ListedException overdue = open("pending_too_long", "pay_1", "no notification");
        holds(listing(new Story().pass(2 * DAY, 2 * DAY), overdue));
        breaks(EXCEPTIONS, listing(new Story().pass(2 * DAY, 2 * DAY)));
        breaks(EXCEPTIONS, listing(confirmed().pass(2 * DAY, 2 * DAY), overdue));
    }

    @Test
    void aKeyPaysAgainOnlyAfterItsRetention() {
        holds(paidAgain(31, 0));
        breaks(ONE_RESULT, paidAgain(29, 0));
        breaks(ONE_RESULT, new Story().pass(33 * DAY, 0).ask(Story.PAY, Story.replayed(Story.created("pay_1"))));
    }

    @ParameterizedTest
    @ValueSource(ints = {DAY, 32 * DAY})
    void noSuccessReachesAKeysSecondPaymentWhateverItsDate(int dated) {
        breaks(FACTS, confirmedAgain(paidAgain(31, 31), dated));
        Supplier<Story> refused = () -> paidAgain(31, 31).ask(success(dated), refused(404, "payment_not_found"));
        ListedException overdue = open("pending_too_long", "pay_1", "no notification");
        holds(listing(refused.get(), open("unmatched", "k1", "payment.succeeded"), overdue));
        breaks(EXCEPTIONS, listing(refused.get(), overdue));
    }

    @Test
    void noFactIsTakenUnderAKeyThatHasExpired() {
        breaks(FACTS, confirmed().pass(33 * DAY, 0).ask(success(DAY), accepted(200)));
    }

    @Test
    void aRefundThatIsLabelledForAnotherPaymentMustBeListedAndMoveNothing() {
        Fact refund = Fact.ofRefund("succeeded", "re", 100);
        var charge = new Operation.Channel.Stripe("ch", 0, 600, 600, 0, "USD");
        Supplier<Story> sent = () -> confirmed().ask(
                new Notify("evt2", "pay_1", null, refund, new Operation.Channel.Astray(charge, "pay_2")),
                accepted(200));
        ListedException mislabelled = open("contradiction", "ch", "the label of refund.succeeded re for 100 USD");
        holds(listing(sent.get(), mislabelled));
        breaks(EXCEPTIONS, listing(sent.get()));
        breaks(EXCEPTIONS,
                listing(sent.get(), mislabelled, open("unmatched", "ch", "refund.succeeded re for 100 USD")));
        breaks(Promise.ONCE, listing(sent.get().postFact(refund, "ann 100, shop -90, fees:USD -10"), mislabelled));
    }

    @Test
    void aRefundMayHaveWaitedOnlyIfItsChargeWasNotYetKnownToBeCaptured() {
        Fact refund = Fact.ofRefund("succeeded", "re", 100);
        var charge = new Operation.Channel.Stripe("ch", 1, 600, 600, 0, "USD");
        var captured = new Notify("evt1", "pay_1", null, Fact.SUCCEEDED, charge);
        var refunded = new Notify("evt2", "pay_1", null, refund, charge);
        ListedException waited = closed(open("unmatched", "ch", "refund.succeeded re for 100 USD"), "seen");
        BiFunction<Notify, Notify, Story> story = (first, second) -> listing(
                new Story().ask(first, accepted(200)).ask(second, accepted(200)).postFact(Fact.SUCCEEDED, "ann 0")
                        .postFact(refund, "ann 100, shop -90, fees:USD -10")
                        .ask(new CloseException(waited.id(), "seen"), shown(200, waited)),
                waited);
        holds(story.apply(refunded, captured));
        breaks(EXCEPTIONS, story.apply(captured, refunded));
    }

    @Test
    void aRefundStaysListedOnlyIfNothingTellsItsChargesOutcome() {
        Fact refund = Fact.ofRefund("succeeded", "re", 100);
        var refunded = new Notify("evt1", "pay_1", null, refund,
                new Operation.Channel.Stripe("ch", 1, 600, 0, 0, "USD"));
        var captured = new Notify("evt2", "pay_1", null, Fact.SUCCEEDED,
                new Operation.Channel.Stripe("ch", 1, 600, 600, 0, "USD"));
        ListedException waits = open("unmatched", "ch", "refund.succeeded re for 100 USD");
        Supplier<Story> sent = () -> new Story().ask(refunded, shown(200, Map.of("status", "exception")));
        Supplier<Story> applied = () -> sent.get().ask(captured, accepted(200)).postFact(Fact.SUCCEEDED, "ann 0")
                .postFact(refund, "ann 100, shop -90, fees:USD -10");
        holds(listing(sent.get(), waits));
        breaks(EXCEPTIONS, listing(sent.get()));
        breaks(EXCEPTIONS, listing(sent.get(), waits, open("unmatched", "ch", "refund.succeeded other for 100 USD")));
        breaks(EXCEPTIONS, listing(new Story().ask(refunded, shown(200, Map.of("status", "applied"))), waits));
        holds(listing(applied.get()));
        breaks(EXCEPTIONS, listing(applied.get(), waits));
    }

    private static Notify success(int dated) {
        return new Notify("evt", null, "k1", Fact.SUCCEEDED, new Operation.Channel.Dated(Story.time(dated)));
    }

    private static Story confirmedAgain(Story story, int dated) {
        return listing(story.ask(success(dated), accepted(200)).postFact("pay_2", Fact.SUCCEEDED, "ann 0"),
                open("pending_too_long", "pay_1", "no notification"));
    }

    private static Story paidAgain(int realDays, int ledgerDays) {
        return new Story().ask(new Transfer("top", "funding:USD", "ann", 600, "USD"), Story.created("trf_1"))
                .post(0, "trf_1", "transfer", Story.entries("funding:USD -600, ann 600"))
                .pass(realDays * DAY, ledgerDays * DAY).ask(Story.PAY, Story.created("pay_2"))
                .post(0, "pay_2", "payment", Story.entries("ann -600, shop 540, fees:USD 60"));
    }

    @Test
    void whatWasNotCapturedGoesBack() {
        var captured = new Notify("evt", "pay_1", null, Fact.SUCCEEDED,
                new Operation.Channel.Stripe("ch", 1, 600, 500, 0, "USD"));
        holds(new Story().ask(captured, accepted(200)).postFact(Fact.SUCCEEDED, "ann 100, shop -90, fees:USD -10"));
        breaks(FACTS, new Story().ask(captured, accepted(200)).postFact(Fact.SUCCEEDED, "ann 0"));
    }

    private static Story confirmed() {
        return new Story().ask(new Notify("evt", "pay_1", null, Fact.SUCCEEDED), accepted(200))
                .postFact(Fact.SUCCEEDED, "ann 0");
    }

    private static Story overRefunded() {
        return new Story().ask(new Notify("evt", "pay_1", null, TOO_MUCH), accepted(200)).postFact(TOO_MUCH,
                "ann 600, shop -540, fees:USD -60");
    }

    private static Story listing(Story story, ListedException... rows) {
        return story.list(new Listing.Exceptions(story.next(), List.of(rows)));
    }

    private static ListedException open(String kind, String subject, String detail) {
        return new ListedException("exc " + detail, kind, subject, detail, Story.time(2 * DAY), null, false);
    }

    private static ListedException closed(ListedException open, String note) {
        return new ListedException(open.id(), open.kind(), open.subject(), open.detail(), open.created(), note, false);
    }
}
