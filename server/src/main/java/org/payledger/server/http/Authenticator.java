package org.payledger.server.http;

import java.util.concurrent.CompletableFuture;

/** Tells what an API key grants. It is called from every event loop. */
public interface Authenticator {
    /** What the key grants by this node's present knowledge: {@link Permission#PUBLIC} if it is unknown. */
    Permission permissionOf(String key);

    /** Completes once this node knows the key, if it exists. Fails if that cannot be told now. */
    default CompletableFuture<?> lookFor(String key) {
        return CompletableFuture.completedFuture(true);
    }

    /** A number that changes whenever any key does, so that a connection can keep its last answer until then. */
    default long generation() {
        return 0;
    }
}
