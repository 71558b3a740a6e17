package org.payledger.tools.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.chaos.check.CheckerTest.breaks;
import static org.payledger.tools.chaos.check.CheckerTest.holds;
import static org.payledger.tools.chaos.check.Promise.TRUE_REFUSALS;
import static org.payledger.tools.chaos.check.Story.accepted;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.payledger.tools.chaos.check.Payments.Known;
import org.payledger.tools.chaos.history.Fact;
import org.payledger.tools.chaos.history.Operation.Channel.OwnCharge;
import org.payledger.tools.chaos.history.Operation.Channel.Stripe;
import org.payledger.tools.chaos.history.Operation.Notify;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.Refund;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Window;

/** The model's verdict on refunds that are refused as too large, for a payment of 600 that has a charge. */
final class RefundableTest {
    private static final Reply EXCEEDS = Story.refused(422, "refund_exceeds_payment");
    private static final Fact REFUNDED = Fact.ofRefund("succeeded", "re", 100);
    private static final String RETURNS_100 = "ann 100, shop -90, fees:USD -10";
    private static final String TAKES_100 = "ann -100, shop 90, fees:USD 10";

    @Test
    void onlyARefundBeyondWhatWasCapturedMayBeRefused() {
        holds(capturedInPart().ask(refund(501), EXCEEDS));
        breaks(TRUE_REFUSALS, capturedInPart().ask(refund(500), EXCEEDS));
    }

    @Test
    void aRefusalMayRestOnAStateThatEndedWhileItWasOpen() {
        Story story = capturedInPart();
        long sent = story.next().start();
        holds(captureTheRest(story).askSince(sent, refund(550), EXCEEDS));
        breaks(TRUE_REFUSALS, captureTheRest(capturedInPart()).ask(refund(550), EXCEEDS));
    }

    @Test
    void aRefusalMayNotRestOnALaterNotice() {
        holds(giveBack(capturedInPart()).ask(refund(450), EXCEEDS));
        breaks(TRUE_REFUSALS, giveBack(capturedInPart().ask(refund(450), EXCEEDS)));
    }

    /** There were 500, 600 and 500 left in turn, and never 400. */
    @Test
    void aRefusalMayNotMixTwoInstants() {
        Story story = capturedInPart();
        long sent = story.next().start();
        breaks(TRUE_REFUSALS, giveBack(captureTheRest(story)).askSince(sent, refund(450), EXCEEDS));
    }

    @Test
    void anyRefundOfAFailedChargeMayBeRefused() {
        holds(new Story().ask(event(Fact.FAILED, 0), accepted(200))
                .postFact(Fact.FAILED, "ann 600, shop -540, fees:USD -60").ask(refund(1), EXCEEDS));
    }

    /** With either dispute alone, the payment follows the other charge, which has room. */
    @Test
    void aRefusalMayRestOnOpenEventsOfTwoCharges() {
        assertThat(fallsShortBesideDisputesOf("a", "b")).isTrue();
        assertThat(fallsShortBesideDisputesOf("a")).isFalse();
    }

    private static boolean fallsShortBesideDisputesOf(String... disputed) {
        Terms terms = Terms.of(new Pay("k", "ann", "shop", 600, 0, "USD", null, null, List.of()));
        var charges = new Charges(terms);
        for (String id : List.of("a", "b")) {
            var charge = new OwnCharge(id, 600, 0);
            charges.add(new Notify(id, "pay_1", null, Fact.SUCCEEDED, charge), charge, new Window(1, 2));
            if (!List.of(disputed).contains(id)) continue;
            charges.add(new Notify("dp" + id, "pay_1", null, new Fact("dispute.opened", null, "dp" + id, 400, null),
                    charge), charge, new Window(10, 20));
        }
        return new Refundable(new Known("pay_1", terms, new Window(0, 0), Map.of()), charges, refund(250))
                .couldFallShort(new Window(11, 19));
    }

    private static Story capturedInPart() {
        return new Story().ask(event(Fact.SUCCEEDED, 500), accepted(200)).postFact(Fact.SUCCEEDED, RETURNS_100);
    }

    private static Story captureTheRest(Story story) {
        return story.ask(event(Fact.SUCCEEDED, 600), accepted(200)).postFact(Fact.SUCCEEDED, TAKES_100);
    }

    private static Story giveBack(Story story) {
        return story.ask(event(REFUNDED, 0), accepted(200)).postFact(REFUNDED, RETURNS_100);
    }

    private static Notify event(Fact fact, long captured) {
        return new Notify(fact.type() + captured, "pay_1", null, fact, new Stripe("ch", 1, 600, captured, 0, "USD"));
    }

    private static Refund refund(long amount) {
        return new Refund("k2", "pay_1", null, amount);
    }
}
