package org.payledger.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.bytes.Output;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One stream of HTTP/2, as the transport of a connection that takes one request. The request is passed on in the text of
 * HTTP/1.1, so that one parser judges both. Nothing after its end is ever parsed. The answer comes as headers and a bare body.
 */
final class Http2Request implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(Http2Request.class);
    private static final Http2Headers CONTINUE = ReadOnlyHttp2Headers.serverHeaders(false,
            HttpResponseStatus.CONTINUE.codeAsText());

    private final Http2Session session;
    private final Http2Stream stream;
    /** Null once it is closed. */
    private @Nullable Receiver receiver;
    private @Nullable Http2Headers unsentHead;
    /** What has arrived while it was not being read, and so has yet to be given back to the caller's window. */
    private int unreadBytes;
    private boolean chunked;
    private boolean reading = true;
    private boolean writing;
    private boolean answered;

    Http2Request(Http2Session session, Http2Stream stream) {
        this.session = session;
        this.stream = stream;
    }

    /** Netty has refused any header with a line break, and any that only HTTP/1.1 may have. */
    void writeHead(Http2Headers headers, boolean isLast, Output text) {
        CharSequence authority = headers.authority();
        // Only CONNECT has no path.
        CharSequence target = headers.path() != null ? headers.path() : authority;
        text.put((AsciiString) headers.method()).put(' ').put((AsciiString) requireNonNull(target))
                .putLatin1(" HTTP/1.1\r\n");
        if (authority != null) text.putLatin1("host:").put((AsciiString) authority).put('\r').put('\n');
        // HTTP/2 may leave the host out, where HTTP/1.1 has an empty one.
        else if (!headers.contains(HttpHeaderNames.HOST)) text.putLatin1("host:\r\n");
        chunked = !isLast;
        for (Map.Entry<CharSequence, CharSequence> header : headers) {
            AsciiString name = (AsciiString) header.getKey();
            if (name.byteAt(0) == ':' || (authority != null && name.equals(HttpHeaderNames.HOST))) continue;
            if (name.equals(HttpHeaderNames.EXPECT)) {
                if (!isLast && HttpHeaderValues.CONTINUE.contentEqualsIgnoreCase(header.getValue()))
                    sendHead(CONTINUE, false);
                continue;
            }
            chunked &= !name.equals(HttpHeaderNames.CONTENT_LENGTH);
            text.put(name).put(':').put(AsciiString.of(header.getValue())).put('\r').put('\n');
        }
        if (chunked) text.putLatin1("transfer-encoding:chunked\r\n");
        text.put('\r').put('\n');
    }

    /** Returns how many bytes the caller may send in the place of these. */
    int writeBody(ByteBuf piece, boolean isLast, Output text) {
        int length = piece.readableBytes();
        if (chunked && length > 0) {
            text.putLatin1(Integer.toHexString(length)).put('\r').put('\n').put(piece).put('\r').put('\n');
        } else {
            text.put(piece);
        }
        if (chunked && isLast) text.put(AnswerWriter.LAST_CHUNK);
        if (reading) return length;
        unreadBytes += length;
        return 0;
    }

    void deliver(ByteBuffer text) {
        try {
            if (receiver != null && text.hasRemaining()) receiver.received(text);
        } catch (RuntimeException e) {
            LOG.warn("Closing a request of {}", caller(), e);
            close();
        }
    }

    /** The head goes out with the next write. */
    void beginAnswer(Http2Headers head) {
        unsentHead = head;
    }

    void addTo(List<Occupant> all) {
        if (receiver instanceof Occupant connection) all.add(connection);
    }

    /** Called when the stream has closed, by both its ends or by a reset. */
    void ended() {
        Receiver last = receiver;
        receiver = null;
        if (last != null) last.closed();
    }

    @Override
    public void open(Receiver receiver) {
        this.receiver = receiver;
    }

    @Override
    public void passTo(Receiver other) {
        throw new IllegalStateException("a request of HTTP/2 cannot change its protocol");
    }

    @Override
    public boolean write(ByteBuf bytes) {
        return write(bytes, false);
    }

    @Override
    public boolean writeLast(ByteBuf bytes) {
        return write(bytes, true);
    }

    private boolean write(ByteBuf bytes, boolean isLast) {
        answered = isLast;
        boolean isEmpty = !bytes.isReadable();
        Http2Headers head = unsentHead;
        unsentHead = null;
        if (head != null && receiver != null) sendHead(head, isLast && isEmpty);
        if (receiver == null || (head != null && isEmpty)) {
            bytes.release();
            return true;
        }
        ChannelPromise written = context().newPromise();
        writing = !isEmpty;
        if (writing) written.addListener(_ -> drained());
        session.codec.encoder().writeData(context(), stream.id(), bytes, 0, isLast, written);
        session.sendSoon();
        return !writing;
    }

    private void sendHead(Http2Headers head, boolean isLast) {
        session.codec.encoder().writeHeaders(context(), stream.id(), head, 0, isLast, context().newPromise());
        session.sendSoon();
    }

    private void drained() {
        writing = false;
        if (receiver != null) receiver.drained();
    }

    @Override
    public void setReading(boolean wanted) {
        reading = wanted;
        if (!wanted || unreadBytes == 0) return;
        try {
            session.codec.connection().local().flowController().consumeBytes(stream, unreadBytes);
        } catch (Http2Exception e) {
            throw new IllegalStateException("more was given back to a window than had been taken", e);
        }
        unreadBytes = 0;
        session.sendSoon();
    }

    @Override
    public void endOutput() {
        // The last write has said so.
    }

    /** An answer that is not whole ends in a reset. A caller that has all of it gets a moment to end its request. */
    @Override
    public void close() {
        if (receiver == null) return;
        ended();
        if (!answered || writing) {
            reset(Http2Error.CANCEL);
        } else if (stream.state() != Http2Stream.State.HALF_CLOSED_REMOTE) {
            session.loop.eventLoop().schedule(() -> reset(Http2Error.NO_ERROR), Connection.LINGER_SECONDS,
                    TimeUnit.SECONDS);
        }
    }

    private void reset(Http2Error why) {
        if (stream.state() == Http2Stream.State.CLOSED) return;
        session.codec.encoder().writeRstStream(context(), stream.id(), why.code(), context().newPromise());
        session.sendSoon();
    }

    @Override
    public InetAddress caller() {
        return session.caller();
    }

    @Override
    public int heldBytes() {
        return 0;
    }

    private ChannelHandlerContext context() {
        return session.codec.context();
    }
}
