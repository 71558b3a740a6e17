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
import org.payledger.server.archive.Stretch;
import org.payledger.server.host.ShardHost;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes sure, once a minute, that the archive could restore the present state of a shard that this node leads. A bad chunk is
 * written again from the replicas' log. Any other damage calls for a new checkpoint. It belongs to the cluster's loop.
 */
final class LogCheck {
    private static final Logger LOG = LoggerFactory.getLogger(LogCheck.class);
    private static final long EVERY_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final ShardHost host;
    private final Loop loop;
    private final Destination destination;
    private final Peers peers;
    private final Path scratch;
    private final RouteReader reader;
    private boolean busy;
    private long checkedNanos;
    private Checkpoint.@Nullable Name spoiled;
    private @Nullable String problem;

    LogCheck(ShardHost host, Loop loop, Destination destination, Peers peers, Path scratch) {
        this.host = host;
        this.loop = loop;
        this.destination = destination;
        this.peers = peers;
        this.scratch = scratch;
        reader = new RouteReader(destination.archive.shard(host.number()));
        checkedNanos = loop.nanoTime();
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

    /** The last chunk waits for its turn, since only the next one says where it must end. */
    void runIfDue(Extent extent, LogMark latest, int chunkBytes) {
        Chunk.Head last = extent.last();
        if (busy || loop.nanoTime() - checkedNanos < EVERY_NANOS || last == null || extent.checkpoints().isEmpty())
            return;
        busy = true;
        Checkpoint.Name from = extent.checkpoints().getLast();
        destination.write(_ -> reader.firstBreak(extent.stretch(), from, last.first())).thenCompose(found -> {
            problem = found.map(broken -> broken.fault().getMessage()).orElse(null);
            if (found.isEmpty()) return completedFuture(false);
            return mend(extent.stretch(), found.get(), latest, chunkBytes).exceptionally(_ -> false)
                    .thenApplyAsync(mended -> {
                        LOG.error("{}. {}", problem, mended ? "It has been written again" : "A new checkpoint is due");
                        if (!mended) spoiled = from;
                        return mended;
                    }, loop);
        }).whenComplete((mended, _) -> {
            busy = false;
            if (mended == null || !mended) checkedNanos = loop.nanoTime();
        });
    }

    private CompletableFuture<Boolean> mend(Stretch stretch, RouteReader.Break broken, LogMark latest, int chunkBytes) {
        Chunk.Head before = broken.before();
        Chunk.Head after = broken.after();
        if (before == null || after == null) return completedFuture(false);
        long count = after.first() - before.last() - 1;
        return host.replica().appliedLog().read(before.last(), before.lastHash(), latest, chunkBytes)
                .thenComposeAsync(own -> own.isPresent()
                        ? completedFuture(own)
                        : peers.read(host, before.last(), before.lastHash(), latest, chunkBytes), loop)
                .thenCompose(kept -> {
                    if (kept.isEmpty() || kept.get().size() < count) return completedFuture(false);
                    List<LogEntry> entries = kept.get().subList(0, (int) count);
                    return destination.write(_ -> {
                        reader.mend(stretch, before, entries,
                                after.end().following(before.end(), Shipper.earliestEnd(entries)), scratch);
                        return true;
                    });
                });
    }
}
