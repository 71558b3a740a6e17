package org.payledger.ledger.shard.cases;

import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Fact;

/** Something odd about a payment. Its text is part of its identity, so rewording one lists it again. */
public record PaymentCase(Case.Kind kind, String detail) {
    public static final PaymentCase FAILED_AND_SUCCEEDED = new PaymentCase(Case.Kind.CONTRADICTION,
            "reported as both failed and succeeded");
    public static final PaymentCase OVERDUE = new PaymentCase(Case.Kind.PENDING_TOO_LONG,
            "no notification has arrived");
    /** As releases up to 0.3.0 worded it. */
    public static final PaymentCase OLD_EXCESS = new PaymentCase(Case.Kind.EXCESS,
            "refunds and disputes exceed the payment");

    private static final String BESIDES = "; besides, ";

    /** The same with circumstances that cluster version 4 did not state. */
    public PaymentCase besides(String circumstances) {
        return circumstances.isEmpty() ? this : new PaymentCase(kind, detail + BESIDES + circumstances);
    }

    /** As cluster version 4 worded it. */
    PaymentCase bare() {
        int end = detail.lastIndexOf(BESIDES);
        return end < 0 || (kind != Case.Kind.EXCESS && kind != Case.Kind.SECOND_CHARGE)
                ? this
                : new PaymentCase(kind, detail.substring(0, end));
    }

    /** @param ended how many of the payment's charges have failed, which makes each further try a matter of its own */
    public static PaymentCase stillProcessing(int ended) {
        return new PaymentCase(Case.Kind.PENDING_TOO_LONG,
                "the charge began, and has neither succeeded nor failed"
                        + (ended == 0 ? "" : ", after " + ended + " that failed"));
    }

    /** As releases up to 0.3.0 worded it. */
    public static PaymentCase oldAmountsDiffer(Fact part) {
        return new PaymentCase(Case.Kind.CONTRADICTION,
                (part.type().isRefund() ? "refund " : "dispute ") + part.id() + " was reported with different amounts");
    }

    public static PaymentCase amountsDiffer(Fact part) {
        return new PaymentCase(Case.Kind.CONTRADICTION, oldAmountsDiffer(part).detail + ", up to " + part.amount());
    }
}
