package org.payledger.tools.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.payledger.client.JsonText;

/** The connections from one event loop to one node, and the requests that wait for them. */
final class NodePool {
    private static final long AVOID_NANOS = 250_000_000;
    /** More at once would overflow the server's queue of connections to accept. */
    private static final int MAX_CONNECTING = 16;
    private static final int SEARCHES_IN_TIMEOUT = 20;
    private static final int BUFFER_BYTES = 256 << 10;

    /** Makes a socket. */
    interface Sockets {
        SocketChannel open() throws IOException;
    }

    /** What all the sockets of a loop share. */
    record Shared(Sockets sockets, ByteBuffer input, JsonText output, @Nullable SslContext tls) {
        static Shared of(Sockets sockets, LoadSettings settings) {
            boolean secure = settings.urls().stream().anyMatch(url -> "https".equals(url.getScheme()));
            return new Shared(sockets, ByteBuffer.allocate(BUFFER_BYTES), new JsonText(BUFFER_BYTES),
                    secure ? NodePool.tls(settings) : null);
        }
    }

    private final EventLoop loop;
    private final LoadSettings settings;
    private final Shared shared;
    private final URI url;
    private final Runnable drain = this::drain;
    /** A space, and the path of the URL, by which a gateway may pick the cluster. */
    private final byte[] beforePath;
    private final byte[] commonHeaders;
    private final ArrayDeque<Attempt> waiting = new ArrayDeque<>();
    private final Set<Connection> open = new LinkedHashSet<>();
    /** Connections with room, the most recently used last. */
    private final ArrayDeque<Connection> ready = new ArrayDeque<>();
    private int connecting;
    private int inFlight;
    private boolean drainScheduled;
    private boolean closed;
    private boolean up = true;
    private long failedNanos;
    private long searchedNanos = System.nanoTime();

    NodePool(EventLoop loop, URI url, LoadSettings settings, Shared shared) {
        this.url = url;
        this.shared = shared;
        this.loop = loop;
        this.settings = settings;
        String bearer = settings.apiKey() == null ? "" : "Authorization: Bearer " + settings.apiKey() + "\r\n";
        beforePath = (" " + pathOf(url)).getBytes(US_ASCII);
        commonHeaders = (" HTTP/1.1\r\nHost: " + url.getRawAuthority() + "\r\n" + bearer).getBytes(US_ASCII);
    }

    static String pathOf(URI url) {
        return url.getRawPath().replaceFirst("/+$", "");
    }

    private static SslContext tls(LoadSettings settings) {
        Path trusted = settings.trusted();
        try {
            SslContextBuilder builder = SslContextBuilder.forClient();
            if (settings.http2()) {
                builder.applicationProtocolConfig(new ApplicationProtocolConfig(ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        ApplicationProtocolNames.HTTP_2));
            }
            return (trusted == null ? builder : builder.trustManager(trusted.toFile())).build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean up() {
        return up;
    }

    int outstanding() {
        return inFlight + waiting.size();
    }

    /** Whether as many requests wait as its connections can carry, which is enough to keep them all busy. */
    boolean isFull() {
        return outstanding() >= 2L * settings.connections() * settings.pipeline();
    }

    void submit(Attempt attempt) {
        waiting.add(attempt);
        scheduleDrain();
    }

    /** Writing at the end of the loop's turn lets pipelined requests share a system call. */
    private void scheduleDrain() {
        if (!drainScheduled && !waiting.isEmpty()) {
            drainScheduled = true;
            loop.execute(drain);
        }
    }

    private void drain() {
        drainScheduled = false;
        if (closed) {
            failWaiting("the client is closed");
            return;
        }
        long nowNanos = System.nanoTime();
        while (!waiting.isEmpty() && !ready.isEmpty()) {
            Connection connection = ready.removeLast();
            int count = Math.min(waiting.size(), settings.pipeline() - connection.inFlight());
            inFlight += count;
            if (connection.inFlight() + count < settings.pipeline()) {
                ready.addFirst(connection);
            }
            connection.write(waiting, count, nowNanos);
        }
        int wanted = Math.min(Math.ceilDiv(waiting.size(), settings.pipeline()), MAX_CONNECTING);
        for (int more = Math.min(wanted - connecting, settings.connections() - open.size()); more > 0
                && !waiting.isEmpty(); more--) {
            connect();
        }
    }

    void encode(Request request, JsonText out) {
        out.ascii(request.method()).add(beforePath).ascii(request.path()).add(commonHeaders).ascii(request.headers());
        if (!request.method().equals("GET")) {
            out.ascii("Content-Type: application/json\r\nContent-Length: ").number(request.body().length).ascii("\r\n");
        }
        out.ascii("\r\n").add(request.body());
    }

    private void connect() {
        SslContext tls = "https".equals(url.getScheme()) ? shared.tls() : null;
        int port = url.getPort() >= 0 ? url.getPort() : tls == null ? 80 : 443;
        Connection connection;
        try {
            SocketChannel socket = shared.sockets().open();
            SslHandler handler = tls == null ? null : tls.newHandler(ByteBufAllocator.DEFAULT, url.getHost(), port);
            connection = settings.http2()
                    ? new Http2Connection(socket, shared.input(), handler, this, url, settings.apiKey())
                    : new Http1Connection(socket, shared, handler, this);
        } catch (IOException e) {
            cannotConnect(e.toString());
            return;
        }
        connecting++;
        open.add(connection);
        connection.connect((IoEventLoop) loop, new InetSocketAddress(url.getHost(), port));
    }

    void connected(Connection connection) {
        connecting--;
        ready.addLast(connection);
        scheduleDrain();
    }

    private void cannotConnect(String reason) {
        avoid();
        failWaiting(reason);
    }

    void answered(Connection connection, boolean reusable) {
        inFlight--;
        if (reusable && connection.inFlight() == settings.pipeline() - 1) {
            ready.addLast(connection);
            scheduleDrain();
        }
    }

    void lost(Connection connection, String reason) {
        open.remove(connection);
        if (connection.isConnecting()) {
            connecting--;
            cannotConnect(reason);
        }
        ready.remove(connection);
        if (connection.inFlight() > 0) {
            inFlight -= connection.inFlight();
            avoid();
        }
        scheduleDrain();
    }

    private void avoid() {
        up = false;
        failedNanos = System.nanoTime();
    }

    private void failWaiting(String reason) {
        for (int left = waiting.size(); left > 0 && !waiting.isEmpty(); left--) {
            waiting.remove().fail(reason);
        }
    }

    /** Fails the requests that are past their timeout, and gives a node that failed a while ago another chance. */
    void expire() {
        long nowNanos = System.nanoTime();
        long oldestNanos = nowNanos - settings.timeout().toNanos();
        up |= nowNanos - failedNanos > AVOID_NANOS;
        while (!waiting.isEmpty() && waiting.element().startNanos() - oldestNanos < 0) {
            waiting.remove().fail("timed out waiting for a connection");
        }
        // There may be thousands to look through.
        if (nowNanos - searchedNanos < settings.timeout().toNanos() / SEARCHES_IN_TIMEOUT) return;
        searchedNanos = nowNanos;
        open.stream().filter(connection -> connection.waitsSince(oldestNanos)).toList()
                .forEach(connection -> connection.broken("timed out"));
    }

    void close() {
        closed = true;
        List.copyOf(open).forEach(connection -> connection.broken("the client is closed"));
        failWaiting("the client is closed");
    }
}
