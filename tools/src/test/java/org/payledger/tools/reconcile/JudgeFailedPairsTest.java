package org.payledger.tools.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.reconcile.Clues.NEW;
import static org.payledger.tools.reconcile.Clues.OLD;
import static org.payledger.tools.reconcile.Clues.begun;
import static org.payledger.tools.reconcile.Clues.collected;
import static org.payledger.tools.reconcile.Clues.judge;
import static org.payledger.tools.reconcile.Clues.newsOf;
import static org.payledger.tools.reconcile.Clues.refund;
import static org.payledger.tools.reconcile.Clues.refundCameBack;
import static org.payledger.tools.reconcile.Clues.refunded;
import static org.payledger.tools.reconcile.Clues.rowOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.client.model.Net;
import org.payledger.tools.reconcile.Clue.Category;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.News;
import org.payledger.tools.reconcile.Clue.Place;
import org.payledger.tools.reconcile.Clue.Row;

/** The verdicts on what succeeded and then failed within one period, made of {@link Clues}. */
class JudgeFailedPairsTest {
    @Test
    void aRefundThatSucceededAndFailedNeedsBothRows() {
        List<Clue> heard = List.of(OLD, collected(2), refunded(130), refundCameBack(150));
        assertThat(judge(heard, refund(-300), refund(300))).isEmpty();
        assertThat(judge(heard)).as("the findings without both rows").isNotEmpty();
    }

    @Test
    void aDebitThatSucceededAndBouncedNeedsBothRows() {
        List<Clue> heard = List.of(NEW, newsOf("ch", News.PAYMENT_SUCCEEDED, 1000, 0, 130),
                newsOf("ch", News.PAYMENT_FAILED, 0, 1000, 150));
        assertThat(judge(heard, rowOf("ch", 1000), rowOf("ch", -1000))).isEmpty();
        assertThat(judge(heard)).as("the findings without both rows").isNotEmpty();
    }

    private static Clue ofStripesRefund(News news, long toPayer, long time) {
        return new Learned("p", "", true, news, "re", "", 300, 0, "ch", 1000, 700, 102, List.of(new Net("c", toPayer)),
                time);
    }

    @Test
    void aRefundThatWasHeardOfOnlyAsFailedMayNeedBothRows() {
        List<Clue> heard = List.of(NEW, newsOf("ch", News.PAYMENT_SUCCEEDED, 700, 300, 120), rowOf("ch", 700),
                ofStripesRefund(News.REFUND_FAILED, 0, 150));
        assertThat(judge(heard, refund(-300), refund(300))).isEmpty();
        assertThat(judge(heard)).isEqualTo("refund undecided");
    }

    @Test
    void aDebitNeedsBothRowsThoughItsSuccessCameLast() {
        List<Clue> heard = List.of(NEW, begun(130), newsOf("ch", News.PAYMENT_FAILED, 0, 1000, 150),
                newsOf("ch", News.PAYMENT_FAILED, 1000, 0, 160));
        assertThat(judge(heard, rowOf("ch", 1000), rowOf("ch", -1000))).isEmpty();
        assertThat(judge(heard)).isEqualTo("charge missing in report");
    }

    @Test
    void aReleaseThatWasCountedAndTakenBackNeedsOnlyItsOwnRow() {
        List<Clue> heard = List.of(NEW, newsOf("ch", News.PAYMENT_SUCCEEDED, 700, 300, 120), rowOf("ch", 1000),
                ofStripesRefund(News.REFUND_SUCCEEDED, 300, 130), ofStripesRefund(News.REFUND_FAILED, -300, 150));
        assertThat(judge(heard, release("re"))).isEmpty();
        assertThat(judge(heard, release("another"))).isEqualTo("refund missing in report");
    }

    private static Clue release(String id) {
        return new Row("p", Category.PARTIAL_CAPTURE_REVERSAL, "", id, -300, "USD", "ch", "", 0, new Place(0, 2));
    }

    /** The release had been recorded as a refund, so that refund fails with the charge. */
    @Test
    void anAuthorisationThatWasReleasedNeedsNoRows() {
        Clue recorded = new Learned("p", "", true, News.REFUND_REQUESTED, "re", "", 1000, 0, "", 0, 0, 0,
                List.of(new Net("c", 1000)), 130);
        Clue voided = new Learned("p", "", true, News.REFUND_FAILED, "re", "", 1000, 0, "ch", 1000, 0, 0, List.of(),
                150);
        assertThat(judge(List.of(NEW, recorded, newsOf("ch", News.PAYMENT_FAILED, 0, 0, 150), voided))).isEmpty();
    }
}
