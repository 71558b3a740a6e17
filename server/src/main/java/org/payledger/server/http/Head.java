package org.payledger.server.http;

import io.netty.handler.codec.http.HttpMethod;
import org.jspecify.annotations.Nullable;

/** What a request says before its body, whether it came as an HTTP message or as a call in a stream. */
sealed interface Head permits MessageHead, Call {
    HttpMethod method();

    String uri();

    /** A header that may be sent at most once. */
    @Nullable
    String header(Header name);

    /** A header that is a list, with the values of all its lines joined by commas. Empty if it was not sent. */
    String listHeader(Header name);

    /** Whether this is its one Authorization header. The time taken does not tell where the two differ. */
    boolean isAuthorizedBy(byte[] authorization);

    /** How many bytes it took. */
    int size();
}
