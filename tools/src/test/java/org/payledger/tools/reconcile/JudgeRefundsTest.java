package org.payledger.tools.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.reconcile.Clues.AFTER;
import static org.payledger.tools.reconcile.Clues.BEFORE;
import static org.payledger.tools.reconcile.Clues.BOTH;
import static org.payledger.tools.reconcile.Clues.NEW;
import static org.payledger.tools.reconcile.Clues.OLD;
import static org.payledger.tools.reconcile.Clues.WHOLE;
import static org.payledger.tools.reconcile.Clues.back;
import static org.payledger.tools.reconcile.Clues.charge;
import static org.payledger.tools.reconcile.Clues.charged;
import static org.payledger.tools.reconcile.Clues.collected;
import static org.payledger.tools.reconcile.Clues.judge;
import static org.payledger.tools.reconcile.Clues.learned;
import static org.payledger.tools.reconcile.Clues.out;
import static org.payledger.tools.reconcile.Clues.refund;
import static org.payledger.tools.reconcile.Clues.refundCameBack;
import static org.payledger.tools.reconcile.Clues.refundFailed;
import static org.payledger.tools.reconcile.Clues.refunded;
import static org.payledger.tools.reconcile.Clues.row;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.client.model.Net;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.News;
import org.payledger.tools.reconcile.Clue.Place;
import org.payledger.tools.reconcile.Clue.Row;

/** The verdicts on refunds, made of {@link Clues}. */
class JudgeRefundsTest {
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

    @ParameterizedTest
    @CsvSource({"ch, ''", "other, refund missing in ledger"})
    void anAccountSpeaksForThePaymentOnceANotificationHasNamedItsCharge(String charge, String findings) {
        Clue stripes = new Learned("p", "acct", false, News.REFUND_SUCCEEDED, "re", "", 300, 0, charge, 1000, 1000, 101,
                List.of(new Net("c", 300)), 110);
        assertThat(judge(NEW, stripes, charged(0, 120), charge(1000), refund(-300))).isEqualTo(findings);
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
    void aRefundImpliesItsChargeAndAFailedOneNetsToNothing() {
        assertThat(judge(NEW, refunded(150), charge(1000), refund(-300))).isEmpty();
        assertThat(judge(NEW, refundFailed(150), charge(1000), refund(-300), refund(300))).isEmpty();
        assertThat(judge(NEW, refundFailed(150), charge(1000), refund(-300))).isEqualTo("refund differs");
        assertThat(judge(NEW, refundFailed(150), charge(1000), refund(-301), refund(301))).isEqualTo("refund differs");
        assertThat(judge(NEW, refunded(150), charge(1000), refund(-300), refund(300))).isEqualTo("refund undecided");
        assertThat(judge(NEW, refunded(150), charge(1000), refund(300))).isEqualTo("refund differs");
    }

    @Test
    void aRefundThatWasConfirmedInThePeriodIsNamedIfItHasNoRow() {
        Clue asked = learned(News.REFUND_REQUESTED, "re", 300, 300, 50);
        Clue confirmed = learned(News.REFUND_SUCCEEDED, "re", 300, 0, 150);
        assertThat(judge(OLD, collected(2), asked, confirmed)).isEqualTo("refund excused");
        assertThat(judge(OLD, collected(2), asked, confirmed, refundCameBack(160), refund(-300), refund(300),
                refund(300))).isEqualTo("refund undecided");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 300})
    void aRefundThatWasRecordedUnderBothItsIdsIsOneUnlessTheLedgerTookItTwice(long takenAgain) {
        Clue labelled = new Learned("p", "", true, News.REFUND_SUCCEEDED, "1", "A", 300, 0, "", 0, 0, 0, List.of(),
                130);
        assertThat(judge(OLD, collected(2), learned(News.REFUND_REQUESTED, "A", 300, 300, 120), labelled,
                learned(News.REFUND_REQUESTED, "1", 300, takenAgain, 140), row(Category.REFUND, "1", -300, "USD")))
                .isEqualTo(takenAgain == 0 ? "" : "total differs");
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 300})
    void aRefundUnderBothItsIdsKeepsItsLabelThoughAnotherOnceBoreIt(long other) {
        Stream<Clue> notices = Stream.of("2A", "1A", "2B").map(ids -> new Learned("p", "", true, News.REFUND_SUCCEEDED,
                ids.substring(0, 1), ids.substring(1), ids.startsWith("1") ? 300 : other, 0, "", 0, 0, 0, List.of(),
                130));
        assertThat(judge(notices.toList(), OLD, collected(2), learned(News.REFUND_REQUESTED, "A", 300, 300, 120),
                learned(News.REFUND_REQUESTED, "B", other, other, 121),
                learned(News.REFUND_REQUESTED, "1", 300, 0, 140),
                row(Category.REFUND, "1", -300, "USD"), row(Category.REFUND, "2", -other, "USD"))).isEmpty();
    }
}
