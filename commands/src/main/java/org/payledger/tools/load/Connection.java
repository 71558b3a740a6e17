package org.payledger.tools.load;

import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.payledger.client.JsonText;

/** One socket's requests, whose answers come in order. */
final class Connection extends Wire implements ResponseReader.Listener {
    private final NodePool pool;
    private final ResponseReader reader = new ResponseReader();
    private final ArrayDeque<Attempt> sent = new ArrayDeque<>(2);
    /** When it was made, the oldest unanswered request was written, or the answer before that came. */
    private long progressNanos = System.nanoTime();
    private boolean connecting = true;
    private boolean abandoned;

    Connection(SocketChannel socket, ByteBuffer input, @Nullable SslHandler tls, NodePool pool) {
        super(socket, input, tls);
        this.pool = pool;
    }

    int inFlight() {
        return sent.size();
    }

    boolean isConnecting() {
        return connecting;
    }

    boolean waitsSince(long nanos) {
        return progressNanos - nanos < 0 && (connecting || !sent.isEmpty());
    }

    /** @param out room to write in */
    void write(Queue<Attempt> waiting, int count, JsonText out, long nowNanos) {
        if (sent.isEmpty()) progressNanos = nowNanos;
        out.clear();
        for (int i = 0; i < count; i++) {
            Attempt attempt = waiting.remove();
            sent.add(attempt);
            pool.encode(attempt.request(), out);
        }
        try {
            send(ByteBuffer.wrap(out.bytes(), 0, out.length()));
        } catch (IOException e) {
            broken(e.toString());
        }
    }

    @Override
    void connected() {
        connecting = false;
        pool.connected(this);
    }

    @Override
    void received(byte[] bytes, int length) throws ProtocolException {
        reader.read(bytes, length, this);
    }

    @Override
    public void answered(int status, boolean replayed, boolean keepAlive, byte[] body) throws ProtocolException {
        Attempt attempt = sent.poll();
        if (attempt == null) throw new ProtocolException("an answer that nobody asked for");
        if (!sent.isEmpty()) progressNanos = System.nanoTime();
        pool.answered(this, keepAlive);
        attempt.done().accept(new Response(status, replayed, body, attempt.number()));
        if (!keepAlive) broken("the server closed the connection");
    }

    @Override
    void broken(String reason) {
        if (abandoned) return;
        abandoned = true;
        close();
        pool.lost(this, reason);
        while (!sent.isEmpty())
            sent.remove().fail(reason);
    }
}
