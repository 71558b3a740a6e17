package org.payledger.server.auth;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the API keys need to know of the cluster around their node. Any thread may call it. */
public interface KeyCluster {
    /** How many shards the ledger began with. */
    int firstShards();

    /** How many nodes there have been. */
    int nodes();

    /** Completes once this node's map holds every change that was made before the call. It needs shard 0. */
    CompletableFuture<?> renewMap();

    /** Says what is wrong with shard 0, which holds the keys. */
    CompletableFuture<String> trouble();

    /** Whether shards may be waiting since too few clocks agree. */
    default boolean clocksDisagree() {
        return false;
    }

    /** The nodes that do not confirm that they have {@linkplain ApiKeys#hasSavedRootRevocation saved} the root key's revocation. */
    CompletableFuture<List<Integer>> nodesThatMayKeepRoot();

    /** The hashes of the keys that the cluster's archive knows to be revoked. It fails while that cannot be read. */
    default CompletableFuture<List<String>> revokedInArchive() {
        return CompletableFuture.completedFuture(List.of());
    }

    /** Makes a new admin key, whose secret it leaves for the operator in this node's directory. */
    CompletableFuture<ApiKey> leaveRescueKey();

    /** Random, and new after a restore. */
    String id();

    /** The {@linkplain Secrets#voucher voucher} by each peer secret that is in use, with this node's own first. */
    List<String> vouchersFor(String key);
}
