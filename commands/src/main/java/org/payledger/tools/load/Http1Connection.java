package org.payledger.tools.load;

import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.payledger.client.JsonText;

/** A connection in HTTP/1.1, whose answers come in order. */
final class Http1Connection extends Connection implements ResponseReader.Listener {
    private final JsonText out;
    private final ResponseReader reader = new ResponseReader();
    private final ArrayDeque<Attempt> sent = new ArrayDeque<>(2);
    /** When the oldest unanswered request was written, or the answer before that came. */
    private long progressNanos;

    Http1Connection(SocketChannel socket, NodePool.Shared shared, @Nullable SslHandler tls, NodePool pool) {
        super(socket, shared.input(), tls, pool);
        out = shared.output();
    }

    @Override
    int inFlight() {
        return sent.size();
    }

    @Override
    boolean isAnswerDueSince(long nanos) {
        return !sent.isEmpty() && progressNanos - nanos < 0;
    }

    @Override
    void send(Queue<Attempt> waiting, int count, long nowNanos) throws IOException {
        if (sent.isEmpty()) progressNanos = nowNanos;
        out.clear();
        for (int i = 0; i < count; i++) {
            Attempt attempt = waiting.remove();
            sent.add(attempt);
            pool.encode(attempt.request(), out);
        }
        send(ByteBuffer.wrap(out.bytes(), 0, out.length()));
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
    List<Attempt> takeUnanswered() {
        List<Attempt> unanswered = List.copyOf(sent);
        sent.clear();
        return unanswered;
    }
}
