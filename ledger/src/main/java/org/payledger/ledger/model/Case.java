package org.payledger.ledger.model;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Something that an operator should look at. The same matter is listed once, however often it is met.
 *
 * @param subject the payment's id, or the id or key that matched no payment
 * @param note null while it is open
 */
public record Case(Kind kind, String subject, String detail, long created, @Nullable String note) {
    /** Stored by ordinal, so add new ones last. */
    public enum Kind {
        CONTRADICTION, EXCESS, UNMATCHED, UNKNOWN_PAYMENT, PENDING_TOO_LONG, SECOND_CHARGE, UNFOLLOWED, HEALING_GAP,
        STRANDED_SLOTS
    }

    /** The length of its texts. */
    public int characters() {
        return subject.length() + detail.length() + (note == null ? 0 : note.length());
    }

    /** Where a case comes in a listing: the oldest first. */
    public record Rank(long created, Digest digest) {
        public static final Rank BEFORE_ALL = new Rank(0, new Digest(0, 0));
        public static final Comparator<Rank> ORDER = Comparator.comparingLong(Rank::created)
                .thenComparing(rank -> rank.digest.high(), Long::compareUnsigned)
                .thenComparing(rank -> rank.digest.low(), Long::compareUnsigned);
    }

    /** A case and its place. */
    public record Listed(int shard, Digest digest, Case raised) {
        public static final String PREFIX = "exc_";

        public Rank rank() {
            return new Rank(raised.created, digest);
        }

        public String id() {
            HexFormat hex = HexFormat.of();
            return PREFIX + hex.toHexDigits((short) shard) + hex.toHexDigits(digest.high())
                    + hex.toHexDigits(digest.low());
        }
    }

    /** A time in the detail of {@link Kind#STRANDED_SLOTS}. The ledger has no calendar, so it is stored as a number. */
    public static String time(long micros) {
        return "@" + micros;
    }

    /** The detail, with each such {@link #time} as a reader should see it. */
    public String detailWith(LongFunction<String> times) {
        return kind != Kind.STRANDED_SLOTS
                ? detail
                : Pattern.compile("@([0-9]+)").matcher(detail)
                        .replaceAll(time -> times.apply(Long.parseLong(time.group(1))));
    }
}
