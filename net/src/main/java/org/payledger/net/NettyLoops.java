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
import org.payledger.net.Pace.Work;
import org.payledger.runtime.Loops;

/** Starts a node's loops and their workers, and stops them. */
public final class NettyLoops implements AutoCloseable {
    private final WorkerPools pools;
    private final List<NettyLoop> all = new ArrayList<>();
    private final EventLoopGroup forReplicas;
    private final EventLoopGroup forCallers;

    /** @param perPacket the unit of each loop's {@link Pace} */
    public NettyLoops(int count, Duration perPacket) {
        this(count, perPacket, new WorkerPools());
    }

    NettyLoops(int count, Duration perPacket, WorkerPools pools) {
        this.pools = pools;
        int apart = Loops.onlyForCallers(count);
        forReplicas = newGroup(count - apart, perPacket, apart == 0 ? Work.EVERYTHING : Work.REPLICAS);
        forCallers = apart == 0 ? forReplicas : newGroup(apart, perPacket, Work.CALLERS);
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

    private EventLoopGroup newGroup(int count, Duration perPacket, Work work) {
        return new MultiThreadIoEventLoopGroup(count, NioIoHandler.newFactory()) {
            @Override
            protected IoEventLoop newChild(Executor unused, IoHandlerFactory sockets, Object... arguments) {
                var demand = new ThreadDemand();
                all.add(new NettyLoop("loop-" + all.size(), this, sockets, pools,
                        new Pace(perPacket, work, demand::nanos, demand::waitedNanos, System.nanoTime())));
                return all.getLast().eventLoop();
            }
        };
    }
}
