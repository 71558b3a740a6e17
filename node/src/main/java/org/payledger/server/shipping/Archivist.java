package org.payledger.server.shipping;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.LogMark;
import org.payledger.ledger.protocol.Volume;
import org.payledger.ledger.shard.state.Catalogue;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Integrity;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.Checkpoint;
import org.payledger.server.archive.CheckpointUpload;
import org.payledger.server.archive.Pruner;
import org.payledger.server.archive.ShardArchive;
import org.payledger.server.archive.Stretch;
import org.payledger.server.cluster.Chore;
import org.payledger.server.host.ShardHost;
import org.payledger.server.volumes.VolumeFiles;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Uploads the checkpoints that leaders want of this node, one at a time, and prunes after each. */
final class Archivist {
    /** Each attempt makes the store flush, so one that has failed is not repeated at once. */
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final Logger LOG = LoggerFactory.getLogger(Archivist.class);

    private static final class Job {
        final Destination destination;
        final Stretch stretch;
        Notice.Answer answer = new Notice.Answer(Notice.State.WORKING, null);
        long endedNanos;

        Job(Destination destination, Stretch stretch) {
            this.destination = destination;
            this.stretch = stretch;
        }
    }

    /** @param isConfirmed completes once the files are written too */
    private record Export(Checkpoint.Name name, Checkpoint described, CompletableFuture<Boolean> isConfirmed) {}

    private final int self;
    private final Loop loop;
    private final Path work;
    private final Map<Integer, Job> jobs = new HashMap<>();
    private CompletableFuture<?> cleared = Chore.DONE;
    private CompletableFuture<?> queue = Chore.DONE;
    private @Nullable Destination queuedFor;

    /** @param work a directory of its own, on the stores' file system */
    Archivist(int self, Loop loop, Path work) {
        this.self = self;
        this.loop = loop;
        this.work = work;
    }

    /** A leader that has been told that a checkpoint is done looks for it, and asks again only if it wants another. */
    Notice.Answer answer(ShardHost host, Destination destination, Notice.Wanted wanted) {
        Job job = jobs.get(host.number());
        if (job != null) {
            Notice.State state = job.answer.state();
            boolean isSame = job.destination.equals(destination) && job.stretch.equals(wanted.stretch());
            if (state == Notice.State.WORKING && job.destination.equals(destination)) return job.answer;
            if (state == Notice.State.FAILED && isSame && loop.nanoTime() - job.endedNanos < RETRY_NANOS)
                return job.answer;
            jobs.remove(host.number());
            if (state == Notice.State.DONE && isSame) return job.answer;
        }
        if (!host.fitness().isTrusted() || !host.replica().status().caughtUp()) return Notice.Answer.UNABLE;
        var next = new Job(destination, wanted.stretch());
        jobs.put(host.number(), next);
        // An archive may have been given up because an upload to it never ends.
        if (!destination.equals(queuedFor)) queue = cleared;
        queuedFor = destination;
        Path state = work.resolve(Long.toHexString(loop.random().nextLong()));
        queue = queue.thenCompose(_ -> upload(host, destination, wanted, state)).handleAsync((answer, failure) -> {
            if (failure != null) {
                host.replica().reportFault(Destination.causeOf(failure));
                LOG.warn("Could not upload a checkpoint of shard {}: {}", host.number(), Destination.reasonOf(failure));
            }
            next.endedNanos = loop.nanoTime();
            next.answer = failure == null
                    ? answer
                    : new Notice.Answer(Notice.State.FAILED,
                            "cannot upload a checkpoint: " + Destination.reasonOf(failure));
            return true;
        }, loop).thenCompose(_ -> clear(state)).exceptionally(_ -> false);
        return next.answer;
    }

    /** Deletes the links that an earlier process has left. */
    void clearUp() {
        if (queuedFor == null) cleared = cleared.thenCompose(_ -> clear(work)).exceptionally(_ -> false);
    }

    private CompletableFuture<Notice.Answer> upload(ShardHost host, Destination destination, Notice.Wanted wanted,
            Path state) {
        ShardArchive archive = destination.archive.shard(host.number());
        return host.locally((shard, store) -> {
            LogMark mark = host.replica().appliedLog().end();
            if (!wanted.stretch().isInLineageOf(mark) || mark.index() < wanted.chunk() - 1)
                return Optional.<Export>empty();
            return Optional.of(new Export(new Checkpoint.Name(mark.index(), shard.clock(), wanted.chunk()),
                    new Checkpoint(mark, shard.forcings(), self, null, List.of(), volumesIn(store)),
                    store.export(state).thenRun(() -> requireNoFault(host, store.integrity()))
                            .thenCombine(host.confirmState(), (_, isConfirmed) -> isConfirmed)));
        }).exceptionally(_ -> Optional.empty()).thenCompose(found -> found.map(export -> export.isConfirmed
                .thenCompose(isConfirmed -> loop.offload(Loop.Workers.BACKGROUND, () -> {
                    if (!isConfirmed) {
                        LOG.info("The state of shard {} is not confirmed, so another replica is to upload its own",
                                host.number());
                        return Notice.Answer.UNABLE;
                    }
                    CheckpointUpload.run(archive, wanted.stretch(), export.name, export.described, state);
                    return new Notice.Answer(Notice.State.DONE, prune(archive, destination, wanted, export.name));
                }))).orElse(CompletableFuture.completedFuture(Notice.Answer.UNABLE)));
    }

    /** The export has read back each file that it wrote. After a fault, the leader asks another replica. */
    private static void requireNoFault(ShardHost host, Integrity rows) {
        if (rows.faults() > 0 && !rows.isProved() && host.replica().status().members().size() > 1)
            throw new UncheckedIOException(new IOException("its rows are in doubt"));
    }

    /** An earlier release could not read a checkpoint that lists them. */
    private static @Nullable List<VolumeFiles.Name> volumesIn(StoreReader rows) {
        List<Volume> volumes = new Catalogue(rows).volumes();
        return volumes.isEmpty() || !Header.rulesIn(rows).atLeast(RuleVersion.V0_9)
                ? null
                : volumes.stream().map(VolumeFiles.Name::of).toList();
    }

    private static @Nullable String prune(ShardArchive archive, Destination destination, Notice.Wanted wanted,
            Checkpoint.Name latest) {
        try {
            return Pruner.run(archive, destination.settings.restoreDays(), wanted.stretch(), latest)
                    .map(cold -> "finds " + cold + " in a cold storage class, so older times cannot be restored."
                            + " Remove the bucket's rule, and copy such objects back to the standard class")
                    .orElse(null);
        } catch (IOException e) {
            LOG.warn("Could not prune the archive of shard {}: {}", archive.shard(), Destination.reasonOf(e));
            return "cannot prune it: " + Destination.reasonOf(e);
        }
    }

    private CompletableFuture<Boolean> clear(Path links) {
        return loop.offload(Loop.Workers.BACKGROUND, () -> {
            Disk.deleteTree(links);
            return true;
        });
    }
}
