package org.payledger.server.node;

import java.util.concurrent.CompletableFuture;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.verification.DigestPeers;

/** Carries replicas' reports of their digests between nodes. */
record DigestExchange(Network network, int replicas) implements DigestPeers {
    private static final long TIMEOUT_MILLIS = 2_000;

    void serve(Hosts hosts) {
        network.serve(Service.DIGESTS, (from, report, responder) -> {
            if (!hosts.exchangeDigests(from, report, responder::reply)) responder.refuse("it has no such replica");
        });
    }

    @Override
    public int self() {
        return network.self();
    }

    @Override
    public CompletableFuture<byte[]> exchange(int node, byte[] report) {
        return network.call(node, Service.DIGESTS, Lane.CONTROL, report, TIMEOUT_MILLIS);
    }
}
