package org.payledger.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.Set;
import java.util.function.Function;

/**
 * One endpoint. In the path, a segment such as {@code {id}} matches any one segment.
 *
 * @param scopes those that let a key in without the permission. The handler must then check that one fits the request
 * @param logged what {@link Request#action} gives its handler to log
 * @param lane the lane of a request, given its target
 * @param readsQuery whether the query is its handler's to check. Otherwise any parameter is refused, unless it is public
 */
public record Route(HttpMethod method, String path, Permission permission, Set<Scope> scopes, Logged logged,
        int maxBodyBytes, Function<String, Lane> lane, boolean readsQuery, Handler handler) {
    /** A connection opens a stream itself, so only a call within one can reach this. */
    static final Handler STREAM = _ -> {
        throw Problem.invalid("a stream cannot hold another");
    };

    /** A route that changes nothing itself. */
    Route(HttpMethod method, String path, Permission permission, int maxBodyBytes, Function<String, Lane> lane,
            boolean readsQuery, Handler handler) {
        this(method, path, permission, Set.of(), Logged.NO, maxBodyBytes, lane, readsQuery, handler);
    }

    boolean isStream() {
        return handler.equals(STREAM);
    }

    @Override
    public String toString() {
        return method + " " + path;
    }
}
