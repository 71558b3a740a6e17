package org.payledger.server.routing;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.payledger.net.CallFailed;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.server.host.log.Caller;
import org.payledger.server.host.log.Caller.Refusal;
import org.payledger.server.routing.ShardRequest.Submit;
import org.payledger.server.routing.ShardRequest.WhenLeading;

/** Both ends of the shard service. A frame for this node is handed over as it is. */
final class NetworkReplicas implements Replicas {
    /** An answer starts with this, or with the ordinal of a {@link Refusal}. */
    private static final byte SUCCESS = -1;
    private static final long QUESTION_MILLIS = 4 * LocalReplicas.LEADING_WAIT_MILLIS;

    private final Network network;
    private final Replicas local;
    private final Replicas served;

    NetworkReplicas(Network network, Replicas local, Replicas served) {
        this.served = served;
        this.network = network;
        this.local = local;
        network.serve(Service.SHARD, (_, request, responder) -> answer(ShardRequest.CODEC.decode(request), responder));
    }

    @Override
    public void submit(int node, Submit request, Caller caller) {
        if (node == network.self()) {
            local.submit(node, request, caller);
            return;
        }
        call(node, request, DEADLINE_MILLIS).whenComplete((answer, failure) -> {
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
        if (node == network.self()) return local.whenLeading(node, shard);
        return call(node, new WhenLeading(shard), QUESTION_MILLIS)
                .handle((answer, failure) -> failure == null && answer[0] == SUCCESS);
    }

    private void answer(ShardRequest request, Network.Responder responder) {
        int self = network.self();
        switch (request) {
            case Submit submit -> served.submit(self, submit, new Caller() {
                @Override
                public void reply(byte[] frame) {
                    responder.reply(ByteBuffer.allocate(1 + frame.length).put(SUCCESS).put(frame).array());
                }

                @Override
                public void refuse(Refusal why) {
                    responder.reply(new byte[]{(byte) why.ordinal()});
                }
            });
            case WhenLeading(int shard) -> served.whenLeading(self, shard).thenAccept(
                    leading -> responder.reply(new byte[]{leading ? SUCCESS : (byte) Refusal.NOT_LEADER.ordinal()}));
        }
    }

    private CompletableFuture<byte[]> call(int node, ShardRequest request, long timeoutMillis) {
        return network.call(node, Service.SHARD, Lane.ROUTED, ShardRequest.CODEC.encode(request), timeoutMillis);
    }
}
