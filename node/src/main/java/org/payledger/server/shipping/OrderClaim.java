package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Arbiter.History;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.Claims;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.Extent;
import org.payledger.server.cluster.Chore;

/** One order's {@linkplain Claims claim} to its shard. Any loop may call it, and its work is done on the cluster's. */
final class OrderClaim {
    private record Found(Claims claims, List<Extent> extents) {}

    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Loop loop;
    private final int shard;
    /** Every leader that reaches the archive reads the claims within this time. */
    private final long noticeNanos;
    private final Consumer<String> withdrawn;
    private volatile History history;
    private @Nullable ClusterArchive madeIn;
    private boolean ended;

    /** @param withdrawn hears the name of each claim that it gives up, which the archive may do much later */
    OrderClaim(Loop loop, int shard, History next, Duration chunkEvery, Consumer<String> withdrawn) {
        this.withdrawn = withdrawn;
        this.loop = loop;
        this.shard = shard;
        history = next;
        noticeNanos = chunkEvery.toNanos() * 5 / 4;
    }

    long lineageId() {
        return history.id();
    }

    /** Claims, and gives any other side the time to stop. It completes with an objection if one has stirred meanwhile. */
    CompletableFuture<Optional<String>> make(ClusterArchive archive) {
        return read(archive).thenCompose(before -> {
            if (before.claims.successor().isPresent()) return completedFuture(objectionOf(before.claims, archive));
            return write(archive, before).thenCompose(_ -> loop.after(noticeNanos)).thenCompose(_ -> read(archive))
                    .thenApply(after -> {
                        if (Silence.reachOf(after.extents) > Silence.reachOf(before.extents))
                            return Optional.of(Silence.refusal(shard));
                        boolean isAlone = after.claims.of(shard).stream()
                                .allMatch(each -> each.equals(history) || before.claims.of(shard).contains(each));
                        return isAlone
                                ? objectionOf(after.claims, archive)
                                : Optional.of("The archive of shard " + shard + " has just been claimed by another"
                                        + " order. Give the command again if the shard still has no leader");
                    });
        });
    }

    /** For an order that does without the archive. If no claim can be made now, its leader makes one later. */
    CompletableFuture<Optional<String>> makeIfAble(ClusterArchive archive) {
        return briefly(read(archive)).thenCompose(found -> {
            if (found.isEmpty() || found.get().claims.successor().isPresent())
                return completedFuture(found.flatMap(before -> objectionOf(before.claims, archive)));
            return briefly(write(archive, found.get())).thenCompose(_ -> loop.after(noticeNanos))
                    .thenApply(_ -> Optional.empty());
        });
    }

    /** @param stands whether anything may rest on the order, so that the history before it must not serve again */
    void end(boolean stands) {
        loop.execute(() -> {
            ended = true;
            if (!stands) withdraw();
        });
    }

    private Optional<String> objectionOf(Claims claims, ClusterArchive archive) {
        return claims.successor().map(cluster -> "The archive of shard " + shard + " shows that "
                + Arbitration.takenOver(archive, cluster));
    }

    private CompletableFuture<Found> read(ClusterArchive archive) {
        return Chore.DONE.thenComposeAsync(_ -> loop.offload(Loop.Workers.URGENT,
                () -> new Found(Claims.in(mounted(archive)), archive.shard(shard).survey())), loop);
    }

    /** A bare mount point would take a claim or its withdrawal, which no other node could then read. It blocks. */
    private static ClusterArchive mounted(ClusterArchive archive) throws IOException {
        if (archive.store().list(archive.folder()).isEmpty())
            throw new IOException(archive.store().describe(archive.folder()) + " is missing");
        return archive;
    }

    private CompletableFuture<Boolean> write(ClusterArchive archive, Found before) {
        if (ended) return CompletableFuture.failedFuture(new IOException("the order has ended"));
        if (madeIn != null) {
            withdraw();
            history = history.after(history.id());
        }
        before.claims.of(shard).forEach(earlier -> history = history.after(earlier.id()));
        before.extents.forEach(extent -> history = history.after(extent.stretch().lineageId()));
        madeIn = archive;
        String name = Claims.nameOf(shard, history);
        return loop.offload(Loop.Workers.URGENT, () -> {
            Claims.make(mounted(archive), name);
            return true;
        });
    }

    private void withdraw() {
        if (madeIn != null) withdraw(madeIn, Claims.nameOf(shard, history));
        madeIn = null;
    }

    private void withdraw(ClusterArchive archive, String name) {
        withdrawn.accept(name);
        loop.offload(Loop.Workers.URGENT, () -> {
            Claims.withdraw(mounted(archive), name);
            return true;
        }).whenComplete((_, failure) -> {
            if (failure != null) loop.schedule(PATIENCE_NANOS, () -> withdraw(archive, name));
        });
    }

    /** Empty if the step fails or is slow. */
    private <T> CompletableFuture<Optional<T>> briefly(CompletableFuture<T> step) {
        return Chore.DONE.thenComposeAsync(_ -> step.thenApply(Optional::of).exceptionally(_ -> Optional.empty())
                .applyToEither(loop.after(PATIENCE_NANOS).thenApply(_ -> Optional.empty()), first -> first), loop);
    }
}
