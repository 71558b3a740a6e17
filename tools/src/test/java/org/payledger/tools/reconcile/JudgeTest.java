package org.payledger.tools.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.tools.reconcile.Clue.Learned;
import org.payledger.tools.reconcile.Clue.Made;
import org.payledger.tools.reconcile.Clue.Part;
import org.payledger.tools.reconcile.Clue.Row;

/** The period is from 100 to 200, and news takes up to 10. */
class JudgeTest {
    private static final Judge JUDGE = new Judge(100, 200, 10);
    private static final Clue NEW = new Made("p", 1000, "USD", 101);
    private static final Clue OLD = new Made("p", 1000, "USD", 1);

    private static Clue collected(long time) {
        return new Learned("p", Part.CHARGE, "", false, 0, time);
    }

    private static Clue refunded(long time) {
        return new Learned("p", Part.REFUND, "re", false, 300, time);
    }

    private static Clue refundFailed(long time) {
        return new Learned("p", Part.REFUND, "re", true, 300, time);
    }

    private static Clue charge(long amount) {
        return new Row("p", Part.CHARGE, "", amount, "USD", 2);
    }

    private static Clue refund(long amount) {
        return new Row("p", Part.REFUND, "re", amount, "USD", 3);
    }

    private static String judge(Clue... clues) {
        return String.join(", ", JUDGE.judge(List.of(clues)).differences().stream()
                .map(one -> Difference.words(one.part()) + " " + Difference.words(one.finding())).toList());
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
        assertThat(judge(NEW, collected(102), new Row("p", Part.CHARGE, "", 1000, "EUR", 2)))
                .isEqualTo("charge differs");
    }

    @Test
    void aRefundImpliesItsChargeAndAFailedOneNetsToNothing() {
        assertThat(judge(NEW, refunded(150), charge(1000), refund(-300))).isEmpty();
        assertThat(judge(NEW, refundFailed(150), charge(1000), refund(-300), refund(300))).isEmpty();
        assertThat(judge(NEW, refundFailed(150), charge(1000), refund(-300))).isEqualTo("refund differs");
        assertThat(judge(NEW, refundFailed(150), charge(1000), refund(-301), refund(301))).isEqualTo("refund differs");
        assertThat(judge(NEW, refunded(150), charge(1000), refund(-300), refund(300))).isEqualTo("refund differs");
        assertThat(judge(NEW, refunded(150), charge(1000), refund(300))).isEqualTo("refund differs");
    }

    @Test
    void theEdgesOfThePeriodAllowForLateNews() {
        assertThat(judge(NEW, collected(205), charge(1000))).isEmpty();
        assertThat(judge(NEW, collected(205))).isEmpty();
        assertThat(judge(NEW, collected(210), charge(1000))).isEqualTo("charge differs");
        assertThat(judge(OLD, collected(2), refunded(150), refundFailed(300), refund(-300))).isEmpty();
        assertThat(judge(OLD, collected(2), refunded(50), refundFailed(150), refund(300))).isEmpty();
        assertThat(judge(OLD, collected(2), refunded(50), refundFailed(150))).isEqualTo("refund missing in report");
        assertThat(judge(OLD, collected(2), charge(1000))).isEqualTo("charge differs");
        assertThat(judge(OLD, collected(2), refunded(110))).isEqualTo("refund missing in report");
        assertThat(JUDGE.judge(List.of(OLD, collected(2), refunded(109)))).isEqualTo(new Judge.Verdict(List.of(), 1));
    }
}
