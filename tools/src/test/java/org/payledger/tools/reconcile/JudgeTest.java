package org.payledger.tools.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.reconcile.Clues.AFTER;
import static org.payledger.tools.reconcile.Clues.BEFORE;
import static org.payledger.tools.reconcile.Clues.BOTH;
import static org.payledger.tools.reconcile.Clues.NEW;
import static org.payledger.tools.reconcile.Clues.OLD;
import static org.payledger.tools.reconcile.Clues.back;
import static org.payledger.tools.reconcile.Clues.begun;
import static org.payledger.tools.reconcile.Clues.charge;
import static org.payledger.tools.reconcile.Clues.chargeOf;
import static org.payledger.tools.reconcile.Clues.charged;
import static org.payledger.tools.reconcile.Clues.collected;
import static org.payledger.tools.reconcile.Clues.converted;
import static org.payledger.tools.reconcile.Clues.dated;
import static org.payledger.tools.reconcile.Clues.judge;
import static org.payledger.tools.reconcile.Clues.learned;
import static org.payledger.tools.reconcile.Clues.newsOf;
import static org.payledger.tools.reconcile.Clues.out;
import static org.payledger.tools.reconcile.Clues.refund;
import static org.payledger.tools.reconcile.Clues.refundCameBack;
import static org.payledger.tools.reconcile.Clues.refunded;
import static org.payledger.tools.reconcile.Clues.row;
import static org.payledger.tools.reconcile.Clues.rowOf;

import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.payledger.client.model.Net;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.News;
import org.payledger.tools.reconcile.Clue.Place;
import org.payledger.tools.reconcile.Clue.Row;

/** The verdicts on a payment's charges and entries, made of {@link Clues}. */
class JudgeTest {
    @Test
    void entriesThatTheFactsDoNotImplyAreFound() {
        assertThat(judge(NEW, learned(News.REFUND_SUCCEEDED, "re", 300, 301, 150), charge(1000), refund(-300)))
                .isEqualTo("total differs");
        assertThat(judge(NEW, learned(News.PAYMENT_SUCCEEDED, "", 0, 1, 150), charge(1000))).isEqualTo("total differs");
        assertThat(judge(NEW, learned(News.PAYMENT_FAILED, "", 0, 1000, 150))).isEmpty();
        assertThat(judge(NEW, learned(News.PAYMENT_FAILED, "", 0, 999, 150))).isEqualTo("total differs");
    }

    @Test
    void aConnectedAccountsChargeCountsOnlyOnceItIsTrusted() {
        Function<Boolean, Clue> theirs = trusted -> new Learned("p", "acct", trusted, News.PAYMENT_SUCCEEDED, "", "", 0,
                0,
                "ch_theirs", 0, 1000, 0, List.of(), 130);
        assertThat(judge(NEW, charged(0, 120), theirs.apply(false), charge(1000))).isEmpty();
        assertThat(judge(NEW, theirs.apply(false), charge(1000))).isEqualTo("charge missing in ledger");
        assertThat(judge(NEW, theirs.apply(false), theirs.apply(true), charge(1000))).isEmpty();
    }

    @Test
    void aDebitThatIsBookedForAPaymentThatHasFailedIsFound() {
        Clue bounced = new Learned("p", "", true, News.PAYMENT_FAILED, "", "", 0, 0, "py_1", 0, 0, 0,
                List.of(new Net("c", 1000)),
                120);
        Clue again = new Learned("p", "", true, News.PAYMENT_PROCESSING, "", "", 0, 0, "py_2", 0, 0, 0, List.of(), 130);
        assertThat(judge(NEW, bounced, again, charge(1000))).isEqualTo("total differs");
    }

    @Test
    void aDebitForLessThanItsPaymentIsBookedForItsOwnAmount() {
        Function<Long, Clue> begun = time -> new Learned("p", "", true, News.PAYMENT_PROCESSING, "", "", 0, 0, "py_1",
                800,
                0, 0, List.of(), time);
        Clue ended = new Learned("p", "", true, News.PAYMENT_SUCCEEDED, "", "", 0, 0, "py_1", 800, 800, 0,
                List.of(new Net("c", 200)), 150);
        assertThat(judge(NEW, begun.apply(120L), charge(800))).isEmpty();
        assertThat(judge(NEW, begun.apply(120L), charge(1000))).isEqualTo("charge differs");
        assertThat(judge(OLD, begun.apply(2L), ended)).isEmpty();
    }

