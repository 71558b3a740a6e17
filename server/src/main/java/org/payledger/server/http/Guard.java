package org.payledger.server.http;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks the API key of each request on one connection. It remembers the last, so that most need no hashing. */
final class Guard {
    /** An operator needs these most when no shard answers, and they change nothing. */
    private static final Set<String> DIAGNOSTIC_PATHS = Set.of("/v1/status", "/v1/cluster");

    private final Authenticator authenticator;
    private @Nullable String lastHeader;
    private long lastGeneration;
    private Permission lastGranted = Permission.PUBLIC;

    Guard(Authenticator authenticator) {
        this.authenticator = authenticator;
    }

    /**
     * Judges a request by its head, so that nothing is held for a caller who may not send it.
     *
     * @return whether its key allows it; false if the route needs none, or if this node must look for the key first
     * @throws Problem if the caller may not
     */
    boolean check(Exchange exchange) {
        // The lease is read first, since the keys are at least as new as it is.
        boolean current = authenticator.isCurrent();
        return allows(exchange) && current;
    }

    private boolean allows(Exchange exchange) {
        Permission needed = exchange.endpoint.route().permission();
        if (needed == Permission.PUBLIC) return false;
        Permission granted = granted(header(exchange));
        if (granted != Permission.PUBLIC && !granted.includes(needed)) {
            throw new Problem(403, "forbidden", "this request needs "
                    + (needed == Permission.ADMIN ? "an admin" : "a read-write") + " API key");
        }
        return granted != Permission.PUBLIC;
    }

    /**
     * Looks for a key that {@link #check} could not vouch for, since it may have been created or revoked through
     * another node. Fails on the loop if the caller may not send the request.
     */
    CompletableFuture<?> lookFor(Exchange exchange, EventLoop loop) {
        return authenticator.lookFor(Authenticator.keyIn(header(exchange))).handleAsync((_, failure) -> {
            if (failure != null && !(isDiagnostic(exchange) && allows(exchange))) throw Problem.of(failure);
            if (!allows(exchange)) throw Problem.unauthorized("the API key in Authorization is not valid");
            return true;
        }, loop);
    }

    private static boolean isDiagnostic(Exchange exchange) {
        Route route = exchange.endpoint.route();
        return route.method().equals(HttpMethod.GET) && DIAGNOSTIC_PATHS.contains(route.path());
    }

    static String header(Exchange exchange) {
        String header = exchange.head.header(HttpHeaderNames.AUTHORIZATION);
        if (header == null || !header.regionMatches(true, 0, Authenticator.SCHEME, 0, Authenticator.SCHEME.length())) {
            throw Problem.unauthorized("send an API key in the header Authorization: Bearer <key>");
        }
        return header;
    }

    private Permission granted(String header) {
        long generation = authenticator.generation();
        if (generation != lastGeneration || !isLast(header)) {
            lastGranted = authenticator.permissionOf(Authenticator.keyIn(header));
            lastHeader = header;
            lastGeneration = generation;
        }
        return lastGranted;
    }

    /** Takes the same time wherever the headers differ, since callers behind a proxy share its connections. */
    @SuppressWarnings("ReferenceEquality") // The calls of a stream share one header.
    private boolean isLast(String header) {
        String last = lastHeader;
        if (last == header) return true;
        if (last == null || last.length() != header.length()) return false;
        int difference = 0;
        for (int i = 0; i < header.length(); i++) {
            difference |= last.charAt(i) ^ header.charAt(i);
        }
        return difference == 0;
    }
}
