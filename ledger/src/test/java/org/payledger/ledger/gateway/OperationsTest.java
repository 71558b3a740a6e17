package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.Sequel;

final class OperationsTest extends LedgerScript {
    private final String ann = create("ann", AccountKind.CUSTOMER, USD, 1000, 50);
    private final String shop = create("shop", AccountKind.MERCHANT, USD, 0, 0);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ann    | shop   | 1050 | USD |
            ann    | shop   | 1051 | USD | INSUFFICIENT_FUNDS
            nobody | shop   |    1 | USD | ACCOUNT_NOT_FOUND
            ann    | nobody |    1 | USD | ACCOUNT_NOT_FOUND
            shop   | shop   |    1 | USD | WRONG_ACCOUNT_KIND
            ann    | ann    |    1 | USD | WRONG_ACCOUNT_KIND
            ann    | shop   |    1 | EUR | CURRENCY_MISMATCH
            """)
    void paymentRules(String customer, String merchant, long amount, String currency,
            Refusal.@Nullable Reason expected) {
        Outcome<Recorded> outcome = submit(
                new Operation.Payment(customer, merchant, amount, 0, currency, Metadata.NONE));
        assertThat(outcome instanceof Outcome.Refused ? reason(outcome) : null).isEqualTo(expected);
        assertThat(balance(shop)).isEqualTo(expected == null ? amount : 0);
    }

    @Test
    void anAccountIsCreatedOnceWithOneDefinition() {
        AccountDefinition same = new AccountDefinition(ann, AccountKind.CUSTOMER, USD, 1000, 50);
        assertThat(world.await(gateway.createAccount(same))).isEqualTo(new Outcome.Applied<>(same, true));
        assertThat(reason(
                world.await(gateway.createAccount(new AccountDefinition(ann, AccountKind.CUSTOMER, USD, 1, 50)))))
                .isEqualTo(Refusal.Reason.ACCOUNT_EXISTS);
        assertThat(balance("funding:USD")).isEqualTo(-1000);
    }

    @Test
    void aHoldReservesFundsAndEndsOnce() {
        TransactionId hold = applied(new Operation.Hold(ann, shop, 800, USD, 60, Metadata.NONE)).id();
        assertThat(account(ann).available()).isEqualTo(250);
        assertThat(reason(submit(payment(ann, shop, 251, 0)))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        assertThat(reason(submit(new Operation.Capture(hold, 801, 0, Metadata.NONE))))
                .isEqualTo(Refusal.Reason.CAPTURE_EXCEEDS_HOLD);
        applied(new Operation.Capture(hold, 300, 10, Metadata.NONE));
        assertThat(reason(submit(new Operation.Release(hold)))).isEqualTo(Refusal.Reason.HOLD_ENDED);
        assertThat(account(ann).available()).isEqualTo(750);
        assertThat(balance(shop)).isEqualTo(290);
    }

    @Test
    void aHoldExpiresByItself() {
        TransactionId hold = applied(new Operation.Hold(ann, shop, 800, USD, 60, Metadata.NONE)).id();
        sweepAfter(60_000_000);
        assertThat(account(ann).held()).isZero();
        assertThat(world.await(gateway.find(hold)).orElseThrow().sequel()).isEqualTo(new Sequel.Released(true));
    }

    @Test
    void legsInTwoCurrenciesPostTogetherOrNotAtAllAndReverseOnce() {
        String euros = create("ann-eur", AccountKind.CUSTOMER, "EUR", 0, 0);
        String desk = create("desk-eur", AccountKind.MERCHANT, "EUR", 90, 0);
        Function<Long, Operation> exchange = amount -> new Operation.Legs(
                List.of(new Leg(ann, USD, -100), new Leg(shop, USD, 100),
                        new Leg(desk, "EUR", -amount), new Leg(euros, "EUR", amount)),
                Metadata.NONE);
        assertThat(reason(submit(exchange.apply(91L)))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        Operation reversal = new Operation.Reversal(applied(exchange.apply(90L)).id(), Metadata.NONE);
        assertThat(List.of(balance(ann), balance(euros))).containsExactly(900L, 90L);
        applied(reversal);
        assertThat(reason(submit(reversal))).isEqualTo(Refusal.Reason.ALREADY_REVERSED);
        assertThat(List.of(balance(ann), balance(euros))).containsExactly(1000L, 0L);
    }

    @Test
    void aRefundsIdIsUsedByOneRequestEvenIfItsNoticeCameFirst() {
        Recorded paid = applied(payment(ann, shop, 100, 0));
        notify(paid, Fact.Type.REFUND_SUCCEEDED, "re_1", 30);
        Operation refund = new Operation.Refund(paid.id(), "re_1", 30, Metadata.NONE);
        applied(refund);
        assertThat(reason(submit(refund))).isEqualTo(Refusal.Reason.REFUND_EXISTS);
        assertThat(balance(shop)).isEqualTo(70);
    }

    @Test
    void aMerchantsRefundMustFitAndItsNoticeMovesNothing() {
        Recorded paid = applied(payment(ann, shop, 100, 0));
        applied(new Operation.Refund(paid.id(), "re_1", 60, Metadata.NONE));
        notify(paid, Fact.Type.REFUND_SUCCEEDED, "re_1", 60);
        assertThat(reason(submit(new Operation.Refund(paid.id(), "", 41, Metadata.NONE))))
                .isEqualTo(Refusal.Reason.REFUND_EXCEEDS_PAYMENT);
        assertThat(reason(submit(new Operation.Refund(paid.id(), "re_1", 5, Metadata.NONE))))
                .isEqualTo(Refusal.Reason.REFUND_EXISTS);
        applied(transfer(shop, "funding:USD", 35));
        assertThat(reason(submit(new Operation.Refund(paid.id(), "", 6, Metadata.NONE))))
                .isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
        assertThat(List.of(balance(ann), balance(shop))).containsExactly(960L, 5L);
    }
}
