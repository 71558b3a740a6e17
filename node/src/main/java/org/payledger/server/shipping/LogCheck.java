package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.LogEntry;
import org.payledger.consensus.LogMark;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.Checkpoint;
import org.payledger.server.archive.Chunk;
import org.payledger.server.archive.Extent;
import org.payledger.server.archive.RouteReader;
import org.payledger.server.archive.ShardArchive;
import org.payledger.server.cluster.Maps;
import org.payledger.server.host.ShardHost;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes sure, once a minute, that the archive could restore the present state of a shard that this node leads. A bad copy of
 * a chunk is mended from the other, and a chunk with none that is sound is written again from the replicas' log. Any other damage
 * calls for a new checkpoint. The log just before a new checkpoint is looked after so too, for as long as replicas keep it, and
 * all older log is scrubbed a little at a time. It belongs to the cluster's loop.
 */
final class LogCheck {
    private static final Logger LOG = LoggerFactory.getLogger(LogCheck.class);
    private static final long EVERY_NANOS = TimeUnit.MINUTES.toNanos(1);
    /** Replicas keep 10 to 20 minutes of log, unless it grows fast. */
    private static final int KEPT_MINUTES = 10;
    private static final int KEPT_CHUNKS = KEPT_MINUTES * 15;

    private final ShardHost host;
    private final Loop loop;
    private final Destination destination;
    private final Peers peers;
    private final Path scratch;
    private final ShardArchive archive;
    private final RouteReader reader;
    private boolean busy;
    /** Null until the archive has shown when the last check was, since processes may not last a minute. */
    private @Nullable Long checkedNanos;
    private Checkpoint.@Nullable Name newest;
    private int looksBackLeft;
    private Checkpoint.@Nullable Name spoiled;
    private @Nullable String problem;

    LogCheck(ShardHost host, Loop loop, Maps maps, Destination destination, Peers peers, Path scratch) {
        this.host = host;
        this.loop = loop;
        this.destination = destination;
        this.peers = peers;
        this.scratch = scratch;
        archive = destination.archive.shard(host.number());
        reader = new RouteReader(archive, maps::clusterVersion, scratch);
    }

    /** Part of a sentence for an operator. */
    @Nullable
    String problem() {
        return problem;
    }

    /** A checkpoint that does not lead to the present. */
    Checkpoint.@Nullable Name spoiled() {
        return spoiled;
    }

    /**
     * The last chunk waits for its turn, since only the next one says where it must end.
     *
     * @param extent the one of {@code all} that the leader adds to
     */
    void runIfDue(Extent extent, List<Extent> all, LogMark latest, int chunkBytes) {
        Chunk.Head last = extent.last();
        if (busy || last == null || extent.checkpoints().isEmpty()) return;
        if (checkedNanos == null) {
            recallLastCheck(extent);
            return;
        }
        if (loop.nanoTime() - checkedNanos < EVERY_NANOS) return;
        busy = true;
        // Looking back comes first, since it can mend the latest checkpoint's first chunk.
        lookBack(extent, last, latest, chunkBytes)
                .thenCompose(mended -> mended ? completedFuture(true) : checkPresent(extent, last, latest, chunkBytes))
                .thenCompose(mended -> mended ? completedFuture(true) : scrub(all))
                .whenComplete((mended, _) -> {
                    busy = false;
                    if (mended == null || !mended) checkedNanos = loop.nanoTime();
                });
    }

    private void recallLastCheck(Extent extent) {
        busy = true;
        loop.offload(Loop.Workers.URGENT, () -> reader.uncheckedMicros(extent)).whenComplete((micros, _) -> {
            busy = false;
            checkedNanos = loop.nanoTime()
                    - (micros == null ? 0 : Math.clamp(TimeUnit.MICROSECONDS.toNanos(micros), 0, EVERY_NANOS));
        });
    }

    private CompletableFuture<Boolean> scrub(List<Extent> all) {
        long minute = TimeUnit.MICROSECONDS.toMinutes(loop.wallMicros());
        return destination.write(_ -> {
            reader.scrub(all, minute).stream().limit(1)
                    .forEach(lost -> LOG.error("{}, and has no sound copy. Some times may not be restorable",
                            lost.getMessage()));
            return false;
        });
    }

    private CompletableFuture<Boolean> checkPresent(Extent extent, Chunk.Head last, LogMark latest, int chunkBytes) {
        Checkpoint.Name from = extent.checkpoints().getLast();
        return destination.write(_ -> reader.firstBreak(extent.stretch(), from, last.first())).thenCompose(found -> {
            problem = found.map(broken -> broken.fault().getMessage()).orElse(null);
            if (found.isEmpty()) {
                return destination.write(_ -> {
                    archive.noteReach(extent.stretch(), extent.untilMicros(), scratch);
                    return false;
                });
            }
            return mend(extent, found.get(), latest, chunkBytes).thenApplyAsync(mended -> {
                LOG.error("{}. {}", problem, mended ? "It has been written again" : "A new checkpoint is due");
                if (!mended) spoiled = from;
                return mended;
            }, loop);
        });
    }

    private CompletableFuture<Boolean> lookBack(Extent extent, Chunk.Head last, LogMark latest, int chunkBytes) {
        List<Checkpoint.Name> all = extent.checkpoints();
        if (!all.getLast().equals(newest)) looksBackLeft = KEPT_MINUTES;
        newest = all.getLast();
        if (all.size() < 2 || looksBackLeft == 0) return completedFuture(false);
        looksBackLeft--;
        return destination.write(_ -> reader.firstBreakUpTo(extent.stretch(), all.get(all.size() - 2), all.getLast(),
                KEPT_CHUNKS, last.first()))
                .thenCompose(found -> found.isEmpty()
                        ? completedFuture(false)
                        : mend(extent, found.get(), latest, chunkBytes).whenCompleteAsync(
                                (mended, _) -> LOG.error("{}. {}",
                                        found.get().fault().getMessage(),
                                        mended ? "It has been written again" : "Some earlier times cannot be restored"),
                                loop));
    }

    /** It does not fail. What it writes ends before the next checkpoint's first chunk, which must keep its name. */
    private CompletableFuture<Boolean> mend(Extent extent, RouteReader.Break broken, LogMark latest, int chunkBytes) {
        Chunk.Head before = broken.before();
        Chunk.Head after = broken.after();
        if (before == null || after == null) return completedFuture(false);
        long count = extent.checkpoints().stream().mapToLong(Checkpoint.Name::chunk)
                .filter(chunk -> chunk > before.last() + 1).reduce(after.first(), Math::min) - before.last() - 1;
        return host.replica().appliedLog().read(before.last(), before.lastHash(), latest, chunkBytes)
                .thenComposeAsync(own -> own.isPresent()
                        ? completedFuture(own)
                        : peers.read(host, before.last(), before.lastHash(), latest, chunkBytes), loop)
                .thenCompose(kept -> {
                    if (kept.isEmpty() || kept.get().size() < count) return completedFuture(false);
                    List<LogEntry> entries = kept.get().subList(0, (int) count);
                    return destination.write(_ -> {
                        reader.mend(extent.stretch(), before, entries,
                                after.end().following(before.end(), Shipper.earliestEnd(entries)));
                        return true;
                    });
                }).exceptionally(_ -> false);
    }
}
