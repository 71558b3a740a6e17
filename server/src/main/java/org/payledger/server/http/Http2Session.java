package org.payledger.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.server.http.bytes.Output;

/**
 * A socket that speaks HTTP/2. Each of its requests gets a {@link Connection} of its own, over an {@link Http2Request}, so it
 * is checked, admitted, timed and answered by the same code as in HTTP/1.1. What is gained is that many requests share each
 * read and write of the socket. Nothing more is read while the caller leaves a write unread.
 */
final class Http2Session implements Occupant, Occupant.Roster, Transport.Receiver {
    /** How a caller's first bytes begin, in plain text and through TLS alike. To HTTP/1.1 they are one whole head. */
    static final byte[] PREFACE = "PRI * HTTP/2.0\r\n\r\n".getBytes(US_ASCII);

    /** About what the codec holds for a socket, and what it and a connection hold for each request. */
    private static final int SESSION_BYTES = 16 << 10;
    private static final int REQUEST_BYTES = 1 << 10;
    /** A few bytes can stand for a whole request, so they are decoded in slices, between which others get their turns. */
    private static final int KNOWN_SLICE_BYTES = 16 << 10;
    private static final int STRANGERS_SLICE_BYTES = 1 << 10;
    private static final long TURN_NANOS = MILLISECONDS.toNanos(1);
    /** How long requests are still taken after the caller has been told to leave. */
    private static final int LEAVING_MILLIS = 250;
    /** Takes the place of a head that could not be read. */
    private static final Http2Headers STAND_IN = ReadOnlyHttp2Headers.clientHeaders(false, HttpMethod.GET.asciiName(),
            AsciiString.of("/"), HttpScheme.HTTP.name(), AsciiString.EMPTY_STRING);
    private static final String MALFORMED = "a header is missing or malformed. In HTTP/2, no value may begin"
            + " or end with a space, or have a control character, and there is no Connection or Transfer-Encoding";

    final Loop loop;
    final Http2Codec codec;
    private final Transport transport;
    private final Router router;
    private final @Nullable Problem turnedAway;
    private final Http2Connection.PropertyKey requestKey;
    private final Runnable send = this::send;
    /** The request whose bytes are in the loop's {@link Loop#staging}, so that a head and its body arrive together. */
    private @Nullable Http2Request staged;
    /** The connection of the request that ended last, from which the next learns what the caller is like. */
    private @Nullable Connection earlier;
    private ByteBuf unread = Unpooled.EMPTY_BUFFER;
    /** At least what the codec holds of frames and heads that are not whole. */
    private int unfinishedBytes;
    private int writingBytes;
    private long heldBytes;
    /** When it opened, or last ended a request. */
    private long activeNanos;
    private long wroteNanos;
    private boolean known;
    private boolean sendDue;
    private boolean draining;
    private boolean lingering;
    private boolean closed;

    /** @param turnedAway the answer to all its requests, if the node has too many connections */
    Http2Session(Transport transport, Loop loop, Router router, @Nullable Problem turnedAway) {
        this.transport = transport;
        this.loop = loop;
        this.router = router;
        this.turnedAway = turnedAway;
        activeNanos = loop.nowNanos();
        var frames = new Frames();
        codec = new Http2Codec(new Http2Rules(frames, this::refuse));
        codec.connection().addListener(frames);
        requestKey = codec.connection().newKey();
    }

    /** Takes over the transport, from which some bytes have been read already. */
    void open(byte[] first) {
        loop.occupancy().add(this);
        loop.countMultiplexed(1);
        transport.passTo(this);
        unread = Unpooled.wrappedBuffer(first);
        decode();
    }

    InetAddress caller() {
        return transport.caller();
    }

    /** Has the frames sent after the work that is ready now, so that they share a write. */
    void sendSoon() {
        if (sendDue) return;
        sendDue = true;
        loop.eventLoop().execute(send);
    }

