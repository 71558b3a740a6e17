package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.LastState;
import org.payledger.server.archive.ReplayBudget;
import org.payledger.server.archive.ShardArchive;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.DependantsSurvey;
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
 * that has caught up that far, and a request to force it is judged by the usual rules and the {@link ForceRequestGuard}.
 */
final class Copies {
    /** One try at one request. */
    private record Job(ShardHost host, ArchiveTerms terms, Fetch fetch, Refit refit, List<String> news) {}

    private static final Logger LOG = LoggerFactory.getLogger(Copies.class);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    /** How often it looks for a replica that the request's map has yet to make the node open. */
    private static final int POLLS = 200;

    private final Loop loop;
    private final NodeDirectory directory;
    private final ReplayBudget budget;
    private final Maps maps;
    private final Hosts hosts;
    private final ArchiveCheck check;
    private final DependantsSurvey dependants;
    private final Set<Integer> busy = new HashSet<>();
    private boolean looking;
    /** Whether it has deleted what an earlier process left. */
    private volatile boolean isCleared;

    Copies(Loop loop, NodeDirectory directory, ReplayBudget budget, Maps maps, Hosts hosts, ArchiveCheck check,
            DependantsSurvey dependants) {
        this.dependants = dependants;
        this.loop = loop;
        this.directory = directory;
        this.budget = budget;
        this.maps = maps;
        this.hosts = hosts;
        this.check = check;
    }

    /** Begins on the requests that wait. */
    void look() {
        if (looking) return;
        looking = true;
        int shardCount = maps.current().placements().size();
        loop.offload(Loop.Workers.URGENT, () -> {
            for (int shard = 0; !isCleared && shard < shardCount; shard++)
                Disk.deleteTree(directory.archiveCopy(shard));
            isCleared = true;
            return CopyRequest.waitingIn(directory);
        }).whenComplete((shards, _) -> {
            looking = false;
            if (shards != null) shards.stream().filter(busy::add).forEach(this::serve);
        });
    }

    private void serve(int shard) {
        var request = new CopyRequest(directory, shard);
        Path work = directory.archiveCopy(shard);
        List<String> news = new CopyOnWriteArrayList<>();
        loop.offload(Loop.Workers.URGENT, request::take).thenCompose(asked -> {
            maps.learn(asked.map());
            return opened(shard, POLLS)
                    .thenCompose(host -> check.insist(() -> dependants.of(shard).thenCompose(found -> {
                        check.misfits().remove(shard);
                        var fetch = new Fetch(loop, maps, budget, host, found, request, work, news);
                        return bringUp(new Job(host, asked.terms(), fetch,
                                new Refit(dependants, found, check, fetch, directory.consensus()), news));
                    })));
        }).exceptionally(failure -> {
            ArchiveSettings settings = maps.current().archive();
            if (settings != null && settings.former() != null)
                news.add("The former archive is " + settings.former() + ".");
            news.add(ArchiveCheck.refusal(shard, failure) + ".");
            return Stage.FAILED;
        }).thenComposeAsync(stage -> loop.offload(Loop.Workers.URGENT, () -> {
            news.forEach(LOG::warn);
            try {
                Disk.deleteTree(work);
            } finally {
                request.answer(new CopyRequest.Answer(stage, news.stream().distinct().toList()));
            }
            return true;
        }), loop).whenComplete((_, _) -> busy.remove(shard));
    }

    private CompletableFuture<ShardHost> opened(int shard, int polls) {
        ShardHost host = hosts.get(shard);
        if (host != null && !host.replica().status().isOpening()) return completedFuture(host);
        return polls == 0
                ? CompletableFuture.failedFuture(new IOException("the replica has yet to open its files"))
                : loop.after(POLL_NANOS).thenCompose(_ -> opened(shard, polls - 1));
    }

