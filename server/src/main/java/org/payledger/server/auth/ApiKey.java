package org.payledger.server.auth;

import java.util.HexFormat;
import org.payledger.server.http.Permission;

/**
 * What is kept of an API key.
 *
 * @param hash see {@link Secrets#hash}
 * @param created in microseconds since 1970; 0 for the key that the cluster began with
 */
public record ApiKey(String hash, String name, Permission permission, long created) {
    private static final int ID_DIGITS = 16;

    /** Whether the two differ at most in when they were created. */
    boolean isSameAs(ApiKey other) {
        return hash.equals(other.hash) && name.equals(other.name) && permission == other.permission;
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
        return "key_" + hash.substring(0, ID_DIGITS);
    }
}
