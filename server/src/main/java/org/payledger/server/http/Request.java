package org.payledger.server.http;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A whole request whose caller has the route's permission. */
public final class Request {
    private final HttpRequest head;
    private final String parameter;
    private final byte[] body;
    private final Loop loop;

    Request(HttpRequest head, String parameter, byte[] body, Loop loop) {
        this.head = head;
        this.parameter = parameter;
        this.body = body;
        this.loop = loop;
    }

    /** The decoded path segment that matched the route's placeholder. */
    public String parameter() {
        return parameter;
    }

    /** The query, which may hold only the parameters named. */
    public Query query(String... known) {
        return new Query(head.uri(), known);
    }

    /** A header that may be sent at most once. */
    public @Nullable String header(CharSequence name) {
        Iterator<? extends CharSequence> values = head.headers().valueCharSequenceIterator(name);
        if (!values.hasNext()) return null;
        String value = values.next().toString();
        if (values.hasNext()) throw Problem.invalid("the header " + name + " is repeated");
        return value;
    }

    public byte[] body() {
        return body;
    }

    /** The body as a JSON object, which may hold only the fields named. */
    public Fields fields(String... known) {
        return Fields.parse(body).only(known);
    }

    public EventLoop eventLoop() {
        return loop.eventLoop();
    }
}
