package org.payledger.tools.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.reconcile.Clues.AFTER;
import static org.payledger.tools.reconcile.Clues.BOTH;
import static org.payledger.tools.reconcile.Clues.NEW;
import static org.payledger.tools.reconcile.Clues.OLD;
import static org.payledger.tools.reconcile.Clues.charge;
import static org.payledger.tools.reconcile.Clues.chargeOf;
import static org.payledger.tools.reconcile.Clues.charged;
import static org.payledger.tools.reconcile.Clues.collected;
import static org.payledger.tools.reconcile.Clues.dispute;
import static org.payledger.tools.reconcile.Clues.disputeIs;
import static org.payledger.tools.reconcile.Clues.disputeStood;
import static org.payledger.tools.reconcile.Clues.disputed;
import static org.payledger.tools.reconcile.Clues.judge;
import static org.payledger.tools.reconcile.Clues.learned;
import static org.payledger.tools.reconcile.Clues.reopened;
import static org.payledger.tools.reconcile.Clues.row;
import static org.payledger.tools.reconcile.Clues.wonYetWithdrawn;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.payledger.client.model.Net;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.News;
import org.payledger.tools.reconcile.Clue.Row;
import org.payledger.tools.reconcile.Clue.Side;

/** The verdicts on disputes, made of {@link Clues}. */
class JudgeDisputesTest {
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
    void aWonDisputeNeedsItsRowsIfStripeHasBookedThem() {
        Clue opened = disputeIs(News.DISPUTE_OPENED, 300, 0, 1, 300, 120);
        Clue won = disputeIs(News.DISPUTE_WON, 300, 0, 2, -300, 130);
        List<Clue> paid = List.of(OLD, charged(2, 2));
        assertThat(judge(paid, opened, won, dispute(-300), dispute(300))).isEmpty();
        assertThat(judge(paid, opened, won)).isEqualTo("dispute missing in report");
        assertThat(judge(paid, disputeIs(News.DISPUTE_WON, 300, 0, 2, 0, 130))).isEqualTo("dispute missing in report");
        assertThat(judge(paid, opened, won, wonYetWithdrawn(600, 300, 300, 140), dispute(-300)))
                .isEqualTo("dispute differs");
        assertThat(
                judge(paid, opened, won, disputeIs(News.DISPUTE_WON, 600, 0, 4, 0, 140), dispute(-300), dispute(300)))
                .isEqualTo("dispute differs");
        assertThat(judge(paid, disputeIs(News.DISPUTE_OPENED, 300, 0, 0, 300, 120),
                disputeIs(News.DISPUTE_WON, 300, 0, 0, -300, 130))).isEmpty();
    }

    @Test
    void soDoesOneWhoseMovementsMadeNoStep() {
        List<Clue> won = List.of(OLD, charged(2, 2), disputeIs(News.DISPUTE_WON, 300, 0, 0, 0, 120),
                disputeIs(News.DISPUTE_WON, 300, 0, 2, 0, 130));
        assertThat(judge(won, dispute(-300), dispute(300)) + judge(AFTER, won)).isEmpty();
        assertThat(judge(won)).isEqualTo("dispute missing in report");
        List<Clue> lost = List.of(OLD, charged(2, 2), disputeIs(News.DISPUTE_OPENED, 300, 0, 1, 300, 120),
                disputeIs(News.DISPUTE_LOST, 600, 300, 3, 0, 130));
        assertThat(judge(lost, dispute(-300), dispute(300), dispute(-300))).isEmpty();
        assertThat(judge(lost, dispute(-300))).isEqualTo("dispute differs");
    }

    @Test
    void aWithdrawalThatNoFactCountedMayLieInAnEarlierPeriod() {
        List<Clue> heard = List.of(OLD, charged(2, 2), disputeIs(News.DISPUTE_OPENED, 300, 0, 0, 300, 120),
                disputeIs(News.DISPUTE_WON, 300, 0, 2, -300, 250));
        assertThat(judge(AFTER, heard, dispute(300))).isEmpty();
        assertThat(judge(BOTH, heard, dispute(-300), dispute(300))).isEmpty();
        assertThat(judge(BOTH, heard)).isEqualTo("dispute missing in report");
    }

    @Test
    void anOlderDisputeNeedsThePairThatALaterEventOvertook() {
        List<Clue> heard = List.of(OLD, charged(2, 2), disputeIs(News.DISPUTE_OPENED, 300, 0, 1, 300, 120),
                disputeIs(News.DISPUTE_LOST, 600, 300, 3, 0, 250));
        assertThat(judge(AFTER, heard)).as("the findings").isNotEmpty();
    }

