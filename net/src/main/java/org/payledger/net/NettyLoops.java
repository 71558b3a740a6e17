package org.payledger.net;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.payledger.runtime.Loops;

/** Starts a node's loops and their workers, and stops them. */
public final class NettyLoops implements AutoCloseable {
    private final WorkerPools pools;
    private final List<NettyLoop> all = new ArrayList<>();
    private final EventLoopGroup group;

    /** @param perWrite what each write to a peer takes from its loop's {@link PacketBudget} */
    public NettyLoops(int count, Duration perWrite) {
        this(count, perWrite, new WorkerPools());
    }

    NettyLoops(int count, Duration perWrite, WorkerPools pools) {
        this.pools = pools;
        group = new MultiThreadIoEventLoopGroup(count, NioIoHandler.newFactory()) {
            @Override
            protected IoEventLoop newChild(Executor unused, IoHandlerFactory sockets, Object... arguments) {
                all.add(new NettyLoop("loop-" + all.size(), this, sockets, pools,
                        new PacketBudget(perWrite, System.nanoTime())));
                return all.getLast().eventLoop();
            }
        };
        all.forEach(NettyLoop::start);
    }

    public Loops loops() {
        return new Loops(all);
    }

    /** The same loops, for Netty to spread connections over. */
    public EventLoopGroup group() {
        return group;
    }

    List<NettyLoop> all() {
        return List.copyOf(all);
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 500, TimeUnit.MILLISECONDS).awaitUninterruptibly();
        pools.close();
    }
}
