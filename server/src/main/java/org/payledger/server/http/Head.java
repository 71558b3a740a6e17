package org.payledger.server.http;

import io.netty.handler.codec.http.HttpMethod;
import org.jspecify.annotations.Nullable;

/** What a request says before its body, whether it came as an HTTP message or as a call in a stream. */
sealed interface Head permits MessageHead, Call {
    HttpMethod method();

    String uri();

    /** A header that may be sent at most once. */
    @Nullable
    String header(CharSequence name);

    /** A header that is a list, with the values of all its lines joined by commas. Empty if it was not sent. */
    String listHeader(CharSequence name);

    /** How many bytes it took. */
    int size();
}
