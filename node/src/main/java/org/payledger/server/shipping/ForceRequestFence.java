package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Arbiter.History;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ArchiveFences;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.Fence;
import org.payledger.server.cluster.Chore;

/**
 * One force request's {@linkplain ArchiveFences fence} around its shard, for which it runs the steps of a {@link Fence} off the loop. Any loop may call
 * it, and its work is done on the cluster's.
 */
final class ForceRequestFence {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Loop loop;
    private final int shard;
    private final long noticeNanos;
    private final Consumer<String> withdrawn;
    private volatile History history;
    private @Nullable Fence raised;
    private boolean ended;

    /** @param withdrawn hears the name of each fence that it gives up, which the archive may do much later */
    ForceRequestFence(Loop loop, int shard, History next, Duration chunkEvery, Consumer<String> withdrawn) {
        this.withdrawn = withdrawn;
        this.loop = loop;
        this.shard = shard;
        history = next;
        noticeNanos = Fence.periodFor(chunkEvery).toNanos();
    }

    long lineageId() {
        return history.id();
    }

    /** Fences, and gives any other side the time to stop. It completes with an objection if one has stirred meanwhile. */
    CompletableFuture<Optional<String>> make(ClusterArchive archive) {
        var fence = Fence.aroundShard(archive, shard);
        return watch(fence).thenCompose(objection -> objection.isPresent()
                ? completedFuture(objection)
                : raiseFence(fence).thenCompose(_ -> loop.after(noticeNanos)).thenCompose(_ -> watch(fence)));
    }

    /** For a force request that does without the archive. If no fence can be made now, its leader makes one later. */
    CompletableFuture<Optional<String>> makeIfAble(ClusterArchive archive) {
        var fence = Fence.aroundShard(archive, shard);
        return briefly(watch(fence)).thenCompose(answer -> {
            if (answer.isEmpty() || answer.get().isPresent()) return completedFuture(answer.orElse(Optional.empty()));
            return briefly(raiseFence(fence)).thenCompose(_ -> loop.after(noticeNanos))
                    .thenApply(_ -> Optional.empty());
        });
    }

    /** @param stands whether anything may rest on the force request, so that the history before it must not serve again */
    void end(boolean stands) {
        loop.execute(() -> {
            ended = true;
            if (!stands) withdraw();
        });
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
            case FORCED_QUORUM ->
                "The archive of shard " + shard + " has just been fenced by another force request. Give the"
                        + " command again if the shard still has no leader";
            case TAKEOVER -> "The archive of shard " + shard + " shows that "
                    + Arbitration.takenOver(objection.archive(), objection.fences().successor().orElseThrow());
        };
    }

    private CompletableFuture<Boolean> raiseFence(Fence fence) {
        if (ended) return CompletableFuture.failedFuture(new IOException("the force request has ended"));
        if (raised != null) {
            withdraw();
            history = history.after(history.id());
        }
        history = fence.outranking(history);
        raised = fence;
        String name = ArchiveFences.nameOf(shard, history);
        return loop.offload(Loop.Workers.URGENT, () -> {
            fence.raise(name);
            return true;
        });
    }

    private void withdraw() {
        if (raised != null) withdraw(raised, ArchiveFences.nameOf(shard, history));
        raised = null;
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

    /** Empty if the step fails or is slow. */
    private <T> CompletableFuture<Optional<T>> briefly(CompletableFuture<T> step) {
        return Chore.DONE.thenComposeAsync(_ -> step.thenApply(Optional::of).exceptionally(_ -> Optional.empty())
                .applyToEither(loop.after(PATIENCE_NANOS).thenApply(_ -> Optional.empty()), first -> first), loop);
    }
}
