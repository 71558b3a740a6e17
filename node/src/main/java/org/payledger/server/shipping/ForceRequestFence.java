package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.payledger.consensus.Arbiter.History;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ArchiveFences;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.Fence;
import org.payledger.server.cluster.Chore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One force request's {@linkplain ArchiveFences fence} around its shard, for which it runs the steps of a {@link Fence} off the loop. Any loop may call
 * it, and its work is done on the cluster's.
 */
final class ForceRequestFence {
    private static final Logger LOG = LoggerFactory.getLogger(ForceRequestFence.class);
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ArchiveCheck check;
    private final Loop loop;
    private final int shard;
    private final long noticeNanos;
    private final Consumer<String> withdrawn;
    private volatile History history;
    /** Those that bear the present history's name. */
    private final List<Fence> raised = new ArrayList<>();
    private boolean ended;

    /** @param withdrawn hears the name of each fence that it gives up, which the archive may do much later */
    ForceRequestFence(ArchiveCheck check, int shard, History next, Duration chunkEvery, Consumer<String> withdrawn) {
        this.withdrawn = withdrawn;
        this.check = check;
        loop = check.loop();
        this.shard = shard;
        history = next;
        noticeNanos = Fence.periodFor(chunkEvery).toNanos();
    }

    long lineageId() {
        return history.id();
    }

    /**
     * Fences the archive and the former ones, and gives any other side the time to stop. It completes with an objection if one has
     * stirred meanwhile.
     */
    CompletableFuture<Optional<String>> make(ClusterArchive archive) {
        var fence = Fence.aroundShard(archive, shard);
        return watch(fence).thenCompose(objection -> {
            if (objection.isPresent()) return completedFuture(objection);
            chooseName(fence);
            return besideFormers(archive,
                    raise(fence).thenCompose(_ -> loop.after(noticeNanos)).thenCompose(_ -> watch(fence)));
        });
    }

    /** For a force request that does without the archive. If no fence can be made now, its leader makes one later. */
    CompletableFuture<Optional<String>> makeIfAble(ClusterArchive archive) {
        var fence = Fence.aroundShard(archive, shard);
        return check.within(PATIENCE_NANOS, watch(fence)).thenCompose(answer -> {
            if (answer.isEmpty()) return besideFormers(archive, completedFuture(Optional.empty()));
            if (answer.get().isPresent()) return completedFuture(answer.get());
            chooseName(fence);
            return besideFormers(archive, raiseIfAble(archive, fence, PATIENCE_NANOS).thenApply(_ -> Optional.empty()));
        });
    }

    /** @param stands whether anything may rest on the force request, so that the history before it must not serve again */
    void end(boolean stands) {
        loop.execute(() -> {
            ended = true;
            if (!stands) withdraw();
        });
    }

    private CompletableFuture<Optional<String>> besideFormers(ClusterArchive present,
            CompletableFuture<Optional<String>> inPresent) {
        return FormerArchives.before(present, check).thenCompose(formers -> {
            formers.unreached().forEach(location -> LOG.warn("{}", FormerArchives.warning(shard, location)));
            return Futures.all(formers.reached(), this::fenceFormer);
        }).thenCombine(inPresent,
                (inFormers, objection) -> objection.or(() -> inFormers.stream().flatMap(Optional::stream).findFirst()));
    }

    private CompletableFuture<Optional<String>> fenceFormer(ClusterArchive former) {
        var fence = Fence.aroundShard(former, shard);
        return watchIfAble(fence).thenCompose(objection -> objection.isPresent()
                ? completedFuture(objection)
                : raiseIfAble(former, fence, FormerArchives.PATIENCE_NANOS).thenCompose(_ -> watchIfAble(fence)));
    }

    /** It does not fail. The write may arrive though it has not been answered, so the other side gets its time in any case. */
    private CompletableFuture<?> raiseIfAble(ClusterArchive archive, Fence fence, long patienceNanos) {
        return check.within(patienceNanos, raise(fence)).thenCompose(written -> {
            if (written.isEmpty())
                LOG.warn("Could not fence shard {} in {}", shard, archive.store().describe(archive.folder()));
            return loop.after(noticeNanos).thenApply(_ -> true);
        });
    }

    private CompletableFuture<Optional<String>> watchIfAble(Fence fence) {
        return check.within(FormerArchives.PATIENCE_NANOS, watch(fence))
                .thenApply(answer -> answer.flatMap(objection -> objection));
    }

    private CompletableFuture<Optional<String>> watch(Fence fence) {
        return Chore.DONE.thenComposeAsync(
                _ -> loop.offload(Loop.Workers.URGENT, () -> fence.watch().map(this::sentenceOf)), loop);
    }

    private String sentenceOf(Fence.Objection objection) {
        return switch (objection.sign()) {
            case UPLOAD -> Silence.refusal(shard);
            case DISPUTE ->
                "Nodes that were taken for gone were serving shard " + shard + " when they read the force request's"
                        + " fence. Repair the network, or stop those nodes and give the command again";
            case ELECTION -> "Nodes that were taken for gone have begun to serve shard " + shard
                    + " again. Repair the network, or stop those nodes and give the command again";
            case FORCED_QUORUM ->
                "The archive of shard " + shard + " has just been fenced by another force request. Give the"
                        + " command again if the shard still has no leader";
            case TAKEOVER -> "The archive of shard " + shard + " shows that "
                    + Arbitration.takenOver(objection.archive(), objection.fences().successor().orElseThrow());
        };
    }

    /** A name that has been withdrawn stays so, and another try needs a new one. */
    private void chooseName(Fence watched) {
        if (!raised.isEmpty()) {
            withdraw();
            history = history.after(history.id());
        }
        history = watched.outranking(history);
    }

    private CompletableFuture<Boolean> raise(Fence fence) {
        if (ended) return CompletableFuture.failedFuture(new IOException("the force request has ended"));
        raised.add(fence);
        String name = ArchiveFences.nameOf(shard, history);
        return loop.offload(Loop.Workers.URGENT, () -> {
            fence.raise(name);
            return true;
        });
    }

    private void withdraw() {
        raised.forEach(fence -> withdraw(fence, ArchiveFences.nameOf(shard, history)));
        raised.clear();
    }

    private void withdraw(Fence fence, String name) {
        withdrawn.accept(name);
        loop.offload(Loop.Workers.URGENT, () -> {
            fence.withdraw(name);
            return true;
        }).whenComplete((_, failure) -> {
            if (failure != null) loop.schedule(PATIENCE_NANOS, () -> withdraw(fence, name));
        });
    }
}
