package org.payledger.tools.backup;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.Snapshot;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.archive.ArchiveSettings.Days;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.tools.backup.CutClient.NodeFailure;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.MapAnswers;

/**
 * Takes one backup. It picks a time just ahead of the ledger's, has one replica of each shard cut at that time, and
 * copies the cuts, which other replicas {@linkplain CutComparison confirm}. After a failure it starts again with a later time and other replicas, and keeps what it copied.
 */
final class BackupRun {
    private static final int ATTEMPTS = 6;
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration RELEASE_WAIT = Duration.ofSeconds(1);

    private interface ShardTask<T> {
        T run(int shard) throws IOException, NodeFailure, InterruptedException;
    }

    private final LedgerClient ledger;
    private final ShardCopier copier;
    private final List<RestorePoint> earlier;
    private final @Nullable String archive;
    private final Consumer<String> warn;
    private final Map<String, Integer> failures = new HashMap<>();
    /** How far ahead the time is, which is how long there is to tell every shard. */
    private Duration lead = Duration.ofSeconds(1);

    /**
     * @param earlier the vault's backups, oldest first
     * @param archive the location of the cluster's archive
     */
    BackupRun(LedgerClient ledger, ShardCopier copier, List<RestorePoint> earlier, @Nullable String archive,
            Consumer<String> warn) {
        this.ledger = ledger;
        this.copier = copier;
        this.earlier = earlier;
        this.archive = archive;
        this.warn = warn;
    }

    RestorePoint take() throws IOException, InterruptedException {
        for (int attempt = 1;; attempt++) {
            try {
                return attempt(attempt > ATTEMPTS / 2);
            } catch (NodeFailure e) {
                if (attempt == ATTEMPTS)
                    throw new CommandFailure(String.valueOf(e.getMessage()), CommandFailure.UNKNOWN);
                warn.accept("Starting again after a failure at " + e.getMessage());
            }
        }
    }

    /**
     * @param makesDo whether to leave out what may be lost for good: the added shards that have never been handed a slot, and the
     *        old history that a node cannot read
     */
    private RestorePoint attempt(boolean makesDo) throws IOException, NodeFailure, InterruptedException {
        ClusterMap map = map();
        if (!earlier.isEmpty() && earlier.getLast().rules().ledgerId() != map.rules().ledgerId()) {
            throw new CommandFailure(copier.vault().location + " holds the backups of another ledger");
        }
        if (map.clusterVersion() < ClusterVersions.THIS_RELEASE.oldest()) {
            throw new CommandFailure("the cluster is at version " + map.clusterVersion()
                    + ", so back it up with the release that it runs");
        }
        var source = new RestorePoint.Source(map.cluster(), archive, List.of());
        RestorePoint previous = earlier.reversed().stream()
                .filter(each -> each.history().equals(map.cluster())).findFirst().orElse(null);
        // A shard that has yet to be founded holds nothing, and may wait long for a node that is down.
        int founded = map.slotsAmongFounded().shards();
        Snapshot now = ledger.snapshot();
        if (now.partitions() > founded) throw shardsAreBeingAdded();
        int shards = makesDo ? Math.max(now.partitions(), map.slots().shards()) : founded;
        List<String> nodes = IntStream.range(0, shards).mapToObj(shard -> sourceOf(map, shard, previous)).toList();
        long timeMicros = ChronoUnit.MICROS.between(Instant.EPOCH, now.asOf().plus(lead));
        if (previous != null && previous.timeMicros() > timeMicros) {
            // Restoring would take that one for the newest, and pruning would delete this one.
            throw new CommandFailure(
                    copier.vault().location + " holds a backup from later than the ledger's present time;"
                            + " use another directory");
        }
        Map<Integer, String> cuts = new ConcurrentHashMap<>();
        Set<String> omitted = new ConcurrentSkipListSet<>();
        List<CutComparison> comparisons = IntStream.range(0, shards)
                .mapToObj(shard -> new CutComparison(copier.client(), shard, timeMicros, PATIENCE.plus(lead),
                        nodes.get(shard),
                        map.placements().get(shard).members().stream().map(id -> map.member(id).url()).toList()))
                .toList();
        try {
            everyShard(shards, shard -> {
                cuts.put(shard, copier.client().request(nodes.get(shard), shard, timeMicros).id());
                return true;
            });
            List<RestorePoint.Cut> parts = everyShard(shards,
                    shard -> copier.copy(nodes.get(shard), map.rules().ledgerId(), shard, timeMicros,
                            PATIENCE.plus(lead), new ShardCopier.Omissions(makesDo, omitted::add)));
            everyShard(shards, shard -> {
                comparisons.get(shard).confirm(warn);
                return true;
            });
            if (map().slotsAfterMove().shards() > founded) throw shardsAreBeingAdded();
            // A shard records where its slots go before they arrive, and a snapshot counts every shard that is so named.
            if (shards < founded && ledger.snapshot().partitions() > shards) throw shardsAreBeingAdded();
            SlotMap slots = new SlotMap(map.slots().version(), founded, map.slots().ranges());
            var backup = new RestorePoint(timeMicros, map.rules(), map.genesis(), slots, parts, null, source,
                    Days.of(map.archive(), map.clusterVersion()));
            omitted.forEach(reason -> warn.accept("Some old history cannot be copied: " + reason));
            return omitted.isEmpty() ? backup : backup.without(copier.vault().faultsOfHistory(backup));
        } finally {
            comparisons.forEach(CutComparison::stop);
            long deadline = System.nanoTime() + RELEASE_WAIT.toNanos();
            for (CutComparison comparison : comparisons)
                comparison.awaitReleases(deadline);
            for (Map.Entry<Integer, String> cut : cuts.entrySet()) {
                copier.client().release(nodes.get(cut.getKey()), cut.getValue());
            }
        }
    }

    private ClusterMap map() {
        return MapAnswers.parse(ledger.get("/v1/cluster", "placements"));
    }

    private String sourceOf(ClusterMap map, int shard, @Nullable RestorePoint previous) {
        String usual = previous != null && shard < previous.cuts().size()
                ? previous.cuts().get(shard).nodeUrl()
                : "";
        List<Integer> members = map.placements().get(shard).members();
        return IntStream.range(0, members.size())
                .mapToObj(i -> map.member(members.get((shard + i) % members.size())).url())
                .min(Comparator.<String>comparingInt(url -> failures.getOrDefault(url, 0))
                        .thenComparing(url -> !url.equals(usual)))
                .orElseThrow(BackupRun::shardsAreBeingAdded);
    }

    private static CommandFailure shardsAreBeingAdded() {
        return Vault.runAgain("shards are being added");
    }

    /** Runs a task for all shards at once and to their ends, so that one attempt learns of every node that fails. */
    private <T> List<T> everyShard(int shards, ShardTask<T> task)
            throws IOException, NodeFailure, InterruptedException {
        List<Future<T>> futures;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            futures = IntStream.range(0, shards).mapToObj(shard -> threads.submit(() -> task.run(shard))).toList();
        }
        List<T> results = new ArrayList<>();
        List<NodeFailure> failed = new ArrayList<>();
        for (Future<T> future : futures) {
            try {
                results.add(Tasks.resultOf(future));
            } catch (NodeFailure e) {
                failed.add(e);
            }
        }
        if (failed.isEmpty()) return results;
        if (failed.stream().anyMatch(failure -> failure.late)) lead = lead.multipliedBy(2);
        failed.stream().filter(failure -> !failure.late)
                .forEach(failure -> failures.merge(failure.nodeUrl, 1, Integer::sum));
        throw failed.getFirst();
    }
}
