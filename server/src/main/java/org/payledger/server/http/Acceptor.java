package org.payledger.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts connections as they are accepted, which is when they take a file descriptor. Over the limit, each new one
 * makes its loop close another. If the loops fall behind with that, callers wait in the kernel's backlog.
 */
final class Acceptor extends ChannelInboundHandlerAdapter {
    private final int limit;
    private final int ceiling;
    private final AtomicInteger open = new AtomicInteger();

    Acceptor(int limit) {
        this.limit = limit;
        ceiling = limit + Math.ceilDiv(limit, 16);
    }

    int open() {
        return open.get();
    }

    boolean isOverLimit() {
        return open.get() > limit;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel socket = context.channel();
        if (open.incrementAndGet() >= ceiling) socket.config().setAutoRead(false);
        context.fireChannelRead(accepted);
        // Only now has the connection a loop, on which its listeners run.
        ((Channel) accepted).closeFuture().addListener(_ -> {
            if (open.decrementAndGet() == ceiling - 1 && socket.isOpen()) {
                socket.eventLoop().execute(() -> socket.config().setAutoRead(open.get() < ceiling));
            }
        });
    }
}
