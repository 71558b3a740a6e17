package org.payledger.server.http;

import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;

/** A whole request whose caller has the route's permission. */
public final class Request {
    public static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("Idempotency-Key");

    private final Exchange exchange;
    private final byte[] body;
    private final Loop loop;

    Request(Exchange exchange, byte[] body, Loop loop) {
        this.exchange = exchange;
        this.body = body;
        this.loop = loop;
    }

    /** The decoded path segment that matched the route's placeholder. */
    public String parameter() {
        return exchange.parameter;
    }

    /** The query, which may hold only the parameters named. */
    public Query query(String... known) {
        return new Query(exchange.head.uri(), known);
    }

    /** A header that may be sent at most once. */
    public @Nullable String header(CharSequence name) {
        return exchange.header(name);
    }

    /** A header that is a list, with the values of all its lines joined by commas. Empty if it was not sent. */
    public String listHeader(CharSequence name) {
        return String.join(",", exchange.head.headers().getAll(name));
    }

    public byte[] body() {
        return body;
    }

    public int bodyLength() {
        return body.length;
    }

    /** The body as a JSON object. */
    public Fields json() {
        return Fields.parse(body);
    }

    /** The body as a JSON object, which may hold only the fields named. */
    public Fields fields(String... known) {
        return json().only(known);
    }

    /** Whether the caller still waits for the answer. To be asked on the event loop. */
    public boolean wanted() {
        return exchange.connection.isWanted();
    }

    /** When the request's head arrived, by {@link System#nanoTime}. */
    public long startNanos() {
        return exchange.startNanos;
    }

    /** The event loop's gateway, to be called on that loop alone. */
    public Gateway gateway() {
        return loop.gateway();
    }

    public EventLoop eventLoop() {
        return loop.eventLoop();
    }
}
