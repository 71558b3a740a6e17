package org.payledger.ledger.model;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Fixed;

/**
 * The API key that asked for something, as the digits of its id. It travels beside an operation and is no part of its fingerprint, so
 * another key's retry is a replay. Code that makes no objects passes the number alone.
 */
public record Actor(@Fixed long number) {
    /** The number of nobody, as for a notification or the ledger's own work. */
    public static final long NONE = 0;
    /** What an API key's id starts with. */
    public static final String PREFIX = "key_";
    /** The cluster version from which actors are logged. */
    public static final int SINCE = 8;

    public Actor {
        if (number == NONE) throw new IllegalArgumentException("an actor's number is never 0");
    }

    public static @Nullable Actor of(long number) {
        return number == NONE ? null : new Actor(number);
    }

    public static long numberOf(@Nullable Actor actor) {
        return actor == null ? NONE : actor.number;
    }

    /** The API key's id. */
    public String id() {
        return PREFIX + HexFormat.of().toHexDigits(number);
    }
}
