package org.payledger.net;

import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the connections to the peer port that have not greeted yet. At the limit, further ones wait in the kernel's
 * backlog, where they take no file descriptor. It belongs to the loop that listens.
 */
final class Strangers {
    private final NettyLoop loop;
    private final long most;
    private int count;

    Strangers(NettyLoop loop, long most) {
        this.loop = loop;
        this.most = most;
    }

    /** Returns what to call, on any thread, once the connection has greeted. */
    Runnable add(Channel channel) {
        var gone = new CompletableFuture<Boolean>();
        change(channel.parent(), 1);
        gone.thenRunAsync(() -> change(channel.parent(), -1), loop);
        channel.closeFuture().addListener(_ -> gone.complete(true));
        return () -> gone.complete(true);
    }

    private void change(Channel listener, int by) {
        count += by;
        listener.config().setAutoRead(count < most);
    }
}
