package org.payledger.tools.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Badly behaved callers, for testing a disposable cluster over plain HTTP. They change nothing in the ledger. Each comes
 * back a second after a node has closed its connection.
 */
public final class Crowd implements AutoCloseable {
    /** How one caller misbehaves. */
    public enum Habit {
        /** Pipelines the largest pages of the feed, and reads them. */
        GREEDY_PAGES,
        /** Pipelines the same, and reads nothing. */
        UNREAD_PAGES,
        /** Pipelines small reads, and reads them. */
        GREEDY_READS,
        /** Asks for a static file again and again with no key, and reads nothing. */
        UNREAD_FILES,
        /** Never finishes its headers. */
        UNFINISHED_HEAD,
        /** Begins a large notification, and never finishes it. */
        UNFINISHED_BODY
    }

    private static final int PIPELINE = 1000;
    /** Those that do not read cannot see that they were closed, so they start over after this long. */
    private static final int PATIENCE_SECONDS = 40;

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final LongAdder connected = new LongAdder();
    private final String apiKey;

    /** @param apiKey any key that may read */
    public Crowd(String apiKey) {
        this.apiKey = apiKey;
    }

    /** Adds callers, spread evenly over the nodes. */
    public Crowd add(Habit habit, int callers, List<URI> nodes) {
        // All of them share one copy, which Netty would make again for each write if it were on the heap.
        byte[] text = script(habit).getBytes(US_ASCII);
        ByteBuffer script = ByteBuffer.allocateDirect(text.length).put(text).flip();
        for (int i = 0; i < callers; i++) {
            URI node = nodes.get(i % nodes.size());
            loops.execute(() -> connect(node, habit, script));
        }
        return this;
    }

    /** How many connections have been made so far. */
    public long connected() {
        return connected.sum();
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
    }

    private String script(Habit habit) {
        String rest = " HTTP/1.1\r\nHost: crowd\r\n";
        String keyed = rest + "Authorization: Bearer " + apiKey + "\r\n\r\n";
        return switch (habit) {
            case GREEDY_PAGES, UNREAD_PAGES -> ("GET /v1/feed/0?limit=1000" + keyed).repeat(PIPELINE);
            case GREEDY_READS -> ("GET /v1/accounts/fees:USD" + keyed).repeat(PIPELINE);
            case UNREAD_FILES -> ("GET /openapi.yaml" + rest + "\r\n").repeat(PIPELINE);
            case UNFINISHED_HEAD -> "GET /health" + rest + "X-Padding: " + "x".repeat(15_000);
            case UNFINISHED_BODY ->
                "POST /v1/notifications/batch" + rest + "Content-Length: 4000000\r\n\r\n" + " ".repeat(500_000);
        };
    }

    private void connect(URI node, Habit habit, ByteBuffer script) {
        if (loops.isShuttingDown()) return;
        boolean reads = habit != Habit.UNREAD_PAGES && habit != Habit.UNREAD_FILES;
        boolean repeats = habit == Habit.GREEDY_PAGES || habit == Habit.GREEDY_READS;
        ChannelFuture connecting = new Bootstrap().group(loops).channel(NioSocketChannel.class)
                .option(ChannelOption.AUTO_READ, reads)
                // Small buffers keep thousands of these from using up the memory of this machine's own kernel.
                .option(ChannelOption.SO_RCVBUF, 32 << 10).option(ChannelOption.SO_SNDBUF, 32 << 10)
                .handler(new Drain()).connect(node.getHost(), node.getPort());
        Channel channel = connecting.channel();
        connecting.addListener(_ -> {
            if (!connecting.isSuccess()) return;
            connected.increment();
            send(channel, script, repeats);
            if (!reads) loops.schedule(() -> channel.close(), PATIENCE_SECONDS, SECONDS);
        });
        channel.closeFuture().addListener(_ -> {
            if (!loops.isShuttingDown()) loops.schedule(() -> connect(node, habit, script), 1, SECONDS);
        });
    }

    private void send(Channel channel, ByteBuffer script, boolean repeats) {
        channel.writeAndFlush(Unpooled.wrappedBuffer(script)).addListener(write -> {
            if (repeats && write.isSuccess()) loops.schedule(() -> send(channel, script, true), 10, MILLISECONDS);
        });
    }

    private static final class Drain extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            ReferenceCountUtil.release(bytes);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
