package org.payledger.tools.backup;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.payledger.client.LedgerClient;
import org.payledger.client.LedgerException;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.RestorePlanner;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.backup.CutRoutes;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.objects.BadObject;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.MapAnswers;

/** Takes a backup into the cluster's own archive, which copies nothing: it names a time that the archive already holds. */
final class ArchivedPoint {
    private static final Duration PATIENCE = Duration.ofSeconds(40);
    private static final Duration POLL = Duration.ofSeconds(1);

    private ArchivedPoint() {}

    /** Reads all that the shards would start from, since planning reads only the objects' heads. */
    static RestorePoint take(LedgerClient ledger, Vault vault, Consumer<String> warn)
            throws IOException, InterruptedException {
        RestorePoint point = plan(ledger, vault, warn);
        log(ledger, point, warn);
        try {
            vault.verifyShards(point);
        } catch (BadObject e) {
            throw new CommandFailure(
                    e.getMessage() + ". A backup in the archive could not be restored, so back up to another place");
        }
        return point;
    }

    private static void log(LedgerClient ledger, RestorePoint point, Consumer<String> warn) {
        try {
            ledger.post(CutRoutes.BACKUPS, Map.of("time_micros", point.timeMicros()));
        } catch (LedgerException e) {
            if (e.problem().status() != 404) throw e;
            warn.accept("The node runs an earlier release, so its administrative log will not show this backup.");
        }
    }

    private static RestorePoint plan(LedgerClient ledger, Vault vault, Consumer<String> warn)
            throws IOException, InterruptedException {
        ClusterMap map = MapAnswers.parse(ledger.get("/v1/cluster", "placements"));
        var archive = new ClusterArchive(vault.store, map.cluster());
        long timeMicros = ChronoUnit.MICROS.between(Instant.EPOCH, ledger.snapshot().asOf());
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (;; Thread.sleep(POLL)) {
                try {
                    // The time itself may never be restorable, if it lies before a shard's first checkpoint.
                    var planner = new RestorePlanner(archive, threads, warn);
                    RestorePoint newest = planner.newest().point();
                    return newest.timeMicros() >= timeMicros ? newest : planner.at(timeMicros).point();
                } catch (RestorePlanner.NotRestorable | BadObject e) {
                    if (System.nanoTime() - deadline > 0) {
                        throw new CommandFailure(
                                e.getMessage() + ". See what `payledger status` says of the archive, or"
                                        + " back up to another place",
                                CommandFailure.UNKNOWN);
                    }
                }
            }
        }
    }
}