    private CompletableFuture<Stage> bringUp(Job job) {
        String location = job.terms.toRead();
        if (location == null || job.host.replica().status().leader() != ReplicaStatus.NO_LEADER)
            return completedFuture(Stage.DONE);
        // An operator may name a former archive because its successor is lost too.
        return takeIfAble(location, job).thenCompose(_ -> check.presentFrom(location))
                .thenCompose(all -> bringUpTo(all.getFirst(), job)
                        .thenCompose(first -> all.size() == 1
                                ? completedFuture(first)
                                : bringUpTo(all.getLast(), job)
                                        .thenApply(last -> first == Stage.DONE ? last : first)))
                .thenCompose(stage -> (stage == Stage.DONE ? job.refit.inherit() : Chore.DONE).thenApply(_ -> stage));
    }

    private CompletableFuture<Stage> bringUpTo(ArchiveCheck.Present present, Job job) {
        return check.silence().await(present.archive(), job.host.number()).thenCompose(silent -> silent
                ? takeFromFormer(present, job)
                        .thenCompose(_ -> takeFrom(present.archive(), job))
                        .thenCompose(_ -> check.judge(job.host, present, job.terms))
                : completedFuture(
                        new ArchiveCheck.Finding(ArchiveCheck.Need.FETCH, Silence.refusal(job.host.number()))))
                .thenCombine(FormerArchives.before(present.archive(), check), (finding, formers) -> {
                    formers.unreached()
                            .forEach(former -> job.news.add(FormerArchives.warning(job.host.number(), former) + "."));
                    job.news.add(finding.sentence() + ".");
                    return switch (finding.need()) {
                        case NOTHING -> Stage.DONE;
                        case FETCH -> Stage.FAILED;
                        case OPERATORS_CHOICE -> Stage.UNDECIDED;
                    };
                });
    }

    /** Until a new archive can rebuild the shard, the one before it has the latest state. */
    private CompletableFuture<Void> takeFromFormer(ArchiveCheck.Present present, Job job) {
        String former = present.former();
        if (former == null || maps.current().isNew(job.host.number())) return Chore.DONE;
        ShardArchive shard = present.archive().shard(job.host.number());
        return loop.offload(Loop.Workers.URGENT, () -> LastState.among(shard, shard.survey())
                .flatMap(LastState::withCheckpoint).filter(state -> state.timeMicros() >= present.sinceMicros()))
                .thenCompose(state -> {
                    if (state.isPresent()) return Chore.DONE;
                    job.news.add("Shard " + job.host.number() + " was still moving from the archive in " + former
                            + ", which is read first.");
                    return takeIfAble(former, job);
                });
    }

    /** The present archive is read next, and decides whether the replica has enough. */
    private CompletableFuture<Void> takeIfAble(String location, Job job) {
        return check.insist(() -> takeFrom(check.at(location), job)).exceptionally(failure -> {
            job.news.add("Nothing could be fetched from " + location + ": " + Destination.reasonOf(failure) + ".");
            return null;
        });
    }

    private CompletableFuture<Void> takeFrom(ClusterArchive archive, Job job) {
        return check.endOf(archive, job.host.number()).thenCompose(found -> found
                .map(end -> job.refit.within(end, job.terms).handleAsync((_, failure) -> {
                    // The log's end may well fit, and is not taken if it does not.
                    if (failure != null) job.news.add(Destination.reasonOf(failure) + ".");
                    return take(end, job);
                }, loop).thenCompose(taken -> taken)).orElse(Chore.DONE));
    }

    /** A replica that no checkpoint brings to the log's end applies the log to its own state. */
    private CompletableFuture<Void> take(LastState end, Job job) {
        return end.withCheckpoint().map(state -> ifLacking(state, job, () -> job.fetch.from(state, null)))
                .orElse(completedFuture(false))
                .handle((_, failure) -> ifLacking(end, job, () -> job.fetch.fromOwnState(end))
                        .thenCompose(took -> took || failure == null
                                ? Chore.DONE
                                : CompletableFuture.<Void>failedFuture(failure)))
                .thenCompose(rest -> rest);
    }

    private CompletableFuture<Boolean> ifLacking(LastState state, Job job,
            Supplier<CompletableFuture<Boolean>> take) {
        return check.needOf(job.host, state, job.terms)
                .thenCompose(need -> need == ArchiveCheck.Need.FETCH ? take.get() : completedFuture(false));
    }
}
