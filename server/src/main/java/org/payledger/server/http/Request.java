package org.payledger.server.http;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.server.fairness.Share;

/**
 * A whole request whose caller has the route's permission. It lets go of its headers and body when its handler returns,
 * since the collector copies all that is in flight.
 */
public sealed interface Request permits Exchange {
    /** The decoded path segment that matched the route's placeholder. */
    String parameter();

    /** Throws a 403 unless the caller has more than its route asks for, as some bodies and items need. */
    default void require(Permission needed) {
        require(needed, Set.of());
    }

    /** The same, unless the caller has one of some scopes. */
    void require(Permission needed, Set<Scope> instead);

    boolean has(Permission permission);

    /** The number by which records are to name its API key. It is 0 without an API key, or until an upgrade is finalized. */
    long actor();

    /** The action of the administrative log that its route has declared. */
    String action();

    /** The query, which may hold only the parameters named. */
    Query query(String... known);

    /** Whether the query has a parameter, with a value or without. Any others are passed over. */
    boolean hasInQuery(String name);

    /** A header that may be sent at most once. */
    @Nullable
    String header(Header name);

    /** A header that is a list, with the values of all its lines joined by commas. Empty if it was not sent. */
    String listHeader(Header name);

    /** The idempotency key of a call in a stream, which has it as a field. */
    @Nullable
    String callKey();

    /** The exact bytes, as a signature covers them. */
    byte[] body();

    int bodyLength();

    /** The body as a JSON object. */
    Fields json();

    /** The body as a JSON object, which may hold only the fields named. */
    default Fields fields(String... known) {
        return json().only(known);
    }

    /** The address from which it came, which may be a proxy's. */
    InetAddress caller();

    /** Whether the caller still waits for the answer. To be asked on the event loop. */
    boolean wanted();

    /**
     * The check through which every wait resumes before it starts more work. On the event loop, {@code next} is given null if the API
     * key is still good, the caller is still there and the node is still serving. Otherwise it is given the refusal.
     */
    void resume(Consumer<@Nullable Problem> next);

    /**
     * Charges its lane for stored records that its answer will repeat, since their size does not follow from its own. To be
     * called on the event loop, before it is answered.
     */
    void expectRecords(int count);

    /**
     * Says that it takes this many times as long as a payment, since it calls the shards in turn. It then needs no room, so its sender
     * must have been authenticated. To be called as the above.
     */
    void expectLengths(int count);

    /** Where the items of a batch take their places. Null unless it is a write with an API key. */
    @Nullable
    Share share();

    /** Reads its loop's monotonic clock. To be called on the event loop. */
    long nanoTime();

    /** When the request's head arrived, by that clock. */
    long startNanos();

    /** Says, for the log of slow requests, that its idempotency key has been reserved. To be called on the event loop. */
    void noteKeyReserved();

    /** Tells the same log why it, or one of its items, has failed. To be called on the event loop. */
    void noteFailure(Throwable failure);

    /** The event loop's gateway, to be called on that loop alone. */
    Gateway gateway();

    EventLoop eventLoop();
}
