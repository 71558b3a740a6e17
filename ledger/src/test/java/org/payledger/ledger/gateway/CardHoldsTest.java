package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Recorded;

/** A card's hold reserves nothing, and its notices are about its capture. */
final class CardHoldsTest extends CardScript {
    private static final Metadata CART = new Metadata(List.of(new Metadata.Label("cart", "7")));

    private final Operation authorisation = new Operation.Hold("", shop, 1000, USD, 7 * 86_400, CART, "acme");

    @Test
    void aChargeThatNamesAHoldsKeyWaitsForDaysAndConfirmsItsCapture() {
        assertThat(world.await(gateway.notifyByKey("auth", captured("ch", 800), () -> true)))
                .isEqualTo(Delivery.PARKED);
        Recorded hold = value(submit("auth", authorisation));
        assertThat(notify(hold,
                new Notice.Dispute(Charge.own("ch", 800), new Fact(Fact.Type.DISPUTE_OPENED, "dp", 100), 0, 0)))
                .isEqualTo(Delivery.PARKED);
        sweepAfter(3 * DAY);
        assertThat(figures(shop)).containsOnly(0L);
        assertThat(openCases()).isEmpty();

        Recorded payment = applied(new Operation.Capture(hold.id(), 800, 0, Metadata.NONE));
        assertThat(((Cause.Payment) payment.cause()).metadata()).isEqualTo(CART);
        assertThat(figures(shop)).containsExactly(700L, 0L, 0L, 700L);
        assertThat(figures(PROCESSOR)).containsExactly(-800L, 0L, 0L, -800L);
    }

    @Test
    void aChargeThatNamesACapturedHoldConfirmsItsPayment() {
        Recorded hold = value(submit("auth", authorisation));
        applied(new Operation.Capture(hold.id(), 800, 0, Metadata.NONE));
        assertThat(figures(shop)).containsExactly(800L, 800L, 0L, 0L);
        assertThat(world.await(gateway.notifyByKey("auth", captured("ch", 800), () -> true)))
                .isEqualTo(Delivery.APPLIED);
        assertThat(figures(shop)).containsExactly(800L, 0L, 0L, 800L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatAChargeCollectedForAHoldWithNoCaptureIsListedWithItsAmount(boolean expires) {
        Recorded hold = applied(authorisation);
        notify(hold, captured("ch", 800));
        notify(hold, new Notice.Failed(Charge.own("other", 0)));
        if (expires) {
            sweepAfter(8 * DAY);
        } else {
            applied(new Operation.Release(hold.id()));
        }
        assertThat(notify(hold, captured("ch", 800))).isEqualTo(Delivery.UNKNOWN_PAYMENT);
        assertThat(world.await(gateway.cases(true, null, 10)).data()).singleElement()
                .satisfies(listed -> assertThat(listed.raised().detail()).contains("for 800", "no capture"));
        assertThat(figures(shop)).containsOnly(0L);
    }

    @Test
    void aCardsHoldLeavesItsCustomersFundsAloneEvenOnceItHasExpired() {
        String ann = customer(1, 100);
        applied(new Operation.Hold(ann, shop, 30, USD, 86_400, Metadata.NONE));
        applied(new Operation.Hold(ann, shop, 5000, USD, 1, Metadata.NONE, "acme"));
        assertThat(account(ann).available()).isEqualTo(70);
        world.pass(5_000_000);
        assertThat(account(ann).available()).isEqualTo(70);
    }
}
