package org.payledger.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AcceptorTest {
    private static final int LIMIT = 16;
    private static final int CEILING = 17;

    private final BlockingQueue<SocketChannel> accepted = new LinkedBlockingQueue<>();

    @Test
    void acceptsNoMoreWhileClosedConnectionsStillHoldTheirDescriptors() throws IOException, InterruptedException {
        IoEventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        IoEventLoop loop = loops.next();
        var acceptor = new Acceptor(Acceptor.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)), loop,
                LIMIT, accepted::add);
        List<SocketChannel> callers = new ArrayList<>();
        // It stands for the selector of a loop that is too busy to poll.
        try (Selector busy = Selector.open()) {
            for (int i = 0; i < 2 * CEILING; i++) {
                callers.add(SocketChannel.open(acceptor.address()));
            }
            acceptor.listen();
            for (int i = 0; i < CEILING; i++) {
                SocketChannel channel = accepted.take();
                channel.configureBlocking(false).register(busy, SelectionKey.OP_READ);
                channel.close();
                loop.execute(() -> acceptor.closed(channel, loop));
            }
            for (int poll = 0; poll < 5; poll++) {
                loop.schedule(() -> {}, 2, MILLISECONDS).sync();
            }
            assertThat(accepted).isEmpty();
            assertThat(acceptor.open()).isZero();

            busy.selectNow();
            for (int i = 0; i < CEILING; i++) {
                accepted.take().close();
            }
        } finally {
            acceptor.stop();
            loops.shutdownGracefully(0, 0, MILLISECONDS).sync();
            for (SocketChannel caller : callers) {
                caller.close();
            }
        }
    }
}
