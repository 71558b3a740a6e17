package org.payledger.ledger.model;

/**
 * All that a payment's money depends on.
 *
 * @param uncaptured the part of the payment that its charge has not collected
 */
public record PaymentTotals(Facts.Status status, long uncaptured, Deductions deductions) {
    public static final PaymentTotals NONE = new PaymentTotals(Facts.Status.PENDING, 0, Deductions.NONE);
}
