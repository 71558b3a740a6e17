package org.payledger.server.http;

import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.Gateway;

/** A whole request whose caller has the route's permission. */
public final class Request {
    public static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("Idempotency-Key");
    public static final AsciiString PREFER = AsciiString.cached("Prefer");

    private final Exchange exchange;
    private final Loop loop;
    private final int bodyLength;
    /** Null if the body came as an object within a call, and is parsed already, or if it has been taken. */
    private byte @Nullable [] body;
    private @Nullable Fields parsed;

    Request(Exchange exchange, byte @Nullable [] body, @Nullable Fields parsed, int bodyLength, Loop loop) {
        this.exchange = exchange;
        this.body = body;
        this.parsed = parsed;
        this.bodyLength = bodyLength;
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
        return exchange.head.header(name);
    }

    /** A header that is a list, with the values of all its lines joined by commas. Empty if it was not sent. */
    public String listHeader(CharSequence name) {
        return exchange.head.listHeader(name);
    }

    /** The idempotency key of a call in a stream, which has it as a field. */
    public @Nullable String callKey() {
        return exchange.head instanceof Call call ? call.key() : null;
    }

    /** The exact bytes, as a signature covers them. */
    public byte[] body() {
        if (body == null) throw Problem.invalid("'body' must be a string here, that holds the exact text");
        return body;
    }

    public int bodyLength() {
        return bodyLength;
    }

    /** Takes the body as a JSON object. The request lets go of it, since the collector copies all that is in flight. */
    public Fields json() {
        Fields fields = parsed != null ? parsed : Fields.parse(body());
        parsed = null;
        body = null;
        return fields;
    }

    /** Takes the body as a JSON object, which may hold only the fields named. */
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
