package org.payledger.server.http;

import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessageDecoderResult;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The head of an HTTP/1.1 request. */
record MessageHead(HttpRequest head) implements Head {
    @Override
    public HttpMethod method() {
        return head.method();
    }

    @Override
    public String uri() {
        return head.uri();
    }

    @Override
    public @Nullable String header(CharSequence name) {
        if (!head.headers().contains(name)) return null;
        Iterator<? extends CharSequence> values = head.headers().valueCharSequenceIterator(name);
        String value = values.next().toString();
        if (values.hasNext()) throw Problem.invalid("the header " + name + " is repeated");
        return value;
    }

    @Override
    public String listHeader(CharSequence name) {
        if (!head.headers().contains(name)) return "";
        List<String> lines = head.headers().getAll(name);
        return lines.size() == 1 ? lines.getFirst() : String.join(",", lines);
    }

    @Override
    public int size() {
        return head.decoderResult() instanceof HttpMessageDecoderResult parsed ? parsed.totalSize() : 0;
    }

    boolean isVersion10() {
        return head.protocolVersion().equals(HttpVersion.HTTP_1_0);
    }

    /** Checks what RFC 9112 asks beyond what the parser does. After a breach, the connection cannot be trusted. */
    void check() {
        checkSyntax(head.decoderResult());
        if (head.protocolVersion().majorVersion() != 1) throw Problem.invalid("the request is not HTTP/1.1");
        String host = header(HttpHeaderNames.HOST);
        if (host == null ? !isVersion10() : !isHost(host)) {
            throw Problem.invalid("the header Host is required, and must be a host with an optional port");
        }
        String coding = header(HttpHeaderNames.TRANSFER_ENCODING);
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
