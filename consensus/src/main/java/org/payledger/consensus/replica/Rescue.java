package org.payledger.consensus.replica;

import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.checkpoint.Download;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.replica.Opening.Plan;
import org.payledger.consensus.replica.Request.OfCheckpoint;
import org.payledger.consensus.replica.Request.Part;
import org.payledger.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mends a replica that cannot start with the state of a peer which cannot be elected without it. The peer need not have every
 * commit: the replica keeps its own log from the copy's last entry on, and takes no copy whose last entry that log lacks.
 */
final class Rescue {
    private static final Logger LOG = LoggerFactory.getLogger(Rescue.class);
    /** How long the others have to elect a leader first. */
    private static final long FIRST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(2);
    private static final long NEVER = Long.MAX_VALUE;

    private final Site site;
    private final StateMachine<?> machine;
    private final Repair repair;
    private final Function<Plan.Mend, CompletableFuture<Boolean>> mend;
    private @Nullable Attempt latest;
    private long dueAt = NEVER;
    private long pauseNanos = FIRST_PAUSE_NANOS;

    Rescue(Site site, StateMachine<?> machine, Repair repair, Function<Plan.Mend, CompletableFuture<Boolean>> mend) {
        this.site = site;
        this.machine = machine;
        this.repair = repair;
        this.mend = mend;
    }

    /** Takes a message from a peer of the replica's own lineage, while the replica does not run. */
    void receive(int from, Lineage lineage, Message message) {
        if (message instanceof Message.Append || message instanceof Message.Offer) reset();
        if (!repair.awaitsRebuild() || !(message instanceof Message.VoteRequest)) return;
        long now = site.loop().nanoTime();
        if (dueAt == NEVER) dueAt = now + pauseNanos;
        if (now - dueAt < 0 || (latest != null && !latest.jobs.drained().isDone())) return;
        latest = new Attempt(from, lineage);
        latest.begin();
    }

    /** Completes when it has let go of the disk. */
    CompletableFuture<?> stop() {
        if (latest == null) return CompletableFuture.completedFuture(true);
        latest.end("the replica was closed");
        return latest.jobs.drained();
    }

    private void reset() {
        dueAt = NEVER;
        pauseNanos = FIRST_PAUSE_NANOS;
    }

    /** Its files are among the leftovers, where a later copy finds them, and which go once the replica has caught up. */
    private final class Attempt implements Transfer.Owner {
        private final int source;
        private final Lineage lineage;
        private final Jobs jobs = new Jobs(site.loop(), this::ended);
        private final Download download;
        private Manifest manifest = Manifest.NONE;
        private int originNode;

        Attempt(int source, Lineage lineage) {
            this.source = source;
            this.lineage = lineage;
            Path work = site.directory().leftovers().resolve("rescue");
            download = new Download(new Checkpoints(work), work.resolve("earlier"));
        }

        void begin() {
            LOG.warn("Group {} has no leader to rebuild this replica, so it copies the state of node {}", site.group(),
                    source);
            long nonce = site.loop().random().nextLong();
            when(site.ask(source, new Request.Whence()), origin -> {
                originNode = OriginFile.CODEC.decode(origin).node();
                when(site.ask(source, new OfCheckpoint(OfCheckpoint.FRESH, Part.MANIFEST, 0, 0, 0)), bytes -> {
                    manifest = Manifest.decode(bytes);
                    jobs.offload(Loop.Workers.BACKGROUND, () -> download.begin(manifest, Manifest.NONE, null, nonce),
                            new Transfer(site, jobs, machine, download, source, manifest, this)::start);
                });
            });
        }

        @Override
        public void failed(String why) {
            end(why);
        }

        @Override
        public void succeeded() {
            var plan = new Plan.Mend(LogReader.markOf(lineage, manifest.last(), manifest.members()), download.files(),
                    OptionalInt.of(originNode));
            if (!isWanted()) return;
            mend.apply(plan).whenComplete((mended, failure) -> {
                if (failure != null) jobs.halt(Halt.of(failure));
                else
                    end(mended ? "it has mended the replica" : "the replica has other files by now");
                if (failure == null) reset();
            });
        }

        private <T> void when(CompletableFuture<T> answer, Consumer<T> then) {
            answer.whenComplete((result, failure) -> {
                if (failure != null) jobs.halt(Halt.of(failure));
                else if (isWanted()) jobs.guard(() -> then.accept(result));
            });
        }

        @Override
        public boolean isWanted() {
            if (!repair.awaitsRebuild()) end(UNWANTED);
            return !jobs.hasEnded();
        }

        private void end(String why) {
            jobs.halt(new Halt(Halt.Remedy.REBUILD, why));
        }

        private void ended(Halt why) {
            site.copies().release(site.group());
            LOG.info("Group {} has ended its copy of the state of node {}: {}", site.group(), source, why.reason());
            pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
            dueAt = site.loop().nanoTime() + pauseNanos;
        }
    }
}
