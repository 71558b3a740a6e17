package org.payledger.server.http;

import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells what an API key grants. It is called from every event loop. */
public interface Authenticator {
    String SCHEME = "Bearer ";
    /** The parameter of {@code GET /v1/status} with which a holder of the cluster's secret vouches for a key. */
    String VOUCHER = "voucher";

    /** The key in an Authorization header that starts with the scheme. */
    static String keyIn(String header) {
        return header.substring(SCHEME.length()).strip();
    }

    /** What the key grants by this node's present knowledge: {@link Permission#PUBLIC} if it is unknown. */
    Permission permissionOf(String key);

    /** What the key may do beyond that. It never changes while the key is known. */
    default Set<Scope> scopesOf(String key) {
        return Set.of();
    }

    /** How many of the key's writes may be under way on one event loop. It never changes while the key is known. */
    default OptionalInt maxInFlightOf(String key) {
        return OptionalInt.empty();
    }

    /** The number by which records name the key as their actor, or 0 for none. */
    default long numberOf(String key) {
        return 0;
    }

    /** Whether {@link #permissionOf} may be trusted without {@link #lookFor}. It may not after the node was away. */
    default boolean isCurrent() {
        return true;
    }

    /** Completes once this node knows whether the key works. Fails if that cannot be told now. */
    default CompletableFuture<?> lookFor(String key) {
        return CompletableFuture.completedFuture(true);
    }

    /**
     * Like {@link #lookFor}, for a request to revoke the key with an id. A key that has revoked itself is refused, but its
     * holder must still be able to learn whether that binds every node.
     */
    default CompletableFuture<?> lookForRevoker(String key, String id) {
        return lookFor(key);
    }

    /** Whether a key that was good when this node last knew may read the status, though {@link #lookFor} has failed. */
    default boolean mayReadStatusUnconfirmed(String key, @Nullable String voucher) {
        return false;
    }

    /** A number that changes whenever any key does, so that a connection can keep its last answer until then. */
    default long generation() {
        return 0;
    }
}
