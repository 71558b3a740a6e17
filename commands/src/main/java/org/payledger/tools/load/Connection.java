package org.payledger.tools.load;

import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One socket of a pool, and the requests that it has sent. */
abstract sealed class Connection extends Wire permits Http1Connection, Http2Connection {
    final NodePool pool;
    private final long madeNanos = System.nanoTime();
    private boolean connecting = true;
    private boolean abandoned;

    Connection(SocketChannel socket, ByteBuffer input, @Nullable SslHandler tls, NodePool pool) {
        super(socket, input, tls);
        this.pool = pool;
    }

    abstract int inFlight();

    /** Whether an answer has been due since before a time. */
    abstract boolean isAnswerDueSince(long nanos);

    /** Sends so many of the requests that wait. */
    abstract void send(Queue<Attempt> waiting, int count, long nowNanos) throws IOException;

    /** Gives up the requests that have no answer. It is called once, after the socket has closed. */
    abstract List<Attempt> takeUnanswered();

    final boolean isConnecting() {
        return connecting;
    }

    final boolean isBroken() {
        return abandoned;
    }

    final boolean waitsSince(long nanos) {
        return connecting ? madeNanos - nanos < 0 : isAnswerDueSince(nanos);
    }

    final void write(Queue<Attempt> waiting, int count, long nowNanos) {
        try {
            send(waiting, count, nowNanos);
        } catch (IOException e) {
            broken(e.toString());
        }
    }

    @Override
    final void connected() {
        connecting = false;
        pool.connected(this);
    }

    @Override
    final void broken(String reason) {
        if (abandoned) return;
        abandoned = true;
        close();
        pool.lost(this, reason);
        takeUnanswered().forEach(attempt -> attempt.fail(reason));
    }
}
