package org.payledger.tools.processor.model;

import java.util.Locale;

/**
 * One thing that happened to a charge.
 *
 * @param subject the refund's or dispute's id; empty for a fact about the payment itself
 * @param amount the refund's, dispute's or charge's amount
 */
public record Fact(Kind kind, String subject, long amount) {
    /** The parts of a payment that move independently. */
    public enum Part {
        PAYMENT, REFUND, DISPUTE
    }

    /** Within a part, a later constant supersedes an earlier one. */
    public enum Kind {
        PAYMENT_FAILED(Part.PAYMENT, "failed"),
        PAYMENT_SUCCEEDED(Part.PAYMENT, "succeeded"),
        REFUND_SUCCEEDED(Part.REFUND, "succeeded"),
        REFUND_FAILED(Part.REFUND, "failed"),
        DISPUTE_OPENED(Part.DISPUTE, "open"),
        DISPUTE_LOST(Part.DISPUTE, "lost"),
        DISPUTE_WON(Part.DISPUTE, "won");

        private final Part part;
        private final String status;
        private final String wireName = name().toLowerCase(Locale.ROOT).replace('_', '.');

        Kind(Part part, String status) {
            this.part = part;
            this.status = status;
        }

        public Part part() {
            return part;
        }

        /** The status that a look-up shows for the part after this fact. */
        public String status() {
            return status;
        }

        /** A notification's {@code type}, such as {@code refund.failed}. */
        public String wireName() {
            return wireName;
        }

        /** The fact that leaves a part in the given status. */
        public static Kind of(Part part, String status) {
            for (Kind kind : values()) {
                if (kind.part == part && kind.status.equals(status)) return kind;
            }
            throw new IllegalArgumentException("no " + part + " has the status " + status);
        }
    }
}
