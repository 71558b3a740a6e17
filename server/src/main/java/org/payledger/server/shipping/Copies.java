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
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.AppliedLog;
import org.payledger.consensus.LogMark;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.runtime.Loop;
import org.payledger.server.api.Times;
import org.payledger.server.archive.LastState;
import org.payledger.server.archive.LastState.Age;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.shipping.CopyRequest.Stage;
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
    private static final CompletableFuture<Stage> DONE = CompletableFuture.completedFuture(Stage.DONE);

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
        loop.offload(Loop.Workers.URGENT, request::take).thenCompose(terms -> {
            maps.learn(terms.map());
            return opened(shard, POLLS).thenCompose(host -> host
                    .map(open -> compare(open, terms, state -> fetch(open, state, request, work, news))).orElse(DONE));
        }).exceptionally(failure -> {
            news.add("The archive of shard " + shard + " cannot be used: " + Destination.reasonOf(failure) + ".");
            return Stage.DONE;
        }).thenComposeAsync(stage -> loop.offload(Loop.Workers.URGENT, () -> {
            news.forEach(LOG::warn);
            request.answer(new CopyRequest.Answer(stage, news));
            Disk.deleteTree(work);
            return true;
        }), loop).whenComplete((_, _) -> busy.remove(shard));
    }

    private CompletableFuture<Optional<ShardHost>> opened(int shard, int polls) {
        ShardHost host = hosts.get(shard);
        return polls == 0 || (host != null && !host.replica().status().isOpening())
                ? CompletableFuture.completedFuture(Optional.ofNullable(host))
                : loop.after(POLL_NANOS).thenCompose(_ -> opened(shard, polls - 1));
    }

    private CompletableFuture<Stage> compare(ShardHost host, CopyRequest.Terms terms,
            Function<LastState, CompletableFuture<?>> fetch) {
        Destination destination = destinations.get();
        if (destination == null || host.replica().status().leader() != ReplicaStatus.NO_LEADER) return DONE;
        return loop.offload(Loop.Workers.URGENT, () -> {
            Optional<LastState> state = LastState.in(destination.archive.shard(host.number()));
            return state.isEmpty() ? Optional.<Found>empty() : Optional.of(new Found(state.get(), state.get().end()));
        }).thenCompose(
                found -> found.map(there -> choose(host.replica().appliedLog(), there, terms, fetch)).orElse(DONE));
    }

    /** A replica goes by the dates of orders, which a wrong clock can reverse. So a forced copy gives way only on better evidence. */
    private CompletableFuture<Stage> choose(AppliedLog log, Found found, CopyRequest.Terms terms,
            Function<LastState, CompletableFuture<?>> fetch) {
        return log.lacks(found.end).thenCompose(lacks -> log.endIfForced().thenComposeAsync(forced -> {
            Age age = forced.map(found.state::ageBeside).orElse(Age.NOT_EARLIER);
            if (!lacks || age == Age.EARLIER) return DONE;
            return age == Age.UNKNOWN && !terms.prefersArchive()
                    ? CompletableFuture.completedFuture(Stage.UNDECIDED)
                    : fetch.apply(found.state).thenCompose(_ -> DONE);
        }, loop));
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
