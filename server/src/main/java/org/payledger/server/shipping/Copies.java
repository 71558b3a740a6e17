package org.payledger.server.shipping;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.AppliedLog;
import org.payledger.consensus.LogMark;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.runtime.Loop;
import org.payledger.server.api.Times;
import org.payledger.server.archive.LastState;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out {@link CopyRequest}s. The archive holds only committed entries, so a replica that takes its state is like any other
 * that has caught up that far, and an order to force it is judged by the usual rules.
 */
final class Copies {
    private static final Logger LOG = LoggerFactory.getLogger(Copies.class);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    /** How often it looks for a replica that the request's map has yet to make the node open. */
    private static final int POLLS = 25;

    private record Found(LastState state, LogMark end) {}

    private final Loop loop;
    private final NodeDirectory directory;
    private final Maps maps;
    private final Hosts hosts;
    private final Supplier<@Nullable Destination> destinations;
    private final Set<Integer> busy = new HashSet<>();
    private boolean looking;

    Copies(Loop loop, NodeDirectory directory, Maps maps, Hosts hosts, Supplier<@Nullable Destination> destinations) {
        this.loop = loop;
        this.directory = directory;
        this.maps = maps;
        this.hosts = hosts;
        this.destinations = destinations;
    }

    /** Begins on the requests that wait. */
    void look() {
        if (looking) return;
        looking = true;
        loop.offload(Loop.Workers.URGENT, () -> CopyRequest.waitingIn(directory)).whenComplete((shards, _) -> {
            looking = false;
            if (shards != null) shards.stream().filter(busy::add).forEach(this::serve);
        });
    }

    private void serve(int shard) {
        var request = new CopyRequest(directory, shard);
        Path work = directory.archiveCopy(shard);
        List<String> news = new CopyOnWriteArrayList<>();
        loop.offload(Loop.Workers.URGENT, request::take).thenAccept(maps::learn).thenCompose(_ -> opened(shard, POLLS))
                .thenCompose(host -> host.map(open -> compare(open, request, work, news)).orElse(Chore.DONE))
                .handle((_, failure) -> failure == null || news.add("The archive of shard " + shard
                        + " cannot be used: " + Destination.reasonOf(failure) + "."))
                .thenCompose(_ -> loop.offload(Loop.Workers.URGENT, () -> {
                    news.forEach(LOG::warn);
                    request.answer(new CopyRequest.Answer(CopyRequest.Stage.DONE, news));
                    Disk.deleteTree(work);
                    return true;
                })).whenComplete((_, _) -> busy.remove(shard));
    }

    private CompletableFuture<Optional<ShardHost>> opened(int shard, int polls) {
        ShardHost host = hosts.get(shard);
        return polls == 0 || (host != null && !host.replica().status().isOpening())
                ? CompletableFuture.completedFuture(Optional.ofNullable(host))
                : loop.after(POLL_NANOS).thenCompose(_ -> opened(shard, polls - 1));
    }

    private CompletableFuture<Void> compare(ShardHost host, CopyRequest request, Path work, List<String> news) {
        Destination destination = destinations.get();
        if (destination == null || host.replica().status().leader() != ReplicaStatus.NO_LEADER) return Chore.DONE;
        return loop.offload(Loop.Workers.URGENT, () -> {
            Optional<LastState> state = LastState.in(destination.archive.shard(host.number()));
            return state.isEmpty() ? Optional.<Found>empty() : Optional.of(new Found(state.get(), state.get().end()));
        }).thenCompose(found -> found.isEmpty()
                ? Chore.DONE
                : lacks(host.replica().appliedLog(), found.get()).thenComposeAsync(
                        lacks -> lacks ? fetch(host, found.get().state, request, work, news) : Chore.DONE, loop));
    }

    /** The archive knows which of two lineages came later, even where a wrong clock has dated them the other way. */
    private static CompletableFuture<Boolean> lacks(AppliedLog log, Found found) {
        return found.state.successor().map(next -> log.holdsLineage(next.forcedQuorums(), next.lineageId()))
                .orElse(CompletableFuture.completedFuture(false))
                .thenCombine(log.lacks(found.end), (isLater, lacks) -> lacks && !isLater);
    }

    private CompletableFuture<Void> fetch(ShardHost host, LastState state, CopyRequest request, Path work,
            List<String> news) {
        ClusterMap map = maps.current();
        var random = new SplittableRandom(loop.random().nextLong());
        Path checkpoint = work.resolve("state");
        return loop.offload(Loop.Workers.URGENT, () -> {
            request.answer(new CopyRequest.Answer(CopyRequest.Stage.FETCHING, List.of()));
            Disk.deleteTree(work);
            return state.rebuild(checkpoint, map.rules(), map.genesis(), random, warning -> news.add(warning + "."));
        }).thenCompose(
                rebuilt -> host.replica().appliedLog().adopt(rebuilt.mark(), checkpoint).thenAcceptAsync(adopted -> {
                    if (adopted) {
                        news.add("The replica of shard " + host.number() + " now has what the archive holds, up to "
                                + Times.format(rebuilt.timeMicros()) + ".");
                    }
                }, loop));
    }
}
