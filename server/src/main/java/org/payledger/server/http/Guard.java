package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.server.fairness.Share;

/**
 * Checks the API keys of one event loop's requests. It judges each by its head, so that nothing is held for a caller who
 * may not send it, and again after each wait.
 */
final class Guard {
    /** An operator needs it most when no shard answers, and it changes nothing. */
    private static final String STATUS = "/v1/status";
    private static final String REVOCATION = "/v1/api_keys/{id}";
    private static final long CONFIRMED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An Authorization header, and what it granted in one generation of the keys. */
    @SuppressWarnings("ArrayRecordComponent") // It is never written to.
    record Credential(byte[] header, String key, long actor, Grant granted, long generation) {
        /**
         * False if this node does not know the key.
         *
         * @throws Problem if the key grants too little
         */
        boolean allows(Route route) {
            if (isKnown()) granted.require(route.permission(), route.scopes());
            return isKnown();
        }

        boolean isKnown() {
            return granted.role() != Permission.PUBLIC;
        }
    }

    private final Authenticator authenticator;
    /** The good credentials by key. Connections share them, so that they stay in the cache. */
    private final Map<String, Credential> shared = new HashMap<>();
    private long sharedGeneration;
    private long checkedNanos;
    private boolean current;

    Guard(Authenticator authenticator) {
        this.authenticator = authenticator;
    }

    /** Whether the keys may be trusted for requests that had arrived by a time. One answer serves all of them. */
    boolean isCurrent(long arrivedNanos) {
        if (arrivedNanos != checkedNanos) current = authenticator.isCurrent();
        checkedNanos = arrivedNanos;
        return current;
    }

    /** @param last that of the connection's last request, with which most need no hashing */
    Credential credentialOf(Head head, @Nullable Credential last) {
        if (last != null && last.generation == authenticator.generation() && head.isAuthorizedBy(last.header)) {
            return last;
        }
        String header = head.header(Header.AUTHORIZATION);
        if (header == null || !header.regionMatches(true, 0, Authenticator.SCHEME, 0, Authenticator.SCHEME.length())) {
            throw Problem.unauthorized("send an API key in the header Authorization: Bearer <key>");
        }
        Credential judged = judge(header.getBytes(ISO_8859_1), Authenticator.keyIn(header));
        if (!judged.isKnown()) return judged;
        if (sharedGeneration != judged.generation) shared.clear();
        sharedGeneration = judged.generation;
        Credential first = shared.computeIfAbsent(judged.key, _ -> judged);
        return head.isAuthorizedBy(first.header) ? first : judged;
    }

    /**
     * Looks for a key that this node could not vouch for, since it may have been created or revoked through another.
     * Fails on the loop if the caller may not use the route.
     */
    CompletableFuture<?> lookFor(Credential doubted, Exchange exchange, EventLoop loop) {
        Route route = exchange.endpoint.route();
        CompletableFuture<?> search = route.path().equals(REVOCATION)
                ? authenticator.lookForRevoker(doubted.key, exchange.parameter)
                : authenticator.lookFor(doubted.key);
        return search.handleAsync((_, failure) -> {
            Credential now = judge(doubted.header, doubted.key);
            if (failure != null
                    && !(mayReadStatus(doubted.key, exchange) && now.granted.role().includes(route.permission())))
                throw Problem.of(failure);
            if (!now.allows(route)) throw Problem.unauthorized("the API key in Authorization is not valid");
            exchange.confirmed(now);
            return true;
        }, loop);
    }

    /**
     * Whether a credential that was good some time ago still is. A node with no lease confirms keys one by one, and such an answer
     * lasts a moment, so that the request can start on it.
     */
    boolean stillHolds(Credential credential, long ageNanos) {
        // The lease is read first, since the keys are at least as new as it is.
        return (authenticator.isCurrent() || ageNanos < CONFIRMED_NANOS)
                && credential.generation == authenticator.generation();
    }

    /** Whether a search for the route may succeed where one for another has failed. */
    static boolean isForOperators(Route route) {
        return route.path().equals(STATUS) || route.path().equals(REVOCATION);
    }

    /** The role is read first, so a key that has just become known has its scopes too. */
    private Grant grantOf(String key) {
        Permission role = authenticator.permissionOf(key);
        return role == Permission.PUBLIC
                ? new Grant(role, Set.of(), Share.NO_LIMIT)
                : new Grant(role, authenticator.scopesOf(key), authenticator.maxInFlightOf(key).orElse(Share.NO_LIMIT));
    }

    private Credential judge(byte[] header, String key) {
        long generation = authenticator.generation();
        return new Credential(header, key, authenticator.numberOf(key), grantOf(key), generation);
    }

    private boolean mayReadStatus(String unconfirmed, Exchange exchange) {
        return exchange.endpoint.route().path().equals(STATUS)
                && authenticator.mayReadStatusUnconfirmed(unconfirmed,
                        exchange.query(Authenticator.VOUCHER).get(Authenticator.VOUCHER));
    }
}
