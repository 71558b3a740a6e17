import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.*;
import io.netty.channel.*;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.*;
import io.netty.handler.codec.http2.*;
import io.netty.util.ReferenceCountUtil;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * What a call costs in framing alone, over HTTP/2 and as a line of a stream. One thread answers a payment-sized request
 * with a minimal answer, and parses no JSON. See ../../sharing-packets.md.
 *
 * <p>Run it with h2load on the PATH: java -cp 'netty jars, netty-codec-http2 among them' Floor.java
 */
class Floor {
    static final String BODY = "{\"customer\":\"abcdef-c123456\",\"merchant\":\"abcdef-m123\",\"amount\":2500,\"fee\":102,\"currency\":\"USD\"}";
    static final String KEY = "6f1c2a9e-3b7d-4c55-9a01-5e8d7c6b4a32";
    static final byte[] ANSWER = ("{\"id\":\"pay_" + "0123456789abcdef".repeat(3) + "\"}").getBytes(US_ASCII);
    static final int CALLS = 500_000;
    static final int AT_ONCE = 200;
    static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final EventLoopGroup LOOP = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    public static void main(String[] arguments) throws Exception {
        int h2 = listen(channel -> channel.pipeline().addLast(new Http2ConnectionHandlerBuilder().frameListener(new Frames(channel))
                .initialSettings(new Http2Settings().maxConcurrentStreams(10_000).initialWindowSize(1 << 24)).build()));
        int lines = listen(channel -> channel.pipeline().addLast(new HttpServerCodec(), new Lines()));
        Path body = Files.writeString(Files.createTempFile("payment", ".json"), BODY);
        for (int round = 0; round < 4; round++) {
            measure("HTTP/2", () -> new ProcessBuilder("h2load", "-n" + CALLS, "-c1", "-m" + AT_ONCE, "-d" + body,
                    "-Hidempotency-key: " + KEY, "-Hauthorization: Bearer plk_" + KEY, "http://127.0.0.1:" + h2 + "/v1/payments")
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor());
            measure("stream", () -> stream(lines));
        }
        Files.delete(body);
        LOOP.shutdownGracefully();
    }

    static int listen(java.util.function.Consumer<Channel> setUp) throws InterruptedException {
        return ((InetSocketAddress) new ServerBootstrap().group(LOOP).channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    protected void initChannel(Channel channel) {
                        setUp.accept(channel);
                    }
                }).bind("127.0.0.1", 0).sync().channel().localAddress()).getPort();
    }

    static long answered;

    static void measure(String name, Callable<?> load) throws Exception {
        Callable<long[]> used = () -> new long[]{THREADS.getCurrentThreadCpuTime(), THREADS.getCurrentThreadAllocatedBytes(), answered};
        long[] before = LOOP.submit(used).get();
        load.call();
        long[] after = LOOP.submit(used).get();
        long calls = after[2] - before[2];
        System.out.printf("%s: %d calls, %.2f us and %d bytes allocated each%n", name, calls,
                (after[0] - before[0]) / 1e3 / calls, (after[1] - before[1]) / calls);
    }

    static int stream(int port) throws IOException {
        try (Socket socket = new Socket("127.0.0.1", port)) {
            socket.setTcpNoDelay(true);
            socket.getOutputStream().write("POST /v1/stream HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n".getBytes(US_ASCII));
            String chunk = ("{\"id\":1234567,\"path\":\"/v1/payments\",\"key\":\"" + KEY + "\",\"body\":" + BODY + "}\n").repeat(AT_ONCE / 2);
            byte[] packet = (Integer.toHexString(chunk.length()) + "\r\n" + chunk + "\r\n").getBytes(US_ASCII);
            var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
            for (int sent = 0; sent < CALLS; sent += AT_ONCE / 2) {
                socket.getOutputStream().write(packet);
                for (int got = 0; got < AT_ONCE / 2;) if (in.readLine().startsWith("{")) got++;
            }
        }
        return 0;
    }

    /** The cheapest way that Netty offers: no channel and no frame object for a call. */
    static class Frames extends Http2FrameAdapter {
        final Channel channel;

        Frames(Channel channel) {
            this.channel = channel;
        }

        public int onDataRead(ChannelHandlerContext context, int stream, ByteBuf data, int padding, boolean last) {
            if (last) {
                Http2ConnectionEncoder out = ((Http2ConnectionHandler) context.handler()).encoder();
                out.writeHeaders(context, stream, new DefaultHttp2Headers(false).status(HttpResponseStatus.CREATED.codeAsText())
                        .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON), 0, false, context.newPromise());
                out.writeData(context, stream, Unpooled.wrappedBuffer(ANSWER), 0, true, context.newPromise());
                answered++;
            }
            return data.readableBytes() + padding;
        }
    }

    static class Lines extends ChannelInboundHandlerAdapter {
        static final byte[] HEAD = "{\"id\":1234567,\"status\":201,\"replayed\":false,\"body\":".getBytes(US_ASCII);

        public void channelRead(ChannelHandlerContext context, Object part) {
            if (part instanceof HttpRequest) {
                HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
                HttpUtil.setTransferEncodingChunked(head, true);
                context.write(head);
            }
            if (part instanceof HttpContent chunk) {
                ByteBuf in = chunk.content();
                ByteBuf out = context.alloc().ioBuffer(in.readableBytes() + 200);
                for (int length; (length = in.bytesBefore((byte) '\n')) >= 0; answered++) {
                    in.skipBytes(length + 1);
                    out.writeBytes(HEAD).writeBytes(ANSWER).writeByte('}').writeByte('\n');
                }
                context.write(new DefaultHttpContent(out));
            }
            ReferenceCountUtil.release(part);
        }

        public void channelReadComplete(ChannelHandlerContext context) {
            context.flush();
        }
    }
}
