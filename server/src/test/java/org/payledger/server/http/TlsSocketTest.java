package org.payledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TlsSocketTest {
    private final IoEventLoop loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()).next();
    private final BlockingQueue<Runnable> handshakes = new LinkedBlockingQueue<>();
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    @AfterEach
    void stop() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void aHandshakeIsNotComputedIfItsCallerHangsUpWhileItWaits() throws Exception {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(false);
        SSLEngine callers = SSLContext.getDefault().createSSLEngine();
        callers.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(callers.getSession().getPacketBufferSize());
        callers.wrap(ByteBuffer.allocate(0), hello);

        Runnable handshake;
        try (var listener = ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                SocketChannel caller = SocketChannel.open(listener.getLocalAddress())) {
            accept(listener, engine);
            caller.write(hello.flip());
            handshake = handshakes.take();
        }

        assertThat(closed).succeedsWithin(Duration.ofSeconds(20));
        handshake.run();
        assertThat(engine.getHandshakeStatus()).isEqualTo(HandshakeStatus.NEED_TASK);
    }

    private void accept(ServerSocketChannel listener, SSLEngine engine) throws IOException {
        var socket = new TlsSocket(
                new Socket(listener.accept(), loop, ByteBuffer.allocateDirect(Socket.READ_BYTES), () -> {}), engine,
                new TlsSocket.Shared(loop, handshakes::add));
        loop.execute(() -> socket.open(new Transport.Receiver() {
            @Override
            public void received(ByteBuffer bytes) {}

            @Override
            public void inputEnded() {}

            @Override
            public void drained() {}

            @Override
            public void closed() {
                closed.complete(true);
            }
        }));
    }
}
