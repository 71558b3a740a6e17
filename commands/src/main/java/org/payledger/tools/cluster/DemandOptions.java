package org.payledger.tools.cluster;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.tools.cli.CommandFailure;
import picocli.CommandLine.Option;

/**
 * What a new ledger must carry, from which its number of shards follows. Every further shard thins all batches and widens
 * every busy account, so nodes that the demand does not need are left to take the callers.
 */
final class DemandOptions {
    /** What keeps a leader with one small core at about half of it, beyond which such machines stall. */
    private static final long RATE_FOR_SHARD = 5_000;
    /** What a replica with 4 GiB of memory is planned to hold. */
    private static final long KEYS_FOR_SHARD = 8_200_000_000L;
    private static final long USUAL_RATE = 25_000;
    private static final long MOST_RATE = RATE_FOR_SHARD * ClusterMap.MAX_SHARDS;
    private static final long MOST_KEYS = KEYS_FOR_SHARD * ClusterMap.MAX_SHARDS;
    private static final long USUAL_RETENTION_SECONDS = TimeUnit.DAYS.toSeconds(30);

    @Option(names = "--rate", paramLabel = "N", description = "Payments a second at the peak. It sets the number of shards, with --keys. Default: 25000")
    private @Nullable Long rate;

    @Option(names = "--keys", paramLabel = "N", description = "Idempotency keys that are retained at once. Default: 30 days of --rate")
    private @Nullable Long keys;

    boolean isStated() {
        return rate != null || keys != null;
    }

    /** A demand that is only assumed gets no more shards than the nodes can keep apart. */
    int shards(int nodes) {
        long peak = rate == null ? USUAL_RATE : rate;
        if (peak < 1 || peak > MOST_RATE) throw new CommandFailure("--rate must be from 1 to " + MOST_RATE);
        if (keys != null && (keys < 1 || keys > MOST_KEYS))
            throw new CommandFailure("--keys must be from 1 to " + MOST_KEYS);
        long retained = keys == null ? Math.min(MOST_KEYS, peak * USUAL_RETENTION_SECONDS) : keys;
        int needed = (int) Math.max(Math.ceilDiv(peak, RATE_FOR_SHARD), Math.ceilDiv(retained, KEYS_FOR_SHARD));
        return isStated() ? needed : Math.min(needed, ClusterMap.defaultShards(nodes));
    }
}