    @Test
    void aSlowChargeMayBeBookedInALaterPeriodIfItsRowIsDatedThere() {
        assertThat(judge(OLD, begun(2), charged(2, 150), chargeOf(1000, 150))).isEqualTo("charge excused");
        assertThat(judge(OLD, begun(2), chargeOf(1000, 150))).isEqualTo("charge excused");
        assertThat(judge(OLD, begun(2), charged(2, 150), charge(1000))).isEqualTo("charge undecided");
        assertThat(judge(OLD, begun(2), charged(2, 150), chargeOf(1000, 250))).isEqualTo("charge differs");
        assertThat(judge(OLD, begun(2), charged(2, 150), chargeOf(900, 150))).isEqualTo("charge differs");
        assertThat(judge(OLD, begun(2), charged(2, 50), chargeOf(1000, 150))).isEqualTo("charge differs");
        assertThat(judge(OLD, begun(2), charged(2, 150), chargeOf(1000, 150), chargeOf(1000, 160)))
                .isEqualTo("charge differs");
    }

    @Test
    void aSlowChargeWithNoRowIsUndecidedInThePeriodInWhichItBegan() {
        assertThat(judge(NEW, begun(120), charged(120, 300))).isEqualTo("charge undecided");
    }

    @Test
    void aSlowChargeThatNoReportHasIsMissingFromARunOverBoth() {
        List<Clue> heard = List.of(NEW, begun(120), charged(120, 300));
        assertThat(judge(BOTH, heard)).isEqualTo("charge missing in report");
        assertThat(judge(BOTH, heard, chargeOf(1000, 250))).isEmpty();
    }

    @Test
    void aDebitThatWasUnderWayExcusesOnlyItsOwnRow() {
        List<Clue> heard = List.of(OLD, begun(2), newsOf("ch", News.PAYMENT_FAILED, 0, 1000, 140),
                newsOf("card", News.PAYMENT_SUCCEEDED, 1000, -1000, 150));
        Clue bounce = dated("ch", -1000);
        Clue card = dated("card", 1000);
        assertThat(judge(heard, bounce, card)).isEmpty();
        assertThat(judge(heard, card)).isEqualTo("charge undecided");
        assertThat(judge(heard, bounce, card, card)).isEqualTo("charge differs");
        assertThat(judge(heard, dated("ch", 1000), bounce, card)).isEqualTo("charge excused");
        assertThat(judge(heard, dated("", 1000))).isEqualTo("charge undecided");
        assertThat(judge(heard.subList(0, 3))).isEqualTo("charge undecided");
    }

    @Test
    void aChargeAtAnEdgeExcusesNoOthersRow() {
        List<Clue> heard = List.of(OLD, begun(2), newsOf("ch", News.PAYMENT_FAILED, 0, 1000, 140),
                newsOf("card", News.PAYMENT_SUCCEEDED, 1000, -1000, 205));
        assertThat(judge(heard, dated("ch", -1000))).isEmpty();
        assertThat(judge(heard, dated("ch", -1000), dated("card", 1000))).isEqualTo("charge excused");
        assertThat(judge(heard)).isEqualTo("charge undecided");
    }

    @Test
    void aChargeAtAnEdgeCancelsNoRowThatIsMissingOrRepeated() {
        Clue bounced = newsOf("ch", News.PAYMENT_FAILED, 0, 1000, 205);
        Clue taken = dated("ch", 1000);
        Clue bounce = dated("ch", -1000);
        assertThat(judge(NEW, begun(120), bounced, taken, bounce)).isEqualTo("charge excused");
        assertThat(judge(NEW, begun(120), bounced, taken, taken, bounce)).isEqualTo("charge differs");
        assertThat(judge(OLD, begun(2), bounced, taken, bounce, bounce)).isEqualTo("charge differs");
        List<Clue> heard = List.of(OLD, begun(2), newsOf("ch", News.PAYMENT_FAILED, 0, 1000, 103),
                newsOf("card", News.PAYMENT_SUCCEEDED, 1000, -1000, 150));
        assertThat(judge(heard, dated("card", 1000))).isEqualTo("charge excused");
        assertThat(judge(heard)).isEqualTo("charge missing in report");
    }

