package org.payledger.ledger.shard;

import org.payledger.ledger.model.Anomaly;
import org.payledger.ledger.model.Fact;

/** Something odd about a payment. Its text is part of its identity, so rewording one lists it again. */
record Matter(Anomaly.Kind kind, String detail) {
    static final Matter FAILED_AND_SUCCEEDED = new Matter(Anomaly.Kind.CONTRADICTION,
            "reported as both failed and succeeded");
    static final Matter OVERDUE = new Matter(Anomaly.Kind.PENDING_TOO_LONG, "no notification has arrived");
    /** As releases up to 0.3.0 worded it. */
    static final Matter OLD_EXCESS = new Matter(Anomaly.Kind.EXCESS, "refunds and disputes exceed the payment");

    private static final String BESIDES = "; besides, ";

    /** The same with circumstances that cluster version 4 did not state. */
    Matter besides(String circumstances) {
        return circumstances.isEmpty() ? this : new Matter(kind, detail + BESIDES + circumstances);
    }

    /** As cluster version 4 worded it. */
    Matter bare() {
        int end = detail.lastIndexOf(BESIDES);
        return end < 0 || (kind != Anomaly.Kind.EXCESS && kind != Anomaly.Kind.SECOND_CHARGE)
                ? this
                : new Matter(kind, detail.substring(0, end));
    }

    /** @param ended how many of the payment's charges have failed, which makes each further try a matter of its own */
    static Matter stillProcessing(int ended) {
        return new Matter(Anomaly.Kind.PENDING_TOO_LONG,
                "the charge began, and has neither succeeded nor failed"
                        + (ended == 0 ? "" : ", after " + ended + " that failed"));
    }

    /** As releases up to 0.3.0 worded it. */
    static Matter oldAmountsDiffer(Fact part) {
        return new Matter(Anomaly.Kind.CONTRADICTION,
                (part.type().isRefund() ? "refund " : "dispute ") + part.id() + " was reported with different amounts");
    }

    static Matter amountsDiffer(Fact part) {
        return new Matter(Anomaly.Kind.CONTRADICTION, oldAmountsDiffer(part).detail + ", up to " + part.amount());
    }
}
