package org.payledger.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The accepting end of a connection. It stops reading requests while the peer is not reading replies. */
final class Inbound extends Link {
    /** The other end closes an idle link first, so a link that is silent for this long has lost its other end. */
    private static final long ABANDONED_MILLIS = 2 * Outbound.IDLE_MILLIS;
    private static final int HOLD_PERCENT = 50;

    private final Services services;
    private final Complaints complaints;
    private final String peer;
    private final AtomicInteger awaited = new AtomicInteger();
    private int node;

    Inbound(Channel accepted, Services services, Complaints complaints) {
        super(accepted.eventLoop());
        this.services = services;
        this.complaints = complaints;
        this.peer = String.valueOf(accepted.remoteAddress());
    }

    @Override
    void opened(int connectingNode) {
        node = connectingNode;
        closeWhenAbandoned();
    }

    private void closeWhenAbandoned() {
        if (isClosed()) return;
        if (System.nanoTime() - lastReadNanos > MILLISECONDS.toNanos(ABANDONED_MILLIS)) close(null);
        else
            loop.schedule(this::closeWhenAbandoned, ABANDONED_MILLIS / 8, MILLISECONDS);
    }

    @Override
    void received(Message message) {
        boolean paced = message.kind() == Message.Kind.PACED_REQUEST;
        if (!paced && message.kind() != Message.Kind.REQUEST) {
            send(Message.PONG);
            return;
        }
        long id = message.id();
        long arrivedNanos = lastReadNanos;
        if (paced) awaited.incrementAndGet();
        services.handle(message.service(), node, message.payload(), new Network.Responder() {
            @Override
            public void reply(byte[] reply) {
                if (reply.length > Network.MAX_PAYLOAD_BYTES)
                    refuse("a reply of " + reply.length + " bytes is too large");
                else
                    answer(Message.Kind.REPLY, reply);
            }

            @Override
            public void refuse(String why) {
                answer(Message.Kind.REFUSAL, why.getBytes(UTF_8));
            }

            private void answer(Message.Kind kind, byte[] payload) {
                if (paced) {
                    awaited.decrementAndGet();
                    pace.took(System.nanoTime() - arrivedNanos);
                }
                send(new Message(kind, 0, id, payload));
            }
        });
    }

    /** The peer's pings wait behind a large request, so progress on that request is answered as a ping would be. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        if (actualReadableBytes() > 0 && lastReadNanos - lastWriteNanos > MILLISECONDS.toNanos(Outbound.PING_MILLIS)) {
            send(Message.PONG);
        }
        super.channelReadComplete(context);
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(context.channel().isWritable());
    }

    /** A reply waits a little for the replies that are still to come. */
    @Override
    long holdNanos() {
        return awaited.get() > 0 ? pace.share(HOLD_PERCENT) : 0;
    }

    @Override
    void written() {}

    @Override
    void released(int bytes) {}

    @Override
    void closed(@Nullable Throwable cause) {
        complaints.about(peer, cause);
    }
}