    @Test
    void aDebitThatIsBookedLateMayBounceAtTheEdge() {
        List<Clue> heard = List.of(OLD, begun(2), newsOf("ch", News.PAYMENT_FAILED, 0, 1000, 205));
        Clue taken = dated("ch", 1000);
        Clue bounce = dated("ch", -1000);
        assertThat(judge(heard, taken, bounce)).isEqualTo("charge excused");
        assertThat(judge(heard, taken, taken, bounce)).isEqualTo("charge differs");
        assertThat(judge(heard, taken, taken, bounce, bounce)).isEqualTo("charge differs");
        assertThat(judge(heard, taken, dated("ch", -900))).isEqualTo("charge differs");
        assertThat(judge(heard, dated("ch", 900), bounce)).isEqualTo("charge differs");
        assertThat(judge(heard, dated("ch", 900), dated("ch", -900))).isEqualTo("charge differs");
        assertThat(judge(heard, rowOf("ch", 1000), bounce)).isEqualTo("charge undecided");
        assertThat(judge(heard, chargeOf(1000, 250), bounce)).isEqualTo("charge differs");
        assertThat(judge(OLD, begun(2), newsOf("ch", News.PAYMENT_FAILED, 0, 1000, 210), taken, bounce))
                .isEqualTo("charge differs");
        assertThat(judge(OLD, begun(2), taken, bounce)).isEqualTo("charge differs");
        assertThat(judge(BEFORE, heard)).as("nothing else shows a lost charge row")
                .isEqualTo("charge undecided");
        assertThat(judge(AFTER, heard)).as("or names the bounce").isEqualTo("charge excused");
    }

    @Test
    void aDebitThatIsBookedLateMaySucceedAtTheEdgeForLess() {
        List<Clue> heard = List.of(OLD, begun(2), newsOf("ch", News.PAYMENT_SUCCEEDED, 800, 200, 205));
        assertThat(judge(heard, dated("ch", 800))).isEqualTo("charge excused");
        assertThat(judge(heard, dated("ch", 799))).isEqualTo("charge differs");
        assertThat(judge(heard, dated("ch", 800), dated("ch", 800))).isEqualTo("charge differs");
    }

    @Test
    void aDebitWhoseFailureWasHeardOfFirstMayStraddleAnEdge() {
        Function<Long, Clue> failed = time -> new Learned("p", "", true, News.PAYMENT_FAILED, "", "", 0, 0, "py_1", 0,
                0,
                0,
                List.of(new Net("c", 1000)), time);
        BiFunction<Long, String, Clue> booked = (amount, source) -> new Row("p",
                amount > 0 ? Category.CHARGE : Category.CHARGE_FAILURE, "", "", amount, "USD", source, "", 0,
                new Place(0, 2));
        assertThat(judge(NEW, failed.apply(205L), booked.apply(1000L, "py_1"))).isEqualTo("charge excused");
        assertThat(judge(OLD, failed.apply(105L), booked.apply(-1000L, "py_1"))).isEqualTo("charge excused");
        assertThat(judge(NEW, failed.apply(195L), booked.apply(1000L, "py_1"))).isEqualTo("charge differs");
        assertThat(judge(NEW, failed.apply(205L), booked.apply(1000L, "ch_2"))).isEqualTo("charge missing in ledger");
    }

    @Test
    void oneChargeIsNotTakenForAnother() {
        Clue first = newsOf("a", News.PAYMENT_SUCCEEDED, 1000, 0, 120);
        assertThat(judge(NEW, first, rowOf("a", 1000))).isEmpty();
        assertThat(judge(NEW, first, rowOf("b", 1000))).isEqualTo("charge missing in report, charge missing in ledger");
        assertThat(judge(OLD, newsOf("a", News.PAYMENT_SUCCEEDED, 1000, 0, 105), rowOf("b", 1000)))
                .isEqualTo("charge excused, charge missing in ledger");
        assertThat(judge(NEW, collected(120), rowOf("b", 1000))).as("the ledger was told of no id").isEmpty();
    }

