package org.payledger.tools.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The connections from one event loop to one node, and the requests that wait for them. */
final class NodePool {
    private static final long AVOID_NANOS = 250_000_000;
    /** More at once would overflow the server's queue of connections to accept. */
    private static final int MAX_CONNECTING = 16;

    private final EventLoop loop;
    private final LoadSettings settings;
    private final Bootstrap bootstrap;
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

    NodePool(EventLoop loop, URI url, LoadSettings settings, ChannelFactory<Channel> sockets) {
        this.loop = loop;
        this.settings = settings;
        String bearer = settings.apiKey() == null ? "" : "Authorization: Bearer " + settings.apiKey() + "\r\n";
        beforePath = (" " + url.getRawPath().replaceFirst("/+$", "")).getBytes(US_ASCII);
        commonHeaders = (" HTTP/1.1\r\nHost: " + url.getRawAuthority() + "\r\n" + bearer).getBytes(US_ASCII);
        SslContext tls = "https".equals(url.getScheme()) ? tls(settings.trusted()) : null;
        int port = url.getPort() >= 0 ? url.getPort() : tls == null ? 80 : 443;
        HttpDecoderConfig decoding = new HttpDecoderConfig().setMaxChunkSize(1 << 20)
                .setHeadersFactory(DefaultHttpHeadersFactory.headersFactory().withValidation(false));
        bootstrap = new Bootstrap().group(loop).channelFactory(sockets).remoteAddress(url.getHost(), port)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) settings.timeout().toMillis())
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls.newHandler(channel.alloc(), url.getHost(), port));
                        }
                        channel.pipeline().addLast(new HttpResponseDecoder(decoding));
                    }
                });
    }

    private static SslContext tls(@Nullable Path trusted) {
        try {
            SslContextBuilder builder = SslContextBuilder.forClient();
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

    void submit(Attempt attempt) {
        waiting.add(attempt);
        scheduleDrain();
    }

    /** Writing at the end of the loop's turn lets pipelined requests share a system call. */
    private void scheduleDrain() {
        if (!drainScheduled && !waiting.isEmpty()) {
            drainScheduled = true;
            loop.execute(this::drain);
        }
    }

    private void drain() {
        drainScheduled = false;
        if (closed) {
            failWaiting("the client is closed");
            return;
        }
        while (!waiting.isEmpty() && !ready.isEmpty()) {
            Connection connection = ready.removeLast();
            int count = Math.min(waiting.size(), settings.pipeline() - connection.inFlight());
            inFlight += count;
            if (connection.inFlight() + count < settings.pipeline()) {
                ready.addFirst(connection);
            }
            connection.write(waiting, count, beforePath, commonHeaders);
        }
        int wanted = Math.min(Math.ceilDiv(waiting.size(), settings.pipeline()), MAX_CONNECTING);
        for (int more = Math.min(wanted, settings.connections() - open.size()) - connecting; more > 0; more--) {
            connecting++;
            ChannelFuture connect = bootstrap.connect();
            // When no socket can be made, as at the limit of open files, Netty calls back on another thread.
            connect.addListener(_ -> loop.execute(() -> connected(connect)));
        }
    }

    private void connected(ChannelFuture connect) {
        connecting--;
        if (closed) {
            if (connect.isSuccess()) connect.channel().close();
        } else if (connect.channel().isActive()) {
            Connection connection = new Connection(connect.channel(), this);
            connect.channel().pipeline().addLast(connection);
            open.add(connection);
            ready.addLast(connection);
            scheduleDrain();
        } else {
            avoid();
            failWaiting(connect.isSuccess() ? "the connection closed" : connect.cause().toString());
        }
    }

    void answered(Connection connection, boolean reusable) {
        inFlight--;
        if (reusable && connection.inFlight() == settings.pipeline() - 1) {
            ready.addLast(connection);
            scheduleDrain();
        }
    }

    void lost(Connection connection) {
        open.remove(connection);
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
        for (int left = waiting.size(); left > 0; left--) {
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
        open.stream().filter(connection -> connection.waitsSince(oldestNanos)).toList()
                .forEach(connection -> connection.abandon("timed out"));
    }

    void close() {
        closed = true;
        List.copyOf(open).forEach(connection -> connection.abandon("the client is closed"));
        failWaiting("the client is closed");
    }
}
