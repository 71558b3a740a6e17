package org.payledger.server.http;

import java.util.concurrent.CompletableFuture;

/** Tells what an API key grants. It is called from every event loop. */
public interface Authenticator {
    String SCHEME = "Bearer ";

    /** The key in an Authorization header that starts with the scheme. */
    static String keyIn(String header) {
        return header.substring(SCHEME.length()).strip();
    }

    /** What the key grants by this node's present knowledge: {@link Permission#PUBLIC} if it is unknown. */
    Permission permissionOf(String key);

    /** Whether {@link #permissionOf} may be trusted without {@link #lookFor}. It may not after the node was away. */
    default boolean isCurrent() {
        return true;
    }

    /** Completes once this node knows whether the key works. Fails if that cannot be told now. */
    default CompletableFuture<?> lookFor(String key) {
        return CompletableFuture.completedFuture(true);
    }

    /** A number that changes whenever any key does, so that a connection can keep its last answer until then. */
    default long generation() {
        return 0;
    }
}
