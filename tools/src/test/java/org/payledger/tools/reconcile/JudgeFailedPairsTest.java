package org.payledger.tools.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.reconcile.Clues.NEW;
import static org.payledger.tools.reconcile.Clues.OLD;
import static org.payledger.tools.reconcile.Clues.collected;
import static org.payledger.tools.reconcile.Clues.judge;
import static org.payledger.tools.reconcile.Clues.newsOf;
import static org.payledger.tools.reconcile.Clues.refund;
import static org.payledger.tools.reconcile.Clues.refundCameBack;
import static org.payledger.tools.reconcile.Clues.refunded;
import static org.payledger.tools.reconcile.Clues.rowOf;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.tools.reconcile.Clue.News;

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
}
