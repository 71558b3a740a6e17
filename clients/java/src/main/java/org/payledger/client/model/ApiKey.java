package org.payledger.client.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A credential.
 *
 * @param role {@code read-only}, {@code payments}, {@code read-write} or {@code admin}
 * @param secret given only when the key is created
 * @param scopes the writes that it may make beyond its role, or null if there are none
 * @param maxInFlight how many of its writes may be under way on each thread of a node, or null for any number
 */
public record ApiKey(String id, String name, String role, @Nullable Instant created, @Nullable String secret,
        @Nullable List<String> scopes, @Nullable Integer maxInFlight) {
    /** Leaves the secret out, so that it cannot reach a log. */
    @Override
    public String toString() {
        return id + " (" + name + ", " + role + ")";
    }
}
