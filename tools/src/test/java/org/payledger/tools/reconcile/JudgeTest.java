package org.payledger.tools.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.client.model.Net;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.Made;
import org.payledger.tools.reconcile.Clue.News;
import org.payledger.tools.reconcile.Clue.Place;
import org.payledger.tools.reconcile.Clue.Row;

/** The period is from 100 to 200, and news takes up to 10. */
class JudgeTest {
    private static final Judge JUDGE = new Judge(100, 200, 10);
    private static final Judge BEFORE = new Judge(0, 100, 10);
    private static final Judge AFTER = new Judge(200, 400, 10);
    private static final Judge BOTH = new Judge(100, 400, 10);
    private static final Judge WHOLE = new Judge(0, Period.NO_END, 10);
    private static final Clue NEW = new Made("p", "c", 1000, "USD", 101);
    private static final Clue OLD = new Made("p", "c", 1000, "USD", 1);

    private static Clue learned(News news, String subject, long amount, long toPayer, long time) {
        return new Learned("p", "", true, news, subject, "", amount, 0, "", 0, 0, 0, List.of(new Net("c", toPayer)),
                time);
    }

    private static Clue collected(long time) {
        return learned(News.PAYMENT_SUCCEEDED, "", 0, 0, time);
    }

    private static Clue refunded(long time) {
        return learned(News.REFUND_SUCCEEDED, "re", 300, 300, time);
    }

    /** The first news of the refund. */
    private static Clue refundFailed(long time) {
        return learned(News.REFUND_FAILED, "re", 300, 0, time);
    }

    private static Clue refundCameBack(long time) {
        return learned(News.REFUND_FAILED, "re", 300, -300, time);
    }

    private static Clue row(Category category, String subject, long amount, String currency) {
        return new Row("p", category, subject, "", amount, currency, "", "", 0, new Place(0, 2));
    }

    private static Clue charge(long amount) {
        return row(amount > 0 ? Category.CHARGE : Category.PARTIAL_CAPTURE_REVERSAL, "", amount, "USD");
    }

    private static Clue refund(long amount) {
        return refund(amount, 0);
    }

    private static Clue refund(long amount, long booked) {
        return new Row("p", amount < 0 ? Category.REFUND : Category.REFUND_FAILURE, "re", "", amount, "USD", "", "",
                booked, new Place(0, 2));
    }

    private static String judge(Clue... clues) {
        return judge(JUDGE, List.of(), clues);
    }

