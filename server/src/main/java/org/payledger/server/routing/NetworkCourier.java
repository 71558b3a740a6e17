package org.payledger.server.routing;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Codec;
import org.payledger.ledger.codec.Tag;
import org.payledger.net.CallFailed;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.server.host.Caller;
import org.payledger.server.host.Caller.Refusal;
import org.payledger.server.host.ShardHost;

/**
 * Both ends of the shard service. A frame for this node is handed over as it is. The answer from another is a status (a
 * {@link Refusal}, or success) and the frame of replies.
 */
final class NetworkCourier implements Courier {
    private static final byte SUCCESS = -1;
    private static final long LEADING_WAIT_MILLIS = 250;
    private static final Codec<Request> REQUESTS = Codec.of(Request.class);

    private sealed interface Request {
        @Tag(1)
        record Deliver(Shipment shipment) implements Request {}

        @Tag(2)
        record WhenLeading(int shard) implements Request {}
    }

    private final Network network;
    private final Replacements replacements = new Replacements();
    private final IntFunction<@Nullable ShardHost> hosts;
    private final Supplier<Lane> lane;

    NetworkCourier(Network network, IntFunction<@Nullable ShardHost> hosts, Supplier<Lane> lane) {
        this.lane = lane;
        this.network = network;
        this.hosts = hosts;
        network.serve(Service.SHARD, (_, request, responder) -> answer(REQUESTS.decode(request), responder));
    }

    @Override
    public void deliver(int node, Shipment shipment, Caller caller) {
        if (node == network.self()) {
            submit(shipment, caller);
            return;
        }
        call(node, lane.get(), new Request.Deliver(shipment), DEADLINE_MILLIS).whenComplete((answer, failure) -> {
            if (failure != null) {
                boolean full = CallFailed.is(failure, CallFailed.Reason.QUEUE_FULL);
                caller.refuse(full ? Refusal.OVERLOADED : Refusal.NOT_LEADER);
            } else if (answer[0] == SUCCESS) {
                caller.reply(Arrays.copyOfRange(answer, 1, answer.length));
            } else {
                caller.refuse(Refusal.values()[answer[0]]);
            }
        });
    }

    @Override
    public CompletableFuture<Boolean> whenLeading(int node, int shard) {
        if (node == network.self()) {
            ShardHost host = hosts.apply(shard);
            return host == null ? CompletableFuture.completedFuture(false) : host.whenLeading(LEADING_WAIT_MILLIS);
        }
        return call(node, Lane.CONTROL, new Request.WhenLeading(shard), 4 * LEADING_WAIT_MILLIS)
                .handle((answer, failure) -> failure == null && answer[0] == SUCCESS);
    }

    private void submit(Shipment shipment, Caller caller) {
        ShardHost host = hosts.apply(shipment.shard());
        if (host == null) {
            caller.refuse(Refusal.NOT_LEADER);
        } else if (replacements.admit(shipment.frame().id(), shipment.copy())) {
            host.submit(shipment.access(), shipment.frame(), caller);
        } else {
            // Unlike the other refusal, this one ends the relay's attempts.
            caller.refuse(Refusal.OVERLOADED);
        }
    }

    private void answer(Request request, Network.Responder responder) {
        var caller = new Caller() {
            @Override
            public void reply(byte[] frame) {
                responder.reply(ByteBuffer.allocate(1 + frame.length).put(SUCCESS).put(frame).array());
            }

            @Override
            public void refuse(Refusal why) {
                responder.reply(new byte[]{(byte) why.ordinal()});
            }
        };
        switch (request) {
            case Request.Deliver(Shipment shipment) -> submit(shipment, caller);
            case Request.WhenLeading(int shard) -> whenLeading(network.self(), shard).thenAccept(leading -> {
                if (leading) {
                    caller.reply(new byte[0]);
                } else {
                    caller.refuse(Refusal.NOT_LEADER);
                }
            });
        }
    }

    private CompletableFuture<byte[]> call(int node, Lane lane, Request request, long timeoutMillis) {
        return network.call(node, Service.SHARD, lane, REQUESTS.encode(request), timeoutMillis);
    }
}
