package org.payledger.server.routing;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.payledger.codec.Decoder;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.Query;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.server.host.ShardHost;

/** The messages of two other designs, with none of the work that would make their answers right. */
final class RivalReads {
    /** About the size of a part's totals, with its account's id. */
    private static final int TOTALS_BYTES = 48;
    private static final int WITNESS = -1;

    private RivalReads() {}

    static void serve(Network network, IntFunction<ShardHost> hosts) {
        network.serve(Service.TRIAL, (_, request, responder) -> {
            int shard = ByteBuffer.wrap(request).getInt();
            if (shard == WITNESS) {
                responder.reply(new byte[TOTALS_BYTES]);
                return;
            }
            byte[] frame = Arrays.copyOfRange(request, Integer.BYTES, request.length);
            hosts.apply(shard).locally((state, _) -> state.read(frame)).whenComplete((reply, failure) -> {
                if (failure == null) responder.reply(reply);
                else responder.refuse("the replica is behind");
            });
        });
    }

    static boolean isSweep(byte[] frame) {
        Decoder in = new Decoder(frame);
        Frames.open(in);
        if (!in.hasMore()) return false;
        Query first = Frames.QUERIES.read(in);
        return first instanceof Query.SharesOf || first instanceof Query.OutlineOf;
    }

    /** A quorum sweep at its best: no replica ever waits for an entry that it has not applied. */
    static CompletableFuture<byte[]> askReplicas(Network network, List<Integer> replicas, int shard, byte[] frame) {
        return secondAnswer(network, replicas, ByteBuffer.allocate(Integer.BYTES + frame.length).putInt(shard).put(frame).array());
    }

    /** Tells three nodes a part's totals, or asks for them. */
    static CompletableFuture<byte[]> askWitnesses(Network network, List<Integer> witnesses) {
        return secondAnswer(network, witnesses, ByteBuffer.allocate(TOTALS_BYTES).putInt(WITNESS).array());
    }

    private static CompletableFuture<byte[]> secondAnswer(Network network, List<Integer> nodes, byte[] request) {
        var second = new CompletableFuture<byte[]>();
        int[] answered = {0};
        int[] failed = {0};
        for (int node : nodes) {
            network.call(node, Service.TRIAL, Lane.ROUTED, request, 3_000).whenComplete((reply, failure) -> {
                if (failure == null && ++answered[0] == 2) second.complete(reply);
                if (failure != null && ++failed[0] == 2) second.completeExceptionally(new Unavailable("two nodes failed", false));
            });
        }
        return second;
    }
}