    private static String judge(Judge period, List<Clue> facts, Clue... rows) {
        return String.join(", ", period.judge(Stream.concat(facts.stream(), Stream.of(rows)).toList()).stream()
                .map(one -> Difference.words(one.part()) + " " + Difference.words(one.finding())).toList());
    }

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
        List<Clue> heard = List.of(OLD, begun(2), of("ch", News.PAYMENT_FAILED, 0, 1000, 140),
                of("card", News.PAYMENT_SUCCEEDED, 1000, -1000, 150));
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
        List<Clue> heard = List.of(OLD, begun(2), of("ch", News.PAYMENT_FAILED, 0, 1000, 140),
                of("card", News.PAYMENT_SUCCEEDED, 1000, -1000, 205));
        assertThat(judge(heard, dated("ch", -1000))).isEmpty();
        assertThat(judge(heard, dated("ch", -1000), dated("card", 1000))).isEqualTo("charge excused");
        assertThat(judge(heard)).isEqualTo("charge undecided");
    }

    @Test
    void aChargeAtAnEdgeCancelsNoRowThatIsMissingOrRepeated() {
        Clue bounced = of("ch", News.PAYMENT_FAILED, 0, 1000, 205);
        Clue taken = dated("ch", 1000);
        Clue bounce = dated("ch", -1000);
        assertThat(judge(NEW, begun(120), bounced, taken, bounce)).isEqualTo("charge excused");
        assertThat(judge(NEW, begun(120), bounced, taken, taken, bounce)).isEqualTo("charge differs");
        assertThat(judge(OLD, begun(2), bounced, taken, bounce, bounce)).isEqualTo("charge differs");
        List<Clue> heard = List.of(OLD, begun(2), of("ch", News.PAYMENT_FAILED, 0, 1000, 103),
                of("card", News.PAYMENT_SUCCEEDED, 1000, -1000, 150));
        assertThat(judge(heard, dated("card", 1000))).isEqualTo("charge excused");
        assertThat(judge(heard)).isEqualTo("charge missing in report");
    }

    @Test
    void aDebitThatIsBookedLateMayBounceAtTheEdge() {
        List<Clue> heard = List.of(OLD, begun(2), of("ch", News.PAYMENT_FAILED, 0, 1000, 205));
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
        assertThat(judge(OLD, begun(2), of("ch", News.PAYMENT_FAILED, 0, 1000, 210), taken, bounce))
                .isEqualTo("charge differs");
        assertThat(judge(OLD, begun(2), taken, bounce)).isEqualTo("charge differs");
        assertThat(judge(BEFORE, heard)).as("nothing else shows a lost charge row")
                .isEqualTo("charge undecided");
        assertThat(judge(AFTER, heard)).as("or names the bounce").isEqualTo("charge excused");
    }

    @Test
    void aDebitThatIsBookedLateMaySucceedAtTheEdgeForLess() {
        List<Clue> heard = List.of(OLD, begun(2), of("ch", News.PAYMENT_SUCCEEDED, 800, 200, 205));
        assertThat(judge(heard, dated("ch", 800))).isEqualTo("charge excused");
        assertThat(judge(heard, dated("ch", 799))).isEqualTo("charge differs");
        assertThat(judge(heard, dated("ch", 800), dated("ch", 800))).isEqualTo("charge differs");
    }

    private static Clue dated(String charge, long amount) {
        return new Row("p", amount > 0 ? Category.CHARGE : Category.CHARGE_FAILURE, "", "", amount, "USD", charge, "",
                145, new Place(0, 2));
    }

    private static Clue begun(long time) {
        return new Learned("p", "", true, News.PAYMENT_PROCESSING, "", "", 0, 0, "ch", 1000, 0, time, List.of(), time);
    }

    private static Clue chargeOf(long amount, long booked) {
        return new Row("p", Category.CHARGE, "", "", amount, "USD", "ch", "", booked, new Place(0, 2));
    }

    /** Releases before 0.4.0 recorded the first try with no charge. */
    @ParameterizedTest
    @ValueSource(strings = {"ch", ""})
    void aSecondTryThatIsLabelledWithTheFirstTrysIdIsARefundOfItsOwn(String firstCharge) {
        Clue failed = new Learned("p", "", true, News.REFUND_FAILED, "re", "", 300, 0, firstCharge, 0, 0, 0, List.of(),
                130);
        Clue again = new Learned("p", "", true, News.REFUND_SUCCEEDED, "second", "re", 300, 0, "ch", 0, 0, 0,
                List.of(new Net("c", 300)), 140);
        Clue row = new Row("p", Category.REFUND, "second", "re", -300, "USD", "", "", 0, new Place(0, 2));
        assertThat(judge(NEW, charged(0, 120), failed, again, charge(1000), refund(-300), refund(300), row)).isEmpty();
        assertThat(judge(NEW, charged(0, 120), failed, again, charge(1000), refund(-300), refund(300)))
                .isEqualTo("refund missing in report");
    }

    @Test
    void aRefundIsBookedAnywhereBetweenItsRequestAndItsNotice() {
        Clue notice = learned(News.REFUND_SUCCEEDED, "re", 300, 0, 400);
        Clue asked = learned(News.REFUND_REQUESTED, "re", 300, 300, 150);
        assertThat(judge(OLD, collected(2), asked, notice, refund(-300))).isEmpty();
        assertThat(judge(OLD, collected(2), asked, notice)).isEqualTo("refund excused");
        assertThat(judge(OLD, collected(2), asked)).isEqualTo("refund missing in report");
        assertThat(judge(OLD, collected(2), learned(News.REFUND_REQUESTED, "re", 300, 300, 50), notice, refund(-300)))
                .isEqualTo("refund excused");
    }

    @Test
    void aDisputeMayBeBookedShortlyAfterTheLedgerHeardOfIt() {
        Clue taken = row(Category.DISPUTE, "dp", -300, "USD");
        Function<Long, Clue> opened = time -> learned(News.DISPUTE_OPENED, "dp", 300, 300, time);
        assertThat(judge(OLD, collected(2), opened.apply(195L))).isEqualTo("dispute excused");
        assertThat(judge(OLD, collected(2), opened.apply(95L), taken)).isEqualTo("dispute excused");
        assertThat(judge(OLD, collected(2), opened.apply(189L))).isEqualTo("dispute missing in report");
        assertThat(judge(OLD, collected(2), opened.apply(89L), taken)).isEqualTo("dispute differs");
        assertThat(judge(OLD, collected(2), opened.apply(95L), learned(News.DISPUTE_WON, "dp", 300, -300, 97), taken))
                .isEqualTo("dispute differs");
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
        Clue first = of("a", News.PAYMENT_SUCCEEDED, 1000, 0, 120);
        assertThat(judge(NEW, first, rowOf("a", 1000))).isEmpty();
        assertThat(judge(NEW, first, rowOf("b", 1000))).isEqualTo("charge missing in report, charge missing in ledger");
        assertThat(judge(OLD, of("a", News.PAYMENT_SUCCEEDED, 1000, 0, 105), rowOf("b", 1000)))
                .isEqualTo("charge excused, charge missing in ledger");
        assertThat(judge(NEW, collected(120), rowOf("b", 1000))).as("the ledger was told of no id").isEmpty();
    }

    @Test
    void oneChargesFailureIsNotTakenForAnothers() {
        Clue begun = of("a", News.PAYMENT_PROCESSING, 0, 0, 110);
        Clue failed = of("a", News.PAYMENT_FAILED, 0, 1000, 120);
        assertThat(judge(NEW, begun, failed, rowOf("a", 1000), rowOf("a", -1000))).isEmpty();
        assertThat(judge(NEW, begun, failed, rowOf("a", 1000), rowOf("a", -1000), rowOf("b", 1000), rowOf("b", -1000)))
                .isEqualTo("charge missing in ledger");
        assertThat(judge(NEW, begun, failed, of("b", News.PAYMENT_SUCCEEDED, 1000, -1000, 130), rowOf("a", 1000),
                rowOf("b", 1000), rowOf("b", -1000))).isEqualTo("charge differs");
    }

    @Test
    void aChargeMayOvertakeTheFailureBeforeItAtAnEdge() {
        Function<Long, List<Clue>> heard = edge -> List.of(OLD, of("a", News.PAYMENT_PROCESSING, 0, 0, edge - 50),
                of("b", News.PAYMENT_SUCCEEDED, 800, 200, edge + 1), of("a", News.PAYMENT_FAILED, 0, 0, edge + 2));
        assertThat(judge(heard.apply(200L), rowOf("a", 1000), rowOf("a", -1000))).isEqualTo("charge excused");
        assertThat(judge(heard.apply(100L), rowOf("b", 800))).isEqualTo("charge excused");
        assertThat(judge(heard.apply(100L), rowOf("b", 799))).isEqualTo("charge undecided");
        assertThat(judge(heard.apply(108L), rowOf("b", 800))).isEqualTo("charge undecided");
    }

    @Test
    void aCaptureThatTheNextOvertookAtAnEdgeIsUndecided() {
        List<Clue> heard = List.of(NEW, of("a", News.PAYMENT_SUCCEEDED, 750, 250, 201));
        assertThat(judge(heard, rowOf("a", 500))).isEqualTo("charge undecided");
        assertThat(judge(AFTER, heard, rowOf("a", 250))).isEqualTo("charge undecided");
        assertThat(judge(BOTH, heard, rowOf("a", 500), rowOf("a", 250))).isEmpty();
    }

    @Test
    void capturesThatDoNotAddUpDifferInARunOverBothPeriods() {
        List<Clue> heard = List.of(NEW, of("a", News.PAYMENT_SUCCEEDED, 750, 250, 201));
        assertThat(judge(heard, rowOf("a", 499))).isEqualTo("charge undecided");
        assertThat(judge(BOTH, heard, rowOf("a", 499), rowOf("a", 250))).isEqualTo("charge differs");
        assertThat(judge(BOTH, heard, rowOf("a", 500))).isEqualTo("charge differs");
    }

    @Test
    void aRefundMayComeBackAndBePaidAgain() {
        assertThat(judge(NEW, refunded(150), charge(1000), out(150), back(160), out(170))).isEmpty();
        assertThat(judge(NEW, refunded(150), charge(1000), out(170), out(150), back(160))).isEmpty();
        assertThat(judge(OLD, collected(2), refunded(50), back(160), out(170))).isEmpty();
        assertThat(judge(OLD, collected(2), refunded(50), refundCameBack(180), back(160), out(170), back(180)))
                .isEmpty();
        assertThat(judge(OLD, collected(2), refunded(205), out(150), back(160), out(170))).isEqualTo("refund excused");
    }

    @Test
    void aRefundThatIsPaidAgainMayHaveNoRowMissingRepeatedOrWrong() {
        List<Clue> heard = List.of(OLD, collected(2), refunded(150));
        List<List<Clue>> wrong = List.of(List.of(back(160), out(170)), List.of(out(150), out(170)),
                List.of(out(150), back(160), out(150)),
                List.of(out(150), out(155), back(160)), List.of(back(140), out(150), out(170)),
                List.of(out(150), back(160), back(160), out(170)), List.of(out(150), back(160), out(170), out(170)),
                List.of(out(150), back(160), back(160), out(170), out(170)),
                List.of(out(150), refund(299, 160), refund(-299, 170)), List.of(out(150), back(160), refund(-299, 170)),
                List.of(out(150), back(160), out(250)));
        assertThat(wrong).allSatisfy(
                rows -> assertThat(judge(heard, rows.toArray(Clue[]::new))).isEqualTo("refund differs"));
        assertThat(judge(heard, refund(-300), back(160), out(170))).isEqualTo("refund undecided");
    }

    @Test
    void theLedgerMustHaveTheRefundAsItsRowsFindAndLeaveIt() {
        List<Clue> asked = List.of(OLD, collected(2), learned(News.REFUND_REQUESTED, "re", 300, 300, 50),
                learned(News.REFUND_SUCCEEDED, "re", 300, 0, 150));
        assertThat(judge(asked, out(150), back(160), out(170))).isEqualTo("refund excused");
        assertThat(judge(asked, out(150), back(160))).isEqualTo("refund undecided");
        assertThat(judge(asked, back(160), out(170))).isEqualTo("refund undecided");
        assertThat(judge(OLD, collected(2), refunded(105), back(160), out(170))).isEqualTo("refund undecided");
        assertThat(judge(OLD, collected(2), refunded(50), out(150), back(160))).isEqualTo("refund undecided");
        assertThat(judge(OLD, collected(2), refunded(205), out(150), back(160))).isEqualTo("refund undecided");
        List<Clue> failed = List.of(OLD, collected(2), refunded(20), refundCameBack(30));
        assertThat(judge(failed, out(150), back(160))).isEqualTo("refund differs");
        assertThat(judge(failed, back(160), out(170))).isEqualTo("refund differs");
    }

    @Test
    void aRefundThatIsPaidAgainInALaterPeriodIsUndecidedInEach() {
        List<Clue> heard = List.of(OLD, collected(2), refunded(150));
        assertThat(judge(heard, out(150), back(160))).isEqualTo("refund undecided");
        assertThat(judge(AFTER, heard, out(250))).isEqualTo("refund undecided");
        assertThat(judge(BOTH, heard, out(150), back(160), out(250))).isEmpty();
        assertThat(judge(BOTH, heard, out(150), out(250))).isEqualTo("refund differs");
        assertThat(judge(WHOLE, heard, charge(1000), out(150), back(160))).isEqualTo("refund differs");
    }

    @Test
    void aRefundsReturnIsNotAlsoTheFailureThatWasHeardOfJustAfterThePeriod() {
        for (long paid : new long[]{150, 203}) {
            List<Clue> heard = List.of(OLD, collected(2), refunded(paid), refundCameBack(205));
            assertThat(judge(heard, out(150), back(160), out(170))).isEqualTo("refund undecided");
            assertThat(judge(heard, out(150), back(160), out(170), back(180))).isEqualTo("refund excused");
        }
        assertThat(judge(OLD, collected(2), refunded(50), refundCameBack(205), back(160), out(170)))
                .isEqualTo("refund undecided");
    }

    @Test
    void aRefundThatFailsForGoodJustAfterThePeriodIsDecidedByBoth() {
        List<Clue> heard = List.of(OLD, collected(2), refunded(150), refundCameBack(205));
        assertThat(judge(heard, out(150), back(160), out(170))).isEqualTo("refund undecided");
        assertThat(judge(AFTER, heard, back(204))).isEmpty();
        assertThat(judge(BOTH, heard, out(150), back(160), out(170), back(204))).isEmpty();
        assertThat(judge(BOTH, heard, out(150), back(160), out(170))).isEqualTo("refund differs");
    }

    @Test
    void aReturnedRefundThatWasHeardOfJustAfterTheStartIsUndecided() {
        List<Clue> heard = List.of(OLD, collected(2), refunded(105));
        assertThat(judge(BEFORE, heard, charge(1000), out(99))).isEqualTo("refund excused");
        assertThat(judge(heard, back(160), out(170))).isEqualTo("refund undecided");
        assertThat(judge(WHOLE, heard, charge(1000), out(99), back(160), out(170))).isEmpty();
        assertThat(judge(WHOLE, heard, charge(1000), back(160), out(170))).isEqualTo("refund differs");
    }

    @Test
    void aReturnedRefundWhoseRowsShareASecondIsUndecided() {
        assertThat(judge(OLD, collected(2), refunded(150), out(150), back(160), out(160)))
                .isEqualTo("refund undecided");
    }

    @Test
    void aChargesRowsThatCancelMustHaveItsAmount() {
        List<Clue> heard = List.of(NEW, begun(120), of("ch", News.PAYMENT_FAILED, 0, 1000, 150));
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
        Function<Long, String> pair = failed -> judge(OLD, of("ch", News.PAYMENT_FAILED, 0, 1000, failed),
                dated("ch", 1000), dated("ch", -1000));
        assertThat(pair.apply(150L)).isEmpty();
        assertThat(pair.apply(205L)).isEqualTo("charge excused");
        assertThat(pair.apply(50L)).isEqualTo("charge differs");
        assertThat(pair.apply(250L)).isEqualTo("charge differs");
    }

    @Test
    void aReleaseOfAWholeChargeHidesNoRepeatedRow() {
        assertThat(judge(NEW, of("ch", News.PAYMENT_SUCCEEDED, 800, 200, 120), dated("ch", 1000), charge(-200)))
                .isEmpty();
        assertThat(judge(NEW, of("ch", News.PAYMENT_SUCCEEDED, 1000, 0, 120), dated("ch", 1000), dated("ch", 1000),
                charge(-1000))).isEqualTo("charge differs");
    }

    @Test
    void aReleaseThatNoCaptureAccountsForIsUndecided() {
        assertThat(judge(NEW, of("ch", News.PAYMENT_SUCCEEDED, 1000, 0, 120), dated("ch", 1000), dated("ch", 200),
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

    private static Clue out(long booked) {
        return refund(-300, booked);
    }

    private static Clue back(long booked) {
        return refund(300, booked);
    }

    private static String judge(List<Clue> facts, Clue... rows) {
        return judge(JUDGE, facts, rows);
    }

    private static Clue of(String charge, News news, long captured, long toPayer, long time) {
        return new Learned("p", "", true, news, "", "", 0, 0, charge, 1000, captured, 0, List.of(new Net("c", toPayer)),
                time);
    }

    private static Clue rowOf(String charge, long amount) {
        return new Row("p", amount > 0 ? Category.CHARGE : Category.CHARGE_FAILURE, "", "", amount, "USD", charge, "",
                0,
                new Place(0, 2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1A 2A 2B", "2B 2A 1A", "2A 1A 2B", "1A 2B 2A"})
    void eachRequestIsCarriedOutThoughALabelWasCorrected(String news) {
        var clues = new ArrayList<>(List.of(OLD, collected(2), learned(News.REFUND_REQUESTED, "A", 300, 300, 120),
                learned(News.REFUND_REQUESTED, "B", 300, 300, 121), row(Category.REFUND, "1", -300, "USD"),
                row(Category.REFUND, "2", -300, "USD")));
        for (String one : news.split(" ", -1)) {
            clues.add(new Learned("p", "", true, News.REFUND_SUCCEEDED, one.substring(0, 1), one.substring(1), 300, 0,
                    "", 0, 0, 0,
                    List.of(), 130 + clues.size()));
        }
        assertThat(judge(clues.toArray(Clue[]::new))).isEmpty();
    }

    @Test
    void aRefundThatWasPaidOutOfAFailedChargeIsFound() {
        Clue paid = new Learned("p", "", true, News.REFUND_SUCCEEDED, "re", "", 300, 0, "py_1", 0, 0, 0,
                List.of(new Net("c", 300)),
                120);
        Clue failed = new Learned("p", "", true, News.PAYMENT_FAILED, "", "", 0, 0, "py_1", 0, 0, 0,
                List.of(new Net("c", 700)),
                130);
        Clue undone = new Learned("p", "", true, News.REFUND_FAILED, "re", "", 300, 0, "py_1", 0, 0, 0, List.of(), 140);
        Clue bounce = row(Category.CHARGE_FAILURE, "", -1000, "USD");
        assertThat(judge(NEW, paid, failed, charge(1000), refund(-300), bounce)).isEqualTo("total differs");
        assertThat(judge(NEW, paid, failed, undone, charge(1000), refund(-300), bounce, refund(300))).isEmpty();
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
    void aRefundImpliesItsChargeAndAFailedOneNetsToNothing() {
        assertThat(judge(NEW, refunded(150), charge(1000), refund(-300))).isEmpty();
        assertThat(judge(NEW, refundFailed(150), charge(1000), refund(-300), refund(300))).isEmpty();
        assertThat(judge(NEW, refundFailed(150), charge(1000), refund(-300))).isEqualTo("refund differs");
        assertThat(judge(NEW, refundFailed(150), charge(1000), refund(-301), refund(301))).isEqualTo("refund differs");
        assertThat(judge(NEW, refunded(150), charge(1000), refund(-300), refund(300))).isEqualTo("refund undecided");
        assertThat(judge(NEW, refunded(150), charge(1000), refund(300))).isEqualTo("refund differs");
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
    void aRefundThatWasConfirmedInThePeriodIsNamedIfItHasNoRow() {
        Clue asked = learned(News.REFUND_REQUESTED, "re", 300, 300, 50);
        Clue confirmed = learned(News.REFUND_SUCCEEDED, "re", 300, 0, 150);
        assertThat(judge(OLD, collected(2), asked, confirmed)).isEqualTo("refund excused");
        assertThat(judge(OLD, collected(2), asked, confirmed, refundCameBack(160), refund(-300), refund(300),
                refund(300))).isEqualTo("refund undecided");
    }

    @Test
    void aDisputeMayTakeLessThanItClaims() {
        Clue opened = new Learned("p", "", true, News.DISPUTE_OPENED, "dp", "", 1000, 300, "", 0, 0, 0,
                List.of(new Net("disputes:USD", 700)), 150);
        assertThat(judge(OLD, collected(2), opened, row(Category.DISPUTE, "dp", -700, "USD"))).isEmpty();
        assertThat(judge(OLD, collected(2), opened, row(Category.DISPUTE, "dp", -600, "USD")))
                .isEqualTo("dispute differs");
    }

    @Test
    void aWonDisputesRowsMustBeForWhatCameBack() {
        List<Clue> heard = List.of(OLD, charged(2, 2), disputeStood(News.DISPUTE_OPENED, 300, 0, 300, 120),
                disputeStood(News.DISPUTE_WON, 300, 0, -300, 150));
        assertThat(judge(heard, dispute(-300), dispute(300))).isEmpty();
        assertThat(judge(heard, dispute(-100), dispute(100))).isEqualTo("dispute undecided");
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
    void aChargesDisputeMayBeWithdrawnInPieces() {
        assertThat(judge(NEW, charge(1000), disputed(1000, 300, 700), dispute(-700))).isEmpty();
        assertThat(judge(NEW, charge(1000), disputed(1000, 300, 700), dispute(-699))).isEqualTo("dispute differs");
        assertThat(judge(NEW, charge(1000), disputed(300, 0, 300), disputed(325, 0, 25), dispute(-300), dispute(-25)))
                .isEmpty();
        assertThat(judge(NEW, charge(1000), disputed(300, 0, 300), disputed(600, 300, 0), dispute(-300), dispute(300),
                dispute(-300))).isEmpty();
        assertThat(judge(NEW, charge(1000), disputed(300, 0, 300), dispute(-300), dispute(300), dispute(-300)))
                .isEqualTo("dispute differs");
    }

    private static Clue disputed(long amount, long reinstated, long toPayer) {
        return new Learned("p", "", true, News.DISPUTE_LOST, "du", "", amount, reinstated, "ch", 0, 1000, 101,
                List.of(new Net("c", toPayer)), 120 + amount / 100);
    }

    @Test
    void aDisputeMayBePreventedInOnePeriodAndReopenedInTheNext() {
        List<Clue> heard = reopened(140, 250);
        assertThat(judge(heard) + judge(AFTER, heard, dispute(-300))).isEmpty();
        assertThat(judge(AFTER, heard)).isEqualTo("dispute undecided");
    }

    @Test
    void aDisputeThatIsOpenAtTheEdgeWithNothingWithdrawnIsUndecided() {
        assertThat(List.of(reopened(240, 250), reopened(140, 195))).allSatisfy(heard -> {
            assertThat(List.of(judge(heard), judge(AFTER, heard, dispute(-300)))).containsOnly("dispute undecided");
            assertThat(judge(BOTH, heard, dispute(-300))).isEmpty();
        });
    }

    @Test
    void aReopenedDisputeThatLacksARowIsUndecidedUntilItHasEnded() {
        List<Clue> late = reopened(240, 250);
        assertThat(judge(late) + judge(AFTER, late, dispute(300), dispute(-300))).isEqualTo("dispute undecided");
        assertThat(judge(late, dispute(-300)) + judge(AFTER, late, dispute(-300))).isEqualTo("dispute undecided");
        List<Clue> early = reopened(140, 195);
        assertThat(judge(early) + judge(AFTER, early)).isEqualTo("dispute undecided");
        Clue lost = disputeStood(News.DISPUTE_LOST, 600, 300, 0, 300);
        assertThat(judge(BOTH, late, lost, dispute(300), dispute(-300))).isEqualTo("dispute differs");
        assertThat(judge(BOTH, late, lost, dispute(-300), dispute(-300))).isEqualTo("dispute differs");
        assertThat(judge(BOTH, early, lost)).isEqualTo("dispute missing in report");
    }

    /** The facts of a dispute that was opened at 120, whether or not Stripe took the money then. */
    private static List<Clue> reopened(long prevented, long again) {
        return List.of(OLD, charged(2, 2), disputeStood(News.DISPUTE_OPENED, 300, 0, 300, 120),
                disputeStood(News.DISPUTE_LOST, 300, 300, -300, prevented),
                disputeStood(News.DISPUTE_OPENED, 600, 300, 300, again));
    }

    private static Clue disputeStood(News news, long amount, long reinstated, long held, long time) {
        return new Learned("p", "", true, news, "du", "", amount, reinstated, "ch", 0, 1000, 2,
                List.of(new Net("disputes:USD", held)), time);
    }

    private static Clue dispute(long amount) {
        return row(amount < 0 ? Category.DISPUTE : Category.DISPUTE_REVERSAL, "du", amount, "USD");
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
        assertThat(judge(NEW, charged(99, 105))).isEqualTo("charge excused");
        assertThat(judge(NEW, charged(99, 110))).isEqualTo("charge missing in report");
        assertThat(judge(NEW, charged(100, 101))).isEqualTo("charge missing in report");
    }

    private static Clue converted(String charge, String transaction) {
        return new Row("p", Category.CHARGE, "", "", 1000, "USD", charge, transaction, 0, new Place(0, 2));
    }

    private static Clue charged(long created, long time) {
        return new Learned("p", "", true, News.PAYMENT_SUCCEEDED, "", "", 0, 0, "ch", 0, 1000, created, List.of(),
                time);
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
}
