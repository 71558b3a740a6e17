package org.payledger.server.host.verification;

import java.util.concurrent.CompletableFuture;

/** The other nodes, as replicas need them to compare their digests and answers. */
public interface DigestPeers {
    int self();

    /** How many voters a shard has, except while one is replaced or after a forced quorum. */
    int replicas();

    /** Gives a report to a node's {@code Hosts.exchangeDigests}, and gets its own. It completes on the caller's loop. */
    CompletableFuture<byte[]> exchange(int node, byte[] report);
}
