package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.ledger.gateway.LedgerScript.DAY;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.accounts.PrerequisiteFetcher;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Recorded;

/** When a key's earlier uses are searched for, counted in the rows that are read. */
final class EarlierUsesTest {
    private static final int PAST_PERIODS = 5;
    private static final List<Notice> NOTICES = List.of(Notice.of(Fact.SUCCEEDED),
            Notice.of(new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 1)),
            Notice.of(new Fact(Fact.Type.DISPUTE_OPENED, "d", 1)));

    private final OneShard ledger = new OneShard();

    /** Periods go by the calendar, so one ends during these days. */
    @Test
    void aLedgerInWhichNoKeyCanHaveExpiredNeverSearches() {
        for (int day = 0; day < 31; day++) {
            ledger.pay("order-" + day, 100);
            sendAll("order-" + day, Delivery.APPLIED);
            ledger.sweepAfter(DAY + DAY / 32);
        }
        assertThat(ledger.useReads).isZero();
    }

    @Test
    void neitherAPaymentNorANoticeThatNamesAnIdSearches() {
        age();
        Recorded payment = ledger.pay("order", 100);
        NOTICES.forEach(notice -> assertThat(ledger.notify(payment, notice)).isEqualTo(Delivery.APPLIED));
        assertThat(ledger.useReads).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void allNoticesThatNameAPaymentsKeyShareOneSearch(boolean someComeFirst) {
        age();
        if (someComeFirst) sendAll("order", Delivery.PARKED);
        ledger.pay("order", 100);
        sendAll("order", Delivery.APPLIED);
        ledger.sweepAfter(30 * DAY);
        sendAll("order", Delivery.APPLIED);
        assertThat(ledger.await(ledger.gateway.hasEndedUse("order"))).isFalse();
        assertThat(ledger.useReads).isEqualTo(PAST_PERIODS);
    }

    @Test
    void allNoticesThatNameAReusedKeyShareOneSearch() {
        age();
        ledger.pay("old-0", 100);
        sendAll("old-0", Delivery.UNKNOWN_PAYMENT);
        assertThat(ledger.useReads).isEqualTo(PAST_PERIODS + 1);
    }

    @Test
    void whatASearchFoundEndsWithTheUseHoweverLateItWasMade() {
        age();
        ledger.pay("order", 100);
        ledger.sweepAfter(31 * DAY);
        sendAll("order", Delivery.APPLIED);
        ledger.sweepAfter(2 * DAY);
        ledger.pay("order", 100);
        sendAll("order", Delivery.UNKNOWN_PAYMENT);
    }

    private void age() {
        for (int period = 0; period < PAST_PERIODS; period++) {
            ledger.pay("old-" + period, 1);
            ledger.sweepAfter(33 * DAY);
        }
    }

    private void sendAll(String key, Delivery expected) {
        for (Notice notice : NOTICES) {
            assertThat(ledger.await(ledger.gateway.notifyByKey(key, notice, PrerequisiteFetcher.ALWAYS)))
                    .isEqualTo(expected);
        }
    }
}
