package org.payledger.ledger.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.accounts.Payable;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;

/** Stories of a shop with payout terms. */
abstract class TermsScript extends CardScript {
    void setTerms(int delayDays, int reserveBps, int reserveDays) {
        applied(new Operation.SetTerms(shop, new PayoutTerms(delayDays, reserveBps, reserveDays), Metadata.NONE));
    }

    /** The shop's available, delayed, reserved and payable. */
    List<Long> payable() {
        Payable sums = world.await(gateway.payable(shop)).orElseThrow();
        return Stream.of(sums.available(), sums.delayed(), sums.reserved(), sums.payable())
                .map(BigInteger::longValueExact).toList();
    }

    void passDays(int days) {
        for (int day = 0; day < days; day++)
            world.age(DAY);
    }

    /** A customer with funds, whose payments run on a shard. */
    String payer(int shard) {
        return customer(shard, 1_000_000_000);
    }

    Recorded soldOn(int shard, long amount) {
        return applied(payment(payer(shard), shop, amount, 0));
    }

    /** A debit of the shop that runs on a shard, where it has a larger one. */
    Operation debitOn(int shard, long amount) {
        return new Operation.Legs(List.of(new Leg(payer(shard), USD, -amount - 1), new Leg(shop, USD, -amount),
                new Leg(BANK, USD, 2 * amount + 1)), Metadata.NONE);
    }

    void assertRefused(Operation debit) {
        assertThat(reason(submit(debit))).isEqualTo(Refusal.Reason.INSUFFICIENT_FUNDS);
    }
}