    @Test
    void aDisputeThatIsWonAcrossAnEdgeNeedsItsRowsInOnePeriodOrTheOther() {
        List<Clue> heard = List.of(OLD, charged(2, 2), disputeIs(News.DISPUTE_OPENED, 300, 0, 0, 300, 195),
                disputeIs(News.DISPUTE_WON, 300, 0, 2, -300, 205));
        assertThat(judge(BOTH, heard)).isEqualTo("dispute missing in report");
        assertThat(judge(withNeighbours(100, 200), heard) + judge(withNeighbours(200, 400), heard))
                .as("the findings of both periods").isNotEmpty();
    }

    @Test
    void anOvertakenPairNeedsItsRowsThoughItWasListedCloseToAnEdge() {
        for (long listed : List.of(195L, 205L)) {
            List<Clue> heard = List.of(OLD, charged(2, 2), disputeIs(News.DISPUTE_OPENED, 300, 0, 1, 300, 120),
                    disputeIs(News.DISPUTE_LOST, 600, 300, 3, 0, listed));
            assertThat(judge(heard, dispute(-300)) + judge(AFTER, heard)).isEqualTo("dispute excused");
            assertThat(judge(withNeighbours(100, 200), heard, dispute(-300)) + judge(withNeighbours(200, 400), heard))
                    .isNotEmpty();
        }
    }

    /** Other payments' rows show that the neighbouring reports reach far enough. */
    private static Judge withNeighbours(long from, long to) {
        var reach = new Reach();
        for (int others = 0; others < 2; others++) {
            reach.add(((Row) chargeOf(1000, 1)).on(Side.PREVIOUS));
            reach.add(((Row) chargeOf(1000, 500)).on(Side.NEXT));
        }
        return new Judge(new Period(from, to, 10, Set.of(Side.values()), reach));
    }

    @Test
    void aListedWithdrawalMayBeBookedJustAfterThePeriod() {
        List<Clue> paid = List.of(OLD, charged(2, 2));
        assertThat(judge(paid, disputeIs(News.DISPUTE_OPENED, 300, 0, 0, 300, 195))).isEqualTo("dispute excused");
        assertThat(judge(paid, disputeIs(News.DISPUTE_OPENED, 300, 0, 1, 300, 195))).as("the listed withdrawal")
                .isEqualTo("dispute excused");
    }

    @Test
    void aLoweredDisputeNeedsARowOfItsLastAmount() {
        List<Clue> heard = List.of(OLD, charged(2, 2), disputeIs(News.DISPUTE_OPENED, 300, 0, 0, 300, 120),
                disputeIs(News.DISPUTE_LOST, 200, 0, 1, -100, 130));
        assertThat(judge(heard, dispute(-200))).isEmpty();
        assertThat(judge(heard, dispute(-300))).isEqualTo("dispute differs");
    }

    @Test
    void aDisputeThatIsWonTwiceNeedsTheRowsOfBothRounds() {
        Clue opened = disputeIs(News.DISPUTE_OPENED, 300, 0, 1, 300, 120);
        Clue won = disputeIs(News.DISPUTE_WON, 300, 0, 2, -300, 130);
        for (List<Clue> heard : List.of(
                List.of(OLD, charged(2, 2), opened, won, disputeIs(News.DISPUTE_WON, 600, 0, 4, 0, 140)),
                List.of(OLD, charged(2, 2), opened, won, wonYetWithdrawn(600, 300, 300, 135),
                        disputeIs(News.DISPUTE_WON, 600, 0, 4, -300, 140)))) {
            assertThat(judge(heard, dispute(-300), dispute(300), dispute(-300), dispute(300))).isEmpty();
            assertThat(judge(heard, dispute(-300), dispute(300), dispute(-300))).isEqualTo("dispute differs");
        }
    }

    @Test
    void aPeriodMayEndBetweenADisputesSecondWithdrawalAndItsSecondWin() {
        List<Clue> heard = List.of(OLD, charged(2, 2), disputeIs(News.DISPUTE_OPENED, 300, 0, 1, 300, 120),
                disputeIs(News.DISPUTE_WON, 300, 0, 2, -300, 130), wonYetWithdrawn(600, 300, 300, 140),
                disputeIs(News.DISPUTE_WON, 600, 0, 4, -300, 250));
        assertThat(judge(heard, dispute(-300), dispute(300), dispute(-300)) + judge(AFTER, heard, dispute(300)))
                .isEmpty();
        assertThat(judge(heard, dispute(-300), dispute(300))).isEqualTo("dispute differs");
        assertThat(judge(AFTER, heard)).isEqualTo("dispute missing in report");
    }

    @Test
    void aWithdrawalAfterADismissalNeedsItsOwnRow() {
        List<Clue> heard = List.of(OLD, charged(2, 2), disputeIs(News.DISPUTE_OPENED, 300, 0, 0, 300, 120),
                disputeIs(News.DISPUTE_LOST, 300, 300, 0, -300, 130),
                disputeIs(News.DISPUTE_LOST, 300, 100, 2, 200, 140));
        assertThat(judge(heard, dispute(-300), dispute(100))).isEmpty();
        assertThat(judge(heard)).isEqualTo("dispute missing in report");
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
}
