package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;

final class KeysTest extends LedgerScript {
    private final String ann = customer(0, 1000);
    private final String bob = customer(1, 1000);
    private final String shop = merchant(2);

    @Test
    void theSameKeyWithAnotherPayerOnAnotherShardIsRejected() {
        Recorded first = value(submit("k", payment(ann, shop, 100, 3)));
        assertThat(reason(submit("k", payment(bob, shop, 100, 3)))).isEqualTo(Refusal.Reason.IDEMPOTENCY_KEY_REUSED);
        assertThat(submit("k", payment(ann, shop, 100, 3))).isEqualTo(new Outcome.Applied<>(first, true));
        assertThat(List.of(balance(ann), balance(bob), balance(shop))).containsExactly(900L, 1000L, 97L);
    }

    @Test
    void aRefusalStandsAfterItsCauseHasGone() {
        Operation operation = payment(ann, shop, 1500, 0);
        assertThat(reason(submit("k", operation))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        applied(transfer("funding:USD", ann, 1000));
        Outcome<Recorded> again = submit("k", operation);
        assertThat(reason(again)).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        assertThat(again.replayed()).isTrue();
        assertThat(reason(world.await(gateway.findByKey("k")).orElseThrow()))
                .isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void aTaggedKeyNeedsOnlyItsPayersShard() {
        applied(payment(ann, shop, 1, 1));
        IntStream.range(1, 4).forEach(shard -> world.setReachable(shard, false));
        assertThat(value(submit("{" + ann + "}1", payment(ann, shop, 5, 1))).shard()).isZero();
    }

    @Test
    void aRetryGoesToTheReservedShardAfterThePayerHasMoved() {
        Recorded first = value(submit(keyOn(0), payment(ann, shop, 100, 0)));
        world.await(gateway.moveSlots(0, SlotMap.SLOTS / 4, 3));
        Gateway informed = new Gateway(world.newPort(), LedgerRules.defaults(1),
                () -> SlotMap.even(4).assign(0, SlotMap.SLOTS / 4, 3));
        assertThat(world.await(informed.submit(keyOn(0), payment(ann, shop, 100, 0))))
                .isEqualTo(new Outcome.Applied<>(first, true));
        assertThat(value(world.await(informed.submit("next", payment(ann, shop, 900, 0)))).shard()).isEqualTo(3);
        assertThat(balance(ann)).isZero();
    }

    @Test
    void aReservationThatWasNeverExecutedExpiresAfterItsWindow() {
        world.setReachable(0, false);
        assertThatThrownBy(() -> submit(keyOn(1), payment(ann, shop, 100, 0))).isInstanceOf(Unavailable.class);
        world.setReachable(0, true);
        world.pass(DAY + 1_000_000);
        assertThat(reason(submit(keyOn(1), payment(ann, shop, 100, 0))))
                .isEqualTo(Refusal.Reason.IDEMPOTENCY_KEY_EXPIRED);
        assertThat(balance(ann)).isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {23, 25, 20 * 24, 31 * 24})
    void aKeyIsKeptForItsRetentionAfterALateResult(int hours) {
        Operation operation = payment(ann, shop, 100, 0);
        world.setReachable(0, false);
        assertThatThrownBy(() -> submit(keyOn(1), operation)).isInstanceOf(Unavailable.class);
        world.setReachable(0, true);
        world.age(hours * DAY / 24);
        submit(keyOn(1), operation);
        Outcome<Recorded> result = submit(keyOn(1), operation);
        world.age(30 * DAY);
        assertThat(submit(keyOn(1), operation)).isEqualTo(result);
        assertThat(balance(ann)).isEqualTo(hours < 24 ? 900 : 1000);
        world.age(3 * DAY);
        assertThat(submit(keyOn(1), payment(bob, shop, 7, 0))).isInstanceOf(Outcome.Applied.class);
    }

    @Test
    void aKeyIsKeptForItsRetentionAndItsPaymentForEver() {
        Recorded first = value(submit("k", payment(ann, shop, 100, 0)));
        world.age(31 * DAY);
        assertThat(value(submit("k", payment(ann, shop, 100, 0)))).isEqualTo(first);
        world.age(2 * DAY);
        assertThat(submit("k", payment(bob, shop, 7, 0)).replayed()).isFalse();
        assertThat(notify(first, Fact.Type.REFUND_SUCCEEDED, "r", 40)).isEqualTo(Delivery.APPLIED);
        assertThat(List.of(balance(ann), balance(bob))).containsExactly(940L, 993L);
    }
}