    @Override
    public void received(ByteBuffer bytes) {
        if (lingering || !bytes.hasRemaining()) return;
        boolean isBehind = unread.isReadable();
        byte[] all = new byte[unread.readableBytes() + bytes.remaining()];
        bytes.get(all, unread.readableBytes(), bytes.remaining());
        unread.readBytes(all, 0, unread.readableBytes());
        unread = Unpooled.wrappedBuffer(all);
        if (!isBehind) decode();
    }

    private void decode() {
        for (long begun = loop.readClock(); unread.isReadable() && !closed && codec.isOpen();) {
            int size = Math.min(unread.readableBytes(), known ? KNOWN_SLICE_BYTES : STRANGERS_SLICE_BYTES);
            int before = unfinishedBytes += size;
            codec.read(unread.readRetainedSlice(size));
            unfinishedBytes = unfinishedBytes < before ? size : Math.min(before, 2 * Http2Rules.HEAD_BYTES);
            deliver();
            if (!known || loop.readClock() - begun > TURN_NANOS) break;
        }
        if (closed) return;
        if (unread.isReadable() && codec.isOpen()) {
            // A scheduled task runs after the loop has polled.
            loop.eventLoop().schedule(this::decode, 0, NANOSECONDS);
        } else {
            unread = Unpooled.EMPTY_BUFFER;
        }
        sendSoon();
        settle();
    }

    private void begin(Http2Stream stream, Http2Headers headers, boolean isLast, @Nullable Problem refusal) {
        var request = new Http2Request(this, stream);
        Output text = stage(request);
        stream.setProperty(requestKey, request);
        new Connection(request, loop, router, this).openForOne(known, earlier, refusal);
        request.writeHead(headers, isLast, text);
    }

    /**
     * Answers a request whose head is malformed, and returns false if the fault is another. Netty would reset the stream without
     * opening it, and then take the request's body for a breach of the whole connection.
     */
    private boolean refuse(Http2Exception.StreamException fault) {
        int id = fault.streamId();
        Http2Stream stream = codec.connection().stream(id);
        if (closed || (stream == null
                ? codec.connection().streamMayHaveExisted(id)
                : stream.isResetSent() || stream.getProperty(requestKey) != null))
            return false;
        try {
            if (stream == null) stream = codec.connection().remote().createStream(id, false);
        } catch (Http2Exception _) {
            // The caller has too many requests open, or has been told to leave.
            return false;
        }
        begin(stream, STAND_IN, true, fault instanceof Http2Exception.HeaderListSizeException
                ? RequestReader.tooLarge()
                : Problem.invalid(MALFORMED));
        return true;
    }

    /** Where to put a request's next bytes. */
    private Output stage(Http2Request request) {
        unfinishedBytes = 0;
        if (!request.equals(staged)) deliver();
        staged = request;
        return loop.staging();
    }

    private void deliver() {
        Http2Request request = staged;
        if (request == null) return;
        staged = null;
        request.deliver(ByteBuffer.wrap(loop.staging().array(), 0, loop.staging().size()));
        loop.staging().clear();
    }

    private void send() {
        sendDue = false;
        if (closed || lingering) return;
        ByteBuf frames = writingBytes > 0 ? null : codec.takeFrames();
        if (frames != null) {
            wroteNanos = loop.nowNanos();
            writingBytes = frames.readableBytes();
            if (transport.write(frames)) drained();
        } else if (writingBytes == 0 && (!codec.isOpen() || (draining && requests() == 0))) {
            // Closing with unread input would reset the connection, and could destroy the last answers.
            lingering = true;
            unread = Unpooled.EMPTY_BUFFER;
            transport.endOutput();
            loop.eventLoop().schedule(transport::close, Connection.LINGER_SECONDS, SECONDS);
        }
        settle();
    }

    private void settle() {
        long holds = closed
                ? 0
                : SESSION_BYTES + (long) REQUEST_BYTES * requests() + unread.capacity() + unfinishedBytes
                        + codec.heldBytes() + writingBytes + transport.heldBytes();
        long change = holds - heldBytes;
        heldBytes = holds;
        if (change != 0) loop.hold(change);
        if (!closed) transport.setReading(writingBytes == 0 && !unread.isReadable());
    }

    private int requests() {
        return codec.connection().numActiveStreams();
    }

