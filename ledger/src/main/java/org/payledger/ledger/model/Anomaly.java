package org.payledger.ledger.model;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Something that an operator should look at. The same matter is listed once, however often it is met.
 *
 * @param subject the payment's id, or the id or key that matched no payment
 * @param note null while it is open
 */
public record Anomaly(Kind kind, String subject, String detail, long created, @Nullable String note) {
    public enum Kind {
        CONTRADICTION, EXCESS, UNMATCHED, UNKNOWN_PAYMENT, PENDING_TOO_LONG
    }

    /** An anomaly and its place. */
    public record Listed(int shard, Digest digest, Anomaly anomaly) {
        public static final String PREFIX = "exc_";

        public String id() {
            HexFormat hex = HexFormat.of();
            return PREFIX + hex.toHexDigits((short) shard) + hex.toHexDigits(digest.high())
                    + hex.toHexDigits(digest.low());
        }
    }
}
