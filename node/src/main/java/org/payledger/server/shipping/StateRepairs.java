package org.payledger.server.shipping;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.LiveCopy;
import org.payledger.server.archive.ReplayBudget;
import org.payledger.server.archive.ShardArchive;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.Maps;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds from the archive the state of each damaged replica that no peer can rebuild. The replica goes on meanwhile if it can.
 * It takes one at a time, since each needs room for a second copy. It belongs to the cluster's loop.
 */
final class StateRepairs {
    private static final Logger LOG = LoggerFactory.getLogger(StateRepairs.class);
    /** How long the peers have to take a replica up first. */
    private static final long FIRST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(2);
    /** An attempt may fetch a whole shard, so the pause after it is at least so many times its length. */
    private static final int REST = 3;

    /** One replica's damage, from when it first needed the archive. */
    private final class Case {
        private final ShardHost host;
        private long pauseNanos = FIRST_PAUSE_NANOS;
        private long dueNanos = loop.nanoTime() + FIRST_PAUSE_NANOS;
        private CompletableFuture<?> mending = Chore.DONE;
        private @Nullable String problem;
        private volatile long logWantedAfter = Long.MAX_VALUE;

        Case(ShardHost host) {
            this.host = host;
        }
    }

    private final Loop loop;
    private final Path work;
    private final ReplayBudget budget;
    private final Maps maps;
    private final Hosts hosts;
    private final ArchiveCheck check;
    private final Map<Integer, Case> cases = new ConcurrentSkipListMap<>();
    private boolean busy = true;

    StateRepairs(Loop loop, Path work, ReplayBudget budget, Maps maps, Hosts hosts, ArchiveCheck check) {
        this.loop = loop;
        this.work = work;
        this.budget = budget;
        this.maps = maps;
        this.hosts = hosts;
        this.check = check;
        clearUp();
    }

    /** Begins a repair if one is due. */
    void look() {
        for (Case known : List.copyOf(cases.values())) {
            boolean isGone = !known.host.equals(hosts.get(known.host.number()));
            if (isGone) known.mending.cancel(false);
            if (isGone || (!busy && isWell(known.host))) cases.remove(known.host.number());
        }
        ArchiveSettings archive = maps.current().archive();
        if (archive == null) return;
        for (ShardHost host : hosts.all()) {
            if (!isWell(host) && host.replica().status().problem() != null) {
                host.replica().appliedLog().needsMending().thenAcceptAsync(needs -> {
                    if (needs) beginIfDue(cases.computeIfAbsent(host.number(), _ -> new Case(host)), archive);
                }, loop);
            }
        }
    }

    /** The replica will go on from where the copy ends. Any thread may ask. */
    long logWantedAfter(int shard) {
        Case known = cases.get(shard);
        return known == null ? Long.MAX_VALUE : known.logWantedAfter;
    }

    /** Sentences for an operator. */
    Stream<String> problems() {
        return cases.values().stream().flatMap(known -> Stream.ofNullable(known.problem));
    }

    private static boolean isWell(ShardHost host) {
        return host.replica().status().caughtUp() && !host.replica().isDamaged();
    }

    private void beginIfDue(Case known, ArchiveSettings archive) {
        long began = loop.nanoTime();
        if (busy || began - known.dueNanos < 0) return;
        busy = true;
        int shard = known.host.number();
        LOG.warn("No peer can rebuild the damaged replica of shard {}, so it is fetched from the archive", shard);
        Chore.DONE.thenCompose(_ -> repair(known, archive)).whenCompleteAsync((_, failure) -> {
            known.problem = failure == null
                    ? null
                    : "Shard " + shard + " could not be repaired from the archive: " + Destination.reasonOf(failure);
            if (known.problem != null) LOG.warn(known.problem);
            known.logWantedAfter = Long.MAX_VALUE;
            known.dueNanos = loop.nanoTime() + Math.max(known.pauseNanos, REST * (loop.nanoTime() - began));
            known.pauseNanos = Math.min(2 * known.pauseNanos, LONGEST_PAUSE_NANOS);
            clearUp();
        }, loop);
    }

    private CompletableFuture<Boolean> repair(Case known, ArchiveSettings archive) {
        ShardArchive shard = check.at(archive.location()).shard(known.host.number());
        var random = new SplittableRandom(loop.random().nextLong());
        Path checkpoint = work.resolve("state");
        known.logWantedAfter = 0;
        return loop.offload(Loop.Workers.BACKGROUND, () -> {
            Disk.deleteTree(work);
            try (var turn = budget.awaitTurn()) {
                return new LiveCopy(shard, maps.current().rules(), maps.current().genesis(), random, turn)
                        .writeTo(checkpoint, index -> known.logWantedAfter = index);
            }
        }).thenCompose(mark -> {
            CompletableFuture<Boolean> mending = known.host.equals(hosts.get(known.host.number()))
                    ? known.host.replica().appliedLog().mend(mark, checkpoint)
                    : CompletableFuture.completedFuture(false);
            known.mending = mending;
            return mending;
        });
    }

    private void clearUp() {
        loop.offload(Loop.Workers.BACKGROUND, () -> {
            Disk.deleteTree(work);
            return true;
        }).whenComplete((_, _) -> busy = false);
    }
}
