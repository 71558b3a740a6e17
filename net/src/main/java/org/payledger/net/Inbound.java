package org.payledger.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import org.jspecify.annotations.Nullable;

/** The accepting end of a connection. It stops reading requests while the peer is not reading replies. */
final class Inbound extends Link {
    /** The other end closes an idle link first, so a link that is silent for this long has lost its other end. */
    private static final long ABANDONED_MILLIS = 2 * Outbound.IDLE_MILLIS;

    private final Services services;
    private final Complaints complaints;
    private final String peer;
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
        if (message.kind() != Message.Kind.REQUEST) {
            send(Message.PONG);
            return;
        }
        long id = message.id();
        services.handle(message.service(), node, message.payload(), new Network.Responder() {
            @Override
            public void reply(byte[] reply) {
                if (reply.length > Network.MAX_PAYLOAD_BYTES)
                    refuse("a reply of " + reply.length + " bytes is too large");
                else
                    send(new Message(Message.Kind.REPLY, 0, id, reply));
            }

            @Override
            public void refuse(String why) {
                send(new Message(Message.Kind.REFUSAL, 0, id, why.getBytes(UTF_8)));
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

    @Override
    void released(int bytes) {}

    @Override
    void closed(@Nullable Throwable cause) {
        complaints.about(peer, cause);
    }
}
