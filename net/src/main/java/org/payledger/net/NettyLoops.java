package org.payledger.net;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.payledger.net.PacketBudget.Work;
import org.payledger.runtime.Loops;

/** Starts a node's loops and their workers, and stops them. */
public final class NettyLoops implements AutoCloseable {
    private final WorkerPools pools;
    private final List<NettyLoop> all = new ArrayList<>();
    private final EventLoopGroup forReplicas;
    private final EventLoopGroup forCallers;

    /** @param perWrite what each write to a peer takes from its loop's {@link PacketBudget} */
    public NettyLoops(int count, Duration perWrite) {
        this(count, perWrite, new WorkerPools());
    }

    NettyLoops(int count, Duration perWrite, WorkerPools pools) {
        this.pools = pools;
        int apart = Loops.onlyForCallers(count);
        forReplicas = newGroup(count - apart, perWrite, apart == 0 ? Work.EVERYTHING : Work.REPLICAS);
        forCallers = apart == 0 ? forReplicas : newGroup(apart, perWrite, Work.CALLERS);
        all.forEach(NettyLoop::start);
    }

    public Loops loops() {
        return new Loops(all);
    }

    /** The loops that serve callers, for Netty to spread their connections over. */
    public EventLoopGroup forCallers() {
        return forCallers;
    }

    List<NettyLoop> all() {
        return List.copyOf(all);
    }

    @Override
    public void close() {
        Stream.of(forReplicas, forCallers).map(group -> group.shutdownGracefully(0, 500, TimeUnit.MILLISECONDS))
                .toList().forEach(Future::awaitUninterruptibly);
        pools.close();
    }

    private EventLoopGroup newGroup(int count, Duration perWrite, Work work) {
        return new MultiThreadIoEventLoopGroup(count, NioIoHandler.newFactory()) {
            @Override
            protected IoEventLoop newChild(Executor unused, IoHandlerFactory sockets, Object... arguments) {
                all.add(new NettyLoop("loop-" + all.size(), this, sockets, pools,
                        new PacketBudget(perWrite, work, System.nanoTime())));
                return all.getLast().eventLoop();
            }
        };
    }
}
