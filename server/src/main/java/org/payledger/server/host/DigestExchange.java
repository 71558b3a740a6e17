package org.payledger.server.host;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.server.host.CrossCheck.Report;

/** Carries the reports of {@link CrossCheck} between nodes. */
record DigestExchange(Network network) implements CrossCheck.Peers {
    private static final long TIMEOUT_MILLIS = 2_000;

    void serve(IntFunction<@Nullable ShardHost> hosts) {
        network.serve(Service.DIGESTS, (from, request, responder) -> {
            Report theirs = Report.CODEC.decode(request);
            ShardHost host = hosts.apply(theirs.shard());
            if (host == null) responder.refuse("this node has no replica of shard " + theirs.shard());
            else
                host.exchange(from, theirs, own -> responder.reply(Report.CODEC.encode(own)));
        });
    }

    @Override
    public int self() {
        return network.self();
    }

    @Override
    public CompletableFuture<Report> exchange(int node, Report own) {
        return network.call(node, Service.DIGESTS, Lane.CONTROL, Report.CODEC.encode(own), TIMEOUT_MILLIS)
                .thenApply(Report.CODEC::decode);
    }
}
