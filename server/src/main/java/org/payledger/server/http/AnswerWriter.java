package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.bytes.Output;

/**
 * Writes the answers of one event loop, as HTTP responses or as the lines of a stream. It holds one answer at a time,
 * from {@link #load} until that is either written or kept.
 */
final class AnswerWriter {
    static final Response STREAM_OPENED = new Response(200, "application/x-ndjson", new byte[0]);
    static final byte[] CONTINUE = ascii("HTTP/1.1 100 Continue\r\n\r\n");
    private static final byte[][] STATUS_LINES = IntStream.range(0, 600)
            .mapToObj(status -> ascii("HTTP/1.1 " + HttpResponseStatus.valueOf(status) + "\r\n"))
            .toArray(byte[][]::new);
    private static final byte[] LENGTH = ascii("\r\nContent-Length: ");
    private static final byte[] ID = ascii("{\"id\":");
    private static final byte[] STATUS = ascii(",\"status\":");
    private static final byte[] FIRST = ascii(",\"replayed\":false,\"body\":");
    private static final byte[] REPLAYED = ascii(",\"replayed\":true,\"body\":");
    private static final byte[] RECORDED = ascii(",\"recorded\":true");
    static final byte[] LAST_CHUNK = ascii("0\r\n\r\n");
    private static final byte[] LINE_BREAK = ascii("\r\n");
    private static final int END_OF_LINE = '}' << Byte.SIZE | '\n';
    private static final Response NOT_JSON = Problem.invalid("'path' must be one that answers with JSON").response();
    private static final long DATE_NANOS = MILLISECONDS.toNanos(200);

    private final JsonWriter json = new JsonWriter();
    private final Output head = new Output();
    private Response response = STREAM_OPENED;
    private byte[] body = {};
    private int bodyLength;
    /** The {@code Date} header, and the name of the one that follows it. */
    private byte[] dateAndType = {};
    private AsciiString date = AsciiString.EMPTY_STRING;
    private long datedNanos;

    AnswerWriter(long nowNanos) {
        datedNanos = nowNanos - DATE_NANOS;
    }

    /** Takes an answer, and returns its status. */
    int load(Exchange exchange, Response answer) {
        Json.Body document = answer.document();
        if (document == null) {
            boolean isJson = answer.contentType().equals(Response.JSON)
                    || answer.contentType().equals(Response.PROBLEM);
            response = isJson || !exchange.isCall ? answer : NOT_JSON;
            body = response.body();
            bodyLength = body.length;
            return response.status();
        }
        try {
            Output text = json.render(document);
            response = answer;
            body = text.array();
            bodyLength = text.size();
            return answer.status();
        } catch (RuntimeException failure) {
            return load(exchange, Problem.of(failure).response());
        }
    }

    int bodyLength() {
        return bodyLength;
    }

    /** What follows the answer, if that is only a part. */
    Response.@Nullable Rest rest() {
        return response.rest();
    }

    /** Whether the answer is only a head, which the answers of a stream's calls follow. */
    boolean opensStream() {
        return response.equals(STREAM_OPENED);
    }

    /** The answer with a body of its own, to be loaded again when its turn has come. */
    Response keep() {
        return response.document() == null ? response : response.withBody(Arrays.copyOf(body, bodyLength));
    }

    /** Makes what goes before the body, and returns about how many bytes {@link #write} needs. */
    int prepare(Exchange exchange, long nowNanos) {
        head.clear();
        if (!exchange.isBegun && exchange.isCall) prepareLine(exchange.callId);
        if (!exchange.isBegun && !exchange.isCall && !exchange.connection.isHttp2()) prepareHead(exchange, nowNanos);
        if (isChunk(exchange)) head.putLatin1(Integer.toHexString(bodyLength)).put(LINE_BREAK);
        return head.size() + bodyLength + LINE_BREAK.length + LAST_CHUNK.length;
    }

    void write(Exchange exchange, ByteBuf out) {
        out.writeBytes(head.array(), 0, head.size());
        if (!exchange.wantsNoBody) out.writeBytes(body, 0, bodyLength);
        // It follows the body, since the Java client of 0.5.0 reads the fields before that by their places.
        if (exchange.isCall && response.isRecordedRefusal()) out.writeBytes(RECORDED);
        if (exchange.isCall && rest() == null) out.writeShort(END_OF_LINE);
        if (!isChunk(exchange)) return;
        out.writeBytes(LINE_BREAK);
        if (rest() == null) out.writeBytes(LAST_CHUNK);
    }

    /** The parts of a call's answer share its stream's chunks. */
    private boolean isChunk(Exchange exchange) {
        return (exchange.isBegun || rest() != null) && !exchange.isCall && exchange.takesChunks()
                && !exchange.wantsNoBody;
    }

    /** No JSON that the server makes has a line break. */
    private void prepareLine(long id) {
        if (id == Exchange.NO_ID) {
            head.put(ID).putLatin1("null");
        } else {
            head.put(ID).putDecimal(id);
        }
        head.put(STATUS).putDecimal(response.status()).put(response.isReplay() ? REPLAYED : FIRST);
    }

    /** The head of the answer in HTTP/2, for which {@link #prepare} makes none. */
    Http2Headers http2Head(long nowNanos) {
        keepDate(nowNanos);
        List<AsciiString> fields = new ArrayList<>();
        Collections.addAll(fields, HttpHeaderNames.DATE, date, HttpHeaderNames.CONTENT_TYPE,
                response.contentType().equals(Response.JSON)
                        ? HttpHeaderValues.APPLICATION_JSON
                        : AsciiString.of(response.contentType()));
        if (hasLength())
            Collections.addAll(fields, HttpHeaderNames.CONTENT_LENGTH, AsciiString.of(Integer.toString(bodyLength)));
        String lines = response.headers();
        for (int from = 0, to; (to = lines.indexOf('\r', from)) >= 0; from = to + LINE_BREAK.length) {
            int colon = lines.indexOf(':', from);
            Collections.addAll(fields, new AsciiString(lines, from, colon - from).toLowerCase(),
                    new AsciiString(lines, colon + 2, to - colon - 2));
        }
        return ReadOnlyHttp2Headers.serverHeaders(false, HttpResponseStatus.valueOf(response.status()).codeAsText(),
                fields.toArray(AsciiString[]::new));
    }

    private boolean hasLength() {
        return !opensStream() && rest() == null;
    }

    @SuppressWarnings("JavaUtilDate") // Netty's formatter takes nothing else.
    private void keepDate(long nowNanos) {
        if (nowNanos - datedNanos < DATE_NANOS) return;
        datedNanos = nowNanos;
        date = AsciiString.of(DateFormatter.format(new Date()));
        dateAndType = ascii("Date: " + date + "\r\nContent-Type: ");
    }

    private void prepareHead(Exchange exchange, long nowNanos) {
        keepDate(nowNanos);
        if (opensStream() && exchange.awaitsContinue) head.put(CONTINUE);
        head.put(STATUS_LINES[response.status()]).put(dateAndType).putLatin1(response.contentType());
        if (hasLength()) {
            head.put(LENGTH).putDecimal(bodyLength);
        } else if (!exchange.isVersion10) {
            head.putLatin1("\r\nTransfer-Encoding: chunked");
        }
        head.put('\r').put('\n').putLatin1(response.headers());
        if (!exchange.keepAlive) head.putLatin1("Connection: close\r\n");
        if (exchange.keepAlive && exchange.isVersion10) head.putLatin1("Connection: keep-alive\r\n");
        head.put('\r').put('\n');
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
