package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Recorded;

final class AnomaliesTest extends LedgerScript {
    private final String ann = customer(0, 1000);
    private final String shop = merchant(2);

    @Test
    void anEarlyFactIsAppliedWithItsPaymentAndOnlyThen() {
        Fact dispute = new Fact(Fact.Type.DISPUTE_OPENED, "d", 40);
        assertThat(world.await(gateway.notifyByKey(keyOn(1), dispute))).isEqualTo(Delivery.PARKED);
        submit(keyOn(1), payment(ann, shop, 100, 0));
        assertThat(List.of(balance(shop), balance("disputes:USD"))).containsExactly(60L, 40L);
        sweepAfter(LedgerRules.defaults(1).windowMicros());
        assertThat(balance("disputes:USD")).isEqualTo(40);
        assertThat(openAnomalies()).isEmpty();
    }

    @Test
    void aFactWhosePaymentNeverComesIsListedAfterTheWindow() {
        world.await(gateway.notifyByKey("never", Fact.SUCCEEDED));
        sweepAfter(DAY / 2);
        assertThat(openAnomalies()).isEmpty();
        sweepAfter(DAY / 2);
        assertThat(openAnomalies()).containsExactly(Anomaly.Kind.UNMATCHED);
    }

    @Test
    void contradictionAndExcessAreListedOnceAndStayClosed() {
        Recorded paid = applied(payment(ann, shop, 100, 0));
        for (long amount : new long[]{30, 130, 30, 130}) {
            notify(paid, Fact.Type.REFUND_SUCCEEDED, "r", amount);
        }
        assertThat(openAnomalies()).containsExactlyInAnyOrder(Anomaly.Kind.CONTRADICTION, Anomaly.Kind.EXCESS);
        for (Anomaly.Listed listed : world.await(gateway.anomalies(true, null, 10)).data()) {
            assertThat(world.await(gateway.closeAnomaly(listed.id(), "seen")).orElseThrow().anomaly().note())
                    .isEqualTo("seen");
        }
        notify(paid, Fact.Type.REFUND_SUCCEEDED, "r", 30);
        assertThat(openAnomalies()).isEmpty();
        assertThat(balance(ann)).isEqualTo(1000);
    }

    @Test
    void aPaymentPendingTooLongIsListedUntilAFactComes() {
        Recorded silent = applied(payment(ann, shop, 100, 0));
        world.await(gateway.notify(applied(payment(ann, shop, 100, 0)).id(), Fact.SUCCEEDED));
        sweepAfter(DAY);
        assertThat(openAnomalies()).containsExactly(Anomaly.Kind.PENDING_TOO_LONG);
        world.await(gateway.notify(silent.id(), Fact.FAILED));
        assertThat(openAnomalies()).isEmpty();
    }
}
