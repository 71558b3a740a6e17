package org.payledger.ledger.model;

import java.math.BigInteger;
import java.util.List;
import org.payledger.codec.Exact;

/** A payment as it was made, and the function from its facts to its money. */
public record PaymentTerms(String customer, String merchant, long amount, long fee, String currency) {
    /** The payment's net for each of its four accounts. They sum to zero. */
    public record Shares(long customer, long merchant, long fees, long disputes) {
        public Shares minus(Shares other) {
            return new Shares(customer - other.customer, merchant - other.merchant, fees - other.fees,
                    disputes - other.disputes);
        }
    }

    public static PaymentTerms of(Order.Payment order) {
        return new PaymentTerms(order.customer(), order.merchant(), order.amount(), order.fee(), order.currency());
    }

    /** Reads the terms from a payment's entries. */
    public static PaymentTerms of(Recorded payment) {
        List<Entry> entries = payment.entries();
        Entry customer = entries.get(0);
        return new PaymentTerms(customer.account(), entries.get(1).account(), -customer.amount(),
                entries.get(2).amount(), customer.currency());
    }

    public Shares shares(Facts facts) {
        return shares(facts.totals());
    }

    public Shares shares(PaymentTotals totals) {
        Deductions sums = totals.deductions();
        long returned = totals.status() == Facts.Status.FAILED
                ? amount
                : Math.min(amount, totals.uncaptured() + capped(sums.refunded()) + capped(sums.lost()));
        long held = Math.min(amount - returned, capped(sums.open()));
        long undone = returned + held;
        long feeKept = undone == 0
                ? fee
                : fee - BigInteger.valueOf(fee).multiply(BigInteger.valueOf(undone)).divide(BigInteger.valueOf(amount))
                        .longValueExact();
        return new Shares(returned - amount, amount - undone - feeKept, feeKept, held);
    }

    /** Customer, merchant and fees, even if zero, and then disputes unless it is zero. */
    public List<Leg> legs(Shares shares) {
        Leg first = new Leg(customer, currency, shares.customer);
        Leg second = new Leg(merchant, currency, shares.merchant);
        Leg third = new Leg(Accounts.fees(currency), currency, shares.fees);
        return shares.disputes == 0
                ? List.of(first, second, third)
                : List.of(first, second, third, new Leg(Accounts.disputes(currency), currency, shares.disputes));
    }

    /** The entries that take the payment from some totals to others. */
    public List<Leg> change(PaymentTotals from, PaymentTotals to) {
        Shares before = shares(from);
        Shares after = shares(to);
        return after.equals(before)
                ? List.of()
                : legs(after.minus(before)).stream().filter(leg -> leg.amount() != 0).toList();
    }

    /** A sum of refunds or disputes, up to the payment's amount. */
    public long capped(Exact sum) {
        return sum.fitsLong() ? Math.min(amount, sum.longValueExact()) : amount;
    }
}
