package org.payledger.server.http;

import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;

/** What RFC 9112 asks of a request, beyond what the parser checks. After a breach, the stream cannot be trusted. */
final class Heads {
    private Heads() {}

    static void check(Exchange exchange) {
        HttpRequest head = exchange.head;
        checkSyntax(head.decoderResult());
        if (head.protocolVersion().majorVersion() != 1) throw Problem.invalid("the request is not HTTP/1.1");
        String host = exchange.header(HttpHeaderNames.HOST);
        if (host == null ? !head.protocolVersion().equals(HttpVersion.HTTP_1_0) : !isHost(host)) {
            throw Problem.invalid("the header Host is required, and must be a host with an optional port");
        }
        String coding = head.headers().contains(HttpHeaderNames.TRANSFER_ENCODING)
                ? exchange.header(HttpHeaderNames.TRANSFER_ENCODING)
                : null;
        if (coding != null && !coding.equalsIgnoreCase("chunked")) {
            throw Problem.invalid("the header Transfer-Encoding may only be chunked");
        }
    }

    static void checkSyntax(DecoderResult result) {
        if (!result.isFailure()) return;
        throw result.cause() instanceof TooLongFrameException
                ? Problem.tooLarge("the request line may have " + Limits.REQUEST_LINE_BYTES + " bytes, and the headers "
                        + Limits.HEADER_BYTES + " bytes in " + Limits.HEADER_FIELDS + " fields")
                : Problem.invalid("the request is not valid HTTP/1.1");
    }

    /** Whether the text has only characters that RFC 3986 allows in a host and its port. */
    private static boolean isHost(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c <= ' ' || c > '~' || "\"#/<>?@\\^`{|}".indexOf(c) >= 0) return false;
        }
        return true;
    }
}