    private void goAway(int lastStream) {
        if (closed || !codec.isOpen()) return;
        codec.encoder().writeGoAway(codec.context(), lastStream, Http2Error.NO_ERROR.code(), Unpooled.EMPTY_BUFFER,
                codec.context().newPromise());
        sendSoon();
    }

    private List<Http2Request> openRequests() {
        List<Http2Request> open = new ArrayList<>();
        try {
            codec.connection().forEachActiveStream(stream -> {
                Http2Request request = stream.getProperty(requestKey);
                if (request != null) open.add(request);
                return true;
            });
        } catch (Http2Exception e) {
            throw new IllegalStateException("only the visitor could have thrown this", e);
        }
        return open;
    }

    @Override
    public void inputEnded() {
        transport.close();
    }

    @Override
    public void drained() {
        writingBytes = 0;
        sendSoon();
    }

    @Override
    public void closed() {
        closed = true;
        unread = Unpooled.EMPTY_BUFFER;
        openRequests().forEach(Http2Request::close);
        loop.occupancy().remove(this);
        loop.countMultiplexed(-1);
        settle();
        loop.eventLoop().execute(codec::close);
    }

    @Override
    public void add(Occupant stranger) {
        // The codec keeps its requests.
    }

    @Override
    public void recognize(Occupant request) {
        if (!known) loop.occupancy().recognize(this);
        known = true;
    }

    @Override
    public void remove(Occupant request) {
        earlier = (Connection) request;
        activeNanos = loop.nowNanos();
    }

    @Override
    public void addTo(List<Occupant> all) {
        openRequests().forEach(request -> request.addTo(all));
        all.add(this);
    }

    @Override
    public void release() {
        closeAfterNext();
    }

    @Override
    public void closeAfterNext() {
        if (codec.connection().goAwaySent()) return;
        goAway(Integer.MAX_VALUE);
        loop.eventLoop().schedule(this::drain, LEAVING_MILLIS, MILLISECONDS);
    }

    @Override
    public void drain() {
        if (!draining) goAway(codec.connection().remote().lastStreamCreated());
        draining = true;
    }

    @Override
    public void close() {
        // The codec may be reading, so the frames that say goodbye are not waited for.
        transport.close();
    }

    @Override
    public void evict() {
        close();
    }

    @Override
    public void closeIfStalled(Limits limits, long nowNanos) {
        long quietNanos = quietNanos(nowNanos);
        if (writingBytes > 0) {
            if (quietNanos > limits.transferTimeout().toNanos()) close();
        } else if (quietNanos > (earlier == null ? limits.headTimeout() : limits.idleTimeout()).toNanos()) {
            drain();
        }
    }

    @Override
    public long quietNanos(long nowNanos) {
        return writingBytes > 0 ? nowNanos - wroteNanos : requests() == 0 ? nowNanos - activeNanos : 0;
    }

    /** One that is in use always holds something, so only the time since it last ended a request counts. */
    @Override
    public double byteNanos(long nowNanos) {
        return (double) heldBytes * (nowNanos - activeNanos + 1);
    }

    @Override
    public void giveWay() {
        close();
    }

    private final class Frames extends Http2EventAdapter {
        @Override
        public void onHeadersRead(ChannelHandlerContext context, int id, Http2Headers headers, int dependency,
                short weight, boolean exclusive, int padding, boolean isLast) {
            if (closed) return;
            Http2Stream stream = codec.connection().stream(id);
            Http2Request request = stream.getProperty(requestKey);
            if (request != null) {
                // These are trailers, which mean nothing here.
                request.writeBody(Unpooled.EMPTY_BUFFER, true, stage(request));
                return;
            }
            begin(stream, headers, isLast, turnedAway);
        }

        @Override
        public int onDataRead(ChannelHandlerContext context, int id, ByteBuf data, int padding, boolean isLast) {
            Http2Request request = codec.connection().stream(id).getProperty(requestKey);
            if (closed || request == null) return data.readableBytes() + padding;
            return request.writeBody(data, isLast, stage(request)) + padding;
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            Http2Request request = stream.getProperty(requestKey);
            if (request != null) request.ended();
        }
    }
}