    @Test
    void oneChargesFailureIsNotTakenForAnothers() {
        Clue begun = newsOf("a", News.PAYMENT_PROCESSING, 0, 0, 110);
        Clue failed = newsOf("a", News.PAYMENT_FAILED, 0, 1000, 120);
        assertThat(judge(NEW, begun, failed, rowOf("a", 1000), rowOf("a", -1000))).isEmpty();
        assertThat(judge(NEW, begun, failed, rowOf("a", 1000), rowOf("a", -1000), rowOf("b", 1000), rowOf("b", -1000)))
                .isEqualTo("charge missing in ledger");
        assertThat(judge(NEW, begun, failed, newsOf("b", News.PAYMENT_SUCCEEDED, 1000, -1000, 130), rowOf("a", 1000),
                rowOf("b", 1000), rowOf("b", -1000))).isEqualTo("charge differs");
    }

    @Test
    void aChargeMayOvertakeTheFailureBeforeItAtAnEdge() {
        Function<Long, List<Clue>> heard = edge -> List.of(OLD, newsOf("a", News.PAYMENT_PROCESSING, 0, 0, edge - 50),
                newsOf("b", News.PAYMENT_SUCCEEDED, 800, 200, edge + 1),
                newsOf("a", News.PAYMENT_FAILED, 0, 0, edge + 2));
        assertThat(judge(heard.apply(200L), rowOf("a", 1000), rowOf("a", -1000))).isEqualTo("charge excused");
        assertThat(judge(heard.apply(100L), rowOf("b", 800))).isEqualTo("charge excused");
        assertThat(judge(heard.apply(100L), rowOf("b", 799))).isEqualTo("charge undecided");
        assertThat(judge(heard.apply(108L), rowOf("b", 800))).isEqualTo("charge undecided");
    }

    @Test
    void aCaptureThatTheNextOvertookAtAnEdgeIsUndecided() {
        List<Clue> heard = List.of(NEW, newsOf("a", News.PAYMENT_SUCCEEDED, 750, 250, 201));
        assertThat(judge(heard, rowOf("a", 500))).isEqualTo("charge undecided");
        assertThat(judge(AFTER, heard, rowOf("a", 250))).isEqualTo("charge undecided");
        assertThat(judge(BOTH, heard, rowOf("a", 500), rowOf("a", 250))).isEmpty();
    }

    @Test
    void capturesThatDoNotAddUpDifferInARunOverBothPeriods() {
        List<Clue> heard = List.of(NEW, newsOf("a", News.PAYMENT_SUCCEEDED, 750, 250, 201));
        assertThat(judge(heard, rowOf("a", 499))).isEqualTo("charge undecided");
        assertThat(judge(BOTH, heard, rowOf("a", 499), rowOf("a", 250))).isEqualTo("charge differs");
        assertThat(judge(BOTH, heard, rowOf("a", 500))).isEqualTo("charge differs");
    }

    @Test
    void aChargesRowsThatCancelMustHaveItsAmount() {
        List<Clue> heard = List.of(NEW, begun(120), newsOf("ch", News.PAYMENT_FAILED, 0, 1000, 150));
        assertThat(judge(heard, dated("ch", 1000), dated("ch", -1000))).isEmpty();
        assertThat(judge(heard, dated("ch", 9999), dated("ch", -9999))).isEqualTo("charge differs");
        assertThat(judge(heard, dated("", 900), dated("", -900))).isEqualTo("charge differs");
        assertThat(judge(OLD, begun(2), heard.getLast(), dated("ch", 900), dated("ch", -900)))
                .isEqualTo("charge differs");
    }

    @Test
    void aBounceThatWasStoredWithItsIntentsLaterAmountDoesNotDiffer() {
        Clue failed = new Learned("p", "", true, News.PAYMENT_FAILED, "", "", 0, 0, "ch", 1050, 0, 0,
                List.of(new Net("c", 1000)), 150);
        assertThat(judge(NEW, begun(120), failed, dated("ch", 1000), dated("ch", -1000))).isEmpty();
        assertThat(judge(NEW, failed, dated("ch", 1000), dated("ch", -1000))).isEqualTo("charge undecided");
    }

