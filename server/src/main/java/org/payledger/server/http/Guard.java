package org.payledger.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Checks the API key of each request on one connection. It remembers the last, so that most need no hashing. */
final class Guard {
    private static final String SCHEME = "Bearer ";

    private final Authenticator authenticator;
    private @Nullable String lastHeader;
    private long lastGeneration;
    private Permission lastGranted = Permission.PUBLIC;

    Guard(Authenticator authenticator) {
        this.authenticator = authenticator;
    }

    /** Calls the route's handler if the caller may. */
    CompletableFuture<Response> admit(Route route, Request request) {
        if (route.permission() == Permission.PUBLIC) return route.handler().handle(request);
        String header = request.header(HttpHeaderNames.AUTHORIZATION);
        if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            throw Problem.unauthorized("send an API key in the header Authorization: Bearer <key>");
        }
        Permission granted = granted(header);
        if (granted != Permission.PUBLIC) return call(route, request, granted);
        // The key may have been created a moment ago, through another node.
        return authenticator.lookFor(keyIn(header)).thenComposeAsync(_ -> call(route, request, granted(header)),
                request.eventLoop());
    }

    private Permission granted(String header) {
        long generation = authenticator.generation();
        if (generation != lastGeneration || !isLast(header)) {
            lastGranted = authenticator.permissionOf(keyIn(header));
            lastHeader = header;
            lastGeneration = generation;
        }
        return lastGranted;
    }

    private static String keyIn(String header) {
        return header.substring(SCHEME.length()).strip();
    }

    /** Takes the same time wherever the headers differ, since callers behind a proxy share its connections. */
    private boolean isLast(String header) {
        String last = lastHeader;
        if (last == null || last.length() != header.length()) return false;
        int difference = 0;
        for (int i = 0; i < header.length(); i++) {
            difference |= last.charAt(i) ^ header.charAt(i);
        }
        return difference == 0;
    }

    private static CompletableFuture<Response> call(Route route, Request request, Permission granted) {
        if (granted == Permission.PUBLIC) throw Problem.unauthorized("the API key in Authorization is not valid");
        if (!granted.includes(route.permission())) {
            throw new Problem(403, "forbidden", "this request needs "
                    + (route.permission() == Permission.ADMIN ? "an admin" : "a read-write") + " API key");
        }
        return route.handler().handle(request);
    }
}
