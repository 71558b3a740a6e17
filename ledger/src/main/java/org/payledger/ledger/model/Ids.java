package org.payledger.ledger.model;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Transaction ids as text: a prefix, then shard, position, stamp and a check of 32 bits in 32 hex digits. An id that has
 * a {@linkplain TransactionId#keyPrefix key's prefix} ends with that in 16 more.
 */
public final class Ids {
    public static final String PAYMENT = "pay_";
    public static final String TRANSFER = "trf_";
    public static final String HOLD = "hold_";
    public static final String OTHER = "txn_";

    private static final byte[] HEX = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);
    private static final int DIGITS = 32;
    private static final int KEYED_DIGITS = 48;

    private final long ledgerId;

    public Ids(LedgerRules rules) {
        ledgerId = rules.ledgerId();
    }

    public String format(Recorded recorded) {
        return format(switch (recorded.cause()) {
            case Cause.Payment _ -> PAYMENT;
            case Cause.Transfer _ -> TRANSFER;
            case Cause.Hold _ -> HOLD;
            default -> OTHER;
        }, recorded.id());
    }

    public String format(String prefix, TransactionId id) {
        return new String(ascii(prefix, id), StandardCharsets.ISO_8859_1);
    }

    /** The bytes of {@link #format}. */
    public byte[] ascii(String prefix, TransactionId id) {
        int at = prefix.length();
        boolean keyed = id.keyPrefix() != KeyHash.NO_PREFIX;
        byte[] text = new byte[at + (keyed ? KEYED_DIGITS : DIGITS)];
        for (int i = 0; i < at; i++) {
            text[i] = (byte) prefix.charAt(i);
        }
        long place = (long) id.shard() << 48 | id.position();
        writeHex(text, at, place);
        writeHex(text, at + DIGITS / 2, tail(prefix, place, id.stamp(), id.keyPrefix()));
        if (keyed) writeHex(text, at + DIGITS, id.keyPrefix());
        return text;
    }

    private static void writeHex(byte[] text, int at, long value) {
        for (int i = 0; i < DIGITS / 2; i++) {
            text[at + i] = HEX[(int) (value >>> (60 - 4 * i)) & 0xF];
        }
    }

    /** The part of an id that the transaction which replaces a lost one has too. Any other text is returned whole. */
    public static String partThatSurvivesALoss(String text) {
        int digits = text.length() - text.indexOf('_') - 1;
        return digits == KEYED_DIGITS ? text.substring(text.length() - (KEYED_DIGITS - DIGITS)) : text;
    }

    /** The {@link #partThatSurvivesALoss} of every id that this key has made since 0.4.0. */
    public static String partThatShows(KeyHash key) {
        return HexFormat.of().toHexDigits(key.prefix());
    }

    /** The id of a payment or of a hold, either of which a notice may name, or else null. */
    public @Nullable TransactionId parseNotified(String text) {
        return parse(text.startsWith(HOLD) ? HOLD : PAYMENT, text);
    }

    /** The id, whatever its prefix, or null if this ledger did not issue it. */
    public @Nullable TransactionId parse(String text) {
        return parse(text.substring(0, text.indexOf('_') + 1), text);
    }

    /** The id, or null if this ledger did not issue it with this prefix. */
    public @Nullable TransactionId parse(String prefix, String text) {
        int at = prefix.length();
        boolean keyed = text.length() == at + KEYED_DIGITS;
        if ((!keyed && text.length() != at + DIGITS) || !text.startsWith(prefix)) return null;
        // A branch for each digit would be guessed wrong a third of the time.
        int faults = 0;
        for (int i = at; i < text.length(); i++) {
            int digit = text.charAt(i);
            faults |= ((digit - '0') | ('9' - digit)) & ((digit - 'a') | ('f' - digit));
        }
        if (faults < 0) return null;
        long place = HexFormat.fromHexDigitsToLong(text, at, at + DIGITS / 2);
        long tail = HexFormat.fromHexDigitsToLong(text, at + DIGITS / 2, at + DIGITS);
        int stamp = (int) (tail >>> 32);
        long position = place << 16 >>> 16;
        long key = keyed ? HexFormat.fromHexDigitsToLong(text, at + DIGITS, at + KEYED_DIGITS) : KeyHash.NO_PREFIX;
        if (position == 0 || (keyed && key == KeyHash.NO_PREFIX) || tail != tail(prefix, place, stamp, key))
            return null;
        return new TransactionId((int) (place >>> 48), position, stamp, key);
    }

    private long tail(String prefix, long place, int stamp, long keyPrefix) {
        long check = Hashes.mix(Hashes.mix(Hashes.mix(ledgerId + prefix.hashCode()) + place) + stamp);
        if (keyPrefix != KeyHash.NO_PREFIX) check = Hashes.mix(check + keyPrefix);
        return (long) stamp << 32 | check >>> 32;
    }
}
