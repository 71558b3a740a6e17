package org.payledger.tools.cluster;

import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.config.NodeDirectory;
import org.payledger.tools.cli.CommandFailure;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The choices that are made once, when a ledger is made. */
public final class LedgerOptions {
    public static final String REPLICAS = "Copies of each shard: 3 or 5. Default: 3, or 1 on one node.";

    @Option(names = "--shards", paramLabel = "N", description = "Default: for `init`, by --rate and --keys; for `up`, by the cores of this machine. A shard uses one core of each of its nodes.")
    private @Nullable Integer shards;

    @Option(names = "--replicas", paramLabel = "N", description = REPLICAS)
    private @Nullable Integer replicas;

    @Option(names = "--retention", paramLabel = "DAYS", description = "How long keys are kept, or `forever`. Default: 30")
    private @Nullable String retention;

    @Mixin
    private ArchiveOptions archive = new ArchiveOptions();

    /** The defaults, but for the number of shards if it is not null. */
    public static LedgerOptions withShards(@Nullable Integer shards) {
        var options = new LedgerOptions();
        options.shards = shards;
        return options;
    }

    ArchiveOptions archive() {
        return archive;
    }

    boolean statesShards() {
        return shards != null;
    }

    /** The map of a new ledger, with no nodes in it yet. */
    ClusterMap newMap(int nodes, int defaultShards) {
        return newMap(nodes, defaultShards, null);
    }

    /** @param defaultArchive as each node is to be given it */
    ClusterMap newMap(int nodes, int defaultShards, @Nullable String defaultArchive) {
        int count = shards == null ? Math.min(defaultShards, ClusterMap.MAX_SHARDS) : shards;
        if (count < 1 || count > ClusterMap.MAX_SHARDS)
            throw new CommandFailure("--shards must be from 1 to " + ClusterMap.MAX_SHARDS);
        var rules = LedgerRules.defaults(new SecureRandom().nextLong());
        if (retention != null) {
            rules = new LedgerRules(rules.ledgerId(), rules.windowMicros(), retentionMicros(retention),
                    rules.pendingMicros(), rules.idleMicros());
        }
        return ClusterMap.empty(replicas(replicas, nodes), rules, SlotMap.even(count), SlotMap.even(count))
                .withArchive(archive.settings(defaultArchive));
    }

    /** How many copies a cluster of so many nodes keeps. */
    public static int replicas(@Nullable Integer replicas, int nodes) {
        int count = replicas != null ? replicas : nodes == 1 ? 1 : 3;
        if (count != 3 && count != 5 && !(count == 1 && nodes == 1))
            throw new CommandFailure("--replicas must be 3 or 5");
        if (nodes < count)
            throw new CommandFailure(
                    count + " replicas need at least " + count + " nodes (one node is allowed, for development)");
        return count;
    }

    /** Refuses options that an existing ledger contradicts. */
    void requireSameAs(ClusterMap map, NodeDirectory node) {
        archive.requireSameAs(map.archive(), node);
        same("--shards", shards == null || shards == map.placements().size());
        same("--replicas", replicas == null || replicas == map.replicas());
        same("--retention", retention == null || retentionMicros(retention) == map.rules().retentionMicros());
    }

    static void same(String option, boolean agrees) {
        if (!agrees)
            throw new CommandFailure("the cluster in this directory was made with another " + option
                    + ": leave it out, or give another --dir");
    }

    private static long retentionMicros(String days) {
        if (days.equalsIgnoreCase("forever")) return LedgerRules.FOR_EVER;
        if (!days.matches("[1-9][0-9]{0,4}"))
            throw new CommandFailure("--retention must be from 1 to 99999 days, or `forever`");
        return TimeUnit.DAYS.toMicros(Long.parseLong(days));
    }
}
