package org.payledger.server.auth;

import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.ledger.model.Actor;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Scope;

/**
 * What is kept of an API key.
 *
 * @param hash see {@link Secrets#hash}
 * @param scopes in their order, or null if it has none
 * @param maxInFlight how many of its writes may be under way on one event loop, or null for any number
 * @param created in microseconds since 1970; 0 for the key that the cluster began with
 */
public record ApiKey(String hash, String name, Permission permission, long created,
        @Since(8) @Nullable List<Scope> scopes, @Since(8) @Nullable Integer maxInFlight) {
    private static final int ID_DIGITS = 16;

    public ApiKey(String hash, String name, Permission permission, long created) {
        this(hash, name, permission, created, null, null);
    }

    /** Whether the two differ at most in when they were created. */
    boolean isSameAs(ApiKey other) {
        return hash.equals(other.hash) && name.equals(other.name) && permission == other.permission
                && Objects.equals(scopes, other.scopes) && Objects.equals(maxInFlight, other.maxInFlight);
    }

    boolean isAdmin() {
        return permission == Permission.ADMIN;
    }

    /** The digits of its id, as a number. */
    long number() {
        return numberOf(hash);
    }

    static long numberOf(String hash) {
        return HexFormat.fromHexDigitsToLong(hash, 0, ID_DIGITS);
    }

    public String id() {
        return idOf(hash);
    }

    public static String idOf(String hash) {
        return Actor.PREFIX + hash.substring(0, ID_DIGITS);
    }
}