    @Test
    void aChargesRowsThatCancelMustLieInThePeriodOfItsFailure() {
        Function<Long, String> pair = failed -> judge(OLD, newsOf("ch", News.PAYMENT_FAILED, 0, 1000, failed),
                dated("ch", 1000), dated("ch", -1000));
        assertThat(pair.apply(150L)).isEmpty();
        assertThat(pair.apply(205L)).isEqualTo("charge excused");
        assertThat(pair.apply(50L)).isEqualTo("charge differs");
        assertThat(pair.apply(250L)).isEqualTo("charge differs");
    }

    @Test
    void aReleaseOfAWholeChargeHidesNoRepeatedRow() {
        assertThat(judge(NEW, newsOf("ch", News.PAYMENT_SUCCEEDED, 800, 200, 120), dated("ch", 1000), charge(-200)))
                .isEmpty();
        assertThat(judge(NEW, newsOf("ch", News.PAYMENT_SUCCEEDED, 1000, 0, 120), dated("ch", 1000), dated("ch", 1000),
                charge(-1000))).isEqualTo("charge differs");
    }

    @Test
    void aReleaseThatNoCaptureAccountsForIsUndecided() {
        assertThat(judge(NEW, newsOf("ch", News.PAYMENT_SUCCEEDED, 1000, 0, 120), dated("ch", 1000), dated("ch", 200),
                charge(-200))).isEqualTo("charge undecided");
    }

    @Test
    void rowsThatCancelAreCheckedThoughTheirChargeHasNoId() {
        BiFunction<Long, Long, String> pair = (failed, amount) -> judge(OLD,
                learned(News.PAYMENT_FAILED, "", 0, 1000, failed), dated("", amount), dated("", -amount));
        assertThat(List.of(pair.apply(50L, 9999L), pair.apply(50L, 1000L), pair.apply(150L, 9999L)))
                .containsOnly("charge undecided");
        assertThat(pair.apply(150L, 1000L)).isEmpty();
    }

    @Test
    void aChargeMustBeOnBothSidesWithTheSameMoney() {
        assertThat(judge(NEW, collected(102), charge(1000))).isEmpty();
        assertThat(judge(NEW)).isEmpty();
        assertThat(judge(NEW, collected(102), charge(1500), charge(-500))).isEmpty();
        assertThat(judge(NEW, collected(102))).isEqualTo("charge missing in report");
        assertThat(judge(NEW, charge(1000))).isEqualTo("charge missing in ledger");
        assertThat(judge(charge(1000))).isEqualTo("charge missing in ledger");
        assertThat(judge(NEW, collected(102), charge(1001))).isEqualTo("charge differs");
        assertThat(judge(NEW, collected(102), charge(1000), charge(1000))).isEqualTo("charge differs");
        assertThat(judge(NEW, collected(102), row(Category.CHARGE, "", 1000, "EUR")))
                .isEqualTo("charge differs");
    }

    @Test
    void rowsThatCancelNeedAReversalInTheLedger() {
        Clue asked = learned(News.REFUND_REQUESTED, "re", 300, 300, 50);
        Clue confirmed = learned(News.REFUND_SUCCEEDED, "re", 300, 0, 150);
        assertThat(judge(OLD, collected(2), asked, confirmed, refund(-300), refund(300))).isEqualTo("refund undecided");
        assertThat(judge(OLD, collected(2), refunded(105), refund(-300), refund(300))).isEqualTo("refund undecided");
        assertThat(judge(OLD, collected(2), refunded(20), refundCameBack(30), refund(-300), refund(300)))
                .isEqualTo("refund differs");
        assertThat(judge(OLD, collected(2), asked, confirmed, refundCameBack(160), refund(-300), refund(300)))
                .isEqualTo("refund excused");
    }

    @Test
    void anUndecidedPartHidesNoWrongEntry() {
        assertThat(judge(OLD, collected(2), learned(News.REFUND_SUCCEEDED, "re", 300, 301, 150), out(150), back(160)))
                .isEqualTo("refund undecided, total differs");
    }

    @Test
    void aRepeatedRowIsNotHiddenByAReversal() {
        assertThat(judge(NEW, refunded(150), charge(1000), refund(-300), refund(-300), refund(300)))
                .isEqualTo("refund undecided");
    }

    @Test
    void convertedRowsArePiecesOnlyOfOneCharge() {
        assertThat(judge(NEW, collected(102), converted("ch_1", "txn_1"), converted("ch_1", "txn_2"))).isEmpty();
        assertThat(judge(NEW, collected(102), converted("ch_1", "txn_1"), converted("ch_2", "txn_2")))
                .isEqualTo("charge differs");
        assertThat(judge(NEW, collected(102), converted("", "txn_1"), converted("", "txn_2")))
                .isEqualTo("charge differs");
    }

    @Test
    void aChargeThatCameBeforeItsPaymentMayBeInTheReportBefore() {
        assertThat(judge(NEW, collected(101))).as("it had waited for the payment").isEqualTo("charge excused");
        assertThat(judge(NEW, charged(99, 105))).as("its own time puts it there").isEmpty();
        assertThat(new Judge(0, 100, 10).judge(List.of(NEW, charged(99, 105)))).as("so that report cannot lack it")
                .extracting(Difference::finding).containsExactly(Difference.Finding.EXCUSED);
        assertThat(judge(NEW, charged(99, 110))).as("it may be a slow debit").isEqualTo("charge excused");
        assertThat(judge(NEW, charged(100, 101))).isEqualTo("charge missing in report");
    }

    @Test
    void theEdgesOfThePeriodAllowForLateNews() {
        assertThat(judge(NEW, collected(205), charge(1000))).isEqualTo("charge excused");
        assertThat(judge(NEW, collected(205))).isEmpty();
        assertThat(judge(NEW, collected(210), charge(1000))).isEqualTo("charge differs");
        assertThat(judge(OLD, collected(2), refunded(150), refundCameBack(300), refund(-300))).isEmpty();
        assertThat(judge(OLD, collected(2), refunded(50), refundCameBack(150), refund(300))).isEmpty();
        assertThat(judge(OLD, collected(2), refunded(50), refundCameBack(150))).isEqualTo("refund missing in report");
        assertThat(judge(OLD, collected(2), charge(1000))).isEqualTo("charge differs");
        assertThat(judge(OLD, collected(2), refunded(110))).isEqualTo("refund missing in report");
        assertThat(judge(OLD, collected(2), refunded(109))).isEqualTo("refund excused");
    }

    @Test
    void aRefundThatCountsAgainUnderAnotherIdNeedsOneRow() {
        List<Clue> heard = List.of(OLD, collected(2), learned(News.REFUND_SUCCEEDED, "re", 300, 300, 120),
                learned(News.REFUND_FAILED, "re", 300, -300, 130),
                learned(News.REFUND_SUCCEEDED, "re.recounted", 300, 300, 140));
        assertThat(judge(heard, row(Category.REFUND, "re", -300, "USD"))).isEmpty();
        assertThat(judge(heard)).isEqualTo("refund missing in report");
    }

    @Test
    void errorsInTheRowsOfTwoChargesDoNotCancelThoughTheyHaveNoIds() {
        List<Clue> twice = List.of(NEW, newsOf("a", News.PAYMENT_SUCCEEDED, 1000, 0, 140),
                newsOf("b", News.PAYMENT_SUCCEEDED, 700, -700, 150));
        assertThat(judge(twice, charge(700), charge(1000))).isEmpty();
        assertThat(judge(twice, charge(400), charge(700), charge(600))).isEmpty();
        assertThat(judge(twice, charge(800), charge(900))).isEqualTo("charge differs");
        assertThat(judge(twice, rowOf("a", 700), charge(1000))).isEqualTo("charge differs");
        assertThat(judge(twice, charge(1700))).isEqualTo("charge differs");
        assertThat(judge(twice, Collections.nCopies(17, charge(100)).toArray(Clue[]::new)))
                .isEqualTo("charge undecided");
    }
}
