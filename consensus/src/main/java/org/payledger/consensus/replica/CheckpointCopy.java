package org.payledger.consensus.replica;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Origin;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.checkpoint.Download;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.checkpoint.StoredFile;
import org.payledger.consensus.core.Diverged;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.Raft;
import org.payledger.net.CallFailed;
import org.payledger.runtime.Loop;
import org.payledger.storage.DamagedStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a checkpoint while the protocol wants one, and then has the replica start again from it. Peers share few of their files, so
 * a copy that has begun goes on from the same peer, whoever leads, for as long as the leader has the log that follows it.
 */
final class CheckpointCopy implements Transfer.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointCopy.class);
    private static final long NOTICE_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int MOST_FRUITLESS = 3;
    private static final long FULL_BYTES = 4 << 20;

    private final Site site;
    private final Jobs jobs;
    private final Raft raft;
    private final Lineage lineage;
    private final Checkpointer checkpointer;
    private final Applier<?> applier;
    private final StateMachine<?> machine;
    private final Damage damage;
    private final Download download;
    private Manifest manifest = Manifest.NONE;
    private Download.Source source;
    /** The last that proved of no more use. It is tried again only if a leader offers it. */
    private Download.@Nullable Source abandoned;
    /** Attempts at the source since one last had a file accepted, and how many were accepted then. */
    private int fruitless;
    private int acceptedFiles;
    private int originNode;
    private boolean copying;
    private long noticeAt;
    private boolean tidy;

    CheckpointCopy(Site site, Jobs jobs, Raft raft, Lineage lineage, Checkpointer checkpointer, Applier<?> applier,
            StateMachine<?> machine, Damage damage) {
        this.damage = damage;
        this.applier = applier;
        this.machine = machine;
        this.site = site;
        this.jobs = jobs;
        this.raft = raft;
        this.lineage = lineage;
        this.checkpointer = checkpointer;
        source = new Download.Source(Raft.NOBODY, lineage, Position.START);
        download = new Download(site.directory().checkpoints(), site.directory().leftovers());
        jobs.drained().thenRun(() -> site.copies().release(site.group()));
    }

    /** Gives up an unfinished copy if the disk is full, since the replica could not even start beside it. It blocks. */
    static void makeRoom(Site site) throws IOException {
        if (site.options().logRoom().freeBytes() < FULL_BYTES)
            new Download(site.directory().checkpoints(), site.directory().leftovers()).abandon();
    }

    /** Starts a copy if one is wanted. Once the replica has caught up, deletes what was kept for one. */
    void tend(boolean caughtUp) {
        if (caughtUp || copying) damage.shortage = null;
        if (raft.wantedCheckpoint() != null && checkpointer.acquire()) {
            tidy = false;
            jobs.offload(Loop.Workers.BACKGROUND, download::interrupted, this::begin);
        } else if (caughtUp && !tidy && checkpointer.acquire()) {
            tidy = true;
            jobs.perform(Loop.Workers.BACKGROUND, download::discard, checkpointer::release);
        } else if (copying && site.loop().nanoTime() - noticeAt >= 0) {
            tellMembers();
        }
    }

    /** A checkpoint replaces the whole log, so that must not hold the checkpoint's last entry, or any commit beyond it. */
    @Override
    public boolean isWanted() {
        Position target = source.checkpoint();
        return raft.wantedCheckpoint() != null && target.index() > raft.log().commit() && !raft.log().holds(target)
                && (isOffered() || (hasNotices() && source.lineage().equals(lineage) && !source.equals(abandoned)));
    }

    @Override
    public void succeeded() {
        compare();
    }

    @Override
    public void failed(String why) {
        LOG.info("Group {} did not finish copying checkpoint {}: {}", site.group(), source.checkpoint().index(), why);
        if (download.acceptedFiles() != acceptedFiles) fruitless = 0;
        else if (!why.equals(UNWANTED) && ++fruitless >= MOST_FRUITLESS) abandoned = source;
        acceptedFiles = download.acceptedFiles();
        copying = false;
        site.loop().schedule(site.timing().timeout(), checkpointer::release);
    }

    @Override
    public void began() {
        copying = true;
    }

    /** Another copy may leave room when it ends. If not, this replica's own state makes way, once that is known to be safe. */
    @Override
    public void lacksRoom(long bytes) {
        // Without a hash that settles it, only that state can show that the group has lost none of this replica's entries.
        boolean isSuperseded = raft.log().last().index() == 0 || manifest.continues(raft.log());
        Manifest own = checkpointer.latest();
        jobs.offload(Loop.Workers.BACKGROUND, () -> site.directory().bytesOfState(own), stateBytes -> {
            damage.shortage = new Damage.Shortage(Transfer.Owner.shortage(bytes),
                    isSuperseded && stateBytes >= bytes && site.copies().isIdle());
            site.loop().schedule(NOTICE_NANOS, checkpointer::release);
        });
    }

    private boolean isOffered() {
        return source.node() == raft.leader() && source.checkpoint().equals(raft.wantedCheckpoint());
    }

    private boolean hasNotices() {
        return site.roster().clusterVersion() >= Request.Copying.VERSION;
    }

    private void begin(Optional<Download.Source> interrupted) {
        Position offered = raft.wantedCheckpoint();
        if (offered == null) {
            checkpointer.release();
            return;
        }
        Download.Source before = source;
        if (!isWanted()) interrupted.ifPresent(earlier -> source = earlier);
        if (!isWanted()) source = new Download.Source(raft.leader(), lineage, offered);
        if (!source.equals(before)) fruitless = 0;
        int node = source.node();
        when(site.ask(node, new Request.Whence()).thenApply(answer -> OriginFile.CODEC.decode(answer).node())
                .exceptionallyCompose(failure -> CallFailed.is(failure, CallFailed.Reason.REFUSED)
                        ? CompletableFuture.completedFuture(node)
                        : CompletableFuture.failedFuture(failure)),
                origin -> {
                    originNode = origin;
                    readManifest();
                });
    }

    private void readManifest() {
        Download.Source from = source;
        long index = from.checkpoint().index();
        when(site.ask(from.node(), new Request.OfCheckpoint(index, Request.Part.MANIFEST, 0, 0, 0)), bytes -> {
            Manifest offered = Manifest.decode(bytes);
            if (!offered.last().equals(from.checkpoint())) {
                failed("the peer has another history");
                return;
            }
            if (offered.contradicts(raft.log(), checkpointer.latest())) throw diverged();
            if (!isWanted()) {
                failed(UNWANTED);
                return;
            }
            manifest = offered;
            tellMembers();

            Manifest own = checkpointer.latest();
            long nonce = site.loop().random().nextLong();
            jobs.offload(Loop.Workers.BACKGROUND, () -> download.begin(offered, own, from, nonce), numbers -> {
                LOG.info("Group {} is copying checkpoint {} from node {}, and lacks {} of its {} MB", site.group(),
                        index,
                        from.node(), megabytes(numbers.stream().map(offered.files()::get)),
                        megabytes(offered.files().stream()));
                new Transfer(site, jobs, machine, download, from.node(), offered, this).start(numbers);
            });
        });
    }

    private static long megabytes(Stream<StoredFile> files) {
        return Math.ceilDiv(files.mapToLong(StoredFile::bytes).sum(), 1_000_000);
    }

    /** Any of them may lead by the time that the copy ends. */
    private void tellMembers() {
        noticeAt = site.loop().nanoTime() + NOTICE_NANOS;
        if (!hasNotices()) return;
        Download.Source told = source;
        for (int node : site.peersWith(manifest.members().all())) {
            site.askFor(node, new Request.Copying(told.checkpoint().index())).thenAccept(answer -> {
                if (answer != Request.Answer.AGREED && node == raft.leader()) abandoned = told;
            });
        }
    }

    /** Where no hash in the manifest settles it, only the states can show that two histories parted within one term. */
    private void compare() {
        if (!isWanted()) {
            failed(UNWANTED);
        } else if (manifest.continues(raft.log())) {
            install(false);
        } else if (applier.applied() < raft.log().commit() && !applier.isStalled()) {
            site.loop().schedule(site.timing().heartbeat(), () -> jobs.guard(this::compare));
        } else {
            compareStates();
        }
    }

    private void compareStates() {
        Diverged diverged = diverged();
        StateMachine.Ending ending = ofStateMachine(machine::ending);
        jobs.offload(Loop.Workers.BACKGROUND, () -> ofStateMachine(() -> {
            try {
                return Optional.of(ending.isIn(download.files()));
            } catch (DamagedStore _) {
                // The copy may be this replica's only way back.
                return Optional.<Boolean>empty();
            }
        }), continued -> {
            if (!continued.orElse(true)) throw diverged;
            if (isWanted()) install(continued.isEmpty() || applier.isStalled());
            else
                failed(UNWANTED);
        });
    }

    private Diverged diverged() {
        return new Diverged(source.node(), raft.log().at(raft.log().commit()));
    }

    private static <T> T ofStateMachine(Callable<T> call) {
        try {
            return call.call();
        } catch (Exception e) {
            throw Halt.ofStateMachine(e);
        }
    }

    /**
     * The run ends before the checkpoint appears. It must acknowledge nothing more, since the checkpoint will replace
     * its whole log.
     *
     * @param unchecked whether nothing has shown that the checkpoint continues this replica's history
     */
    private void install(boolean unchecked) {
        Manifest own = checkpointer.latest();
        Manifest copied = manifest;
        LOG.info("Group {} has copied checkpoint {}", site.group(), copied.index());
        Origin origin = new Origin(originNode, site.loop().random().nextLong() | 1);
        jobs.perform(Loop.Workers.URGENT, () -> {
            if (unchecked) site.directory().keepUnchecked(own, copied.index());
            site.directory().origin().write(origin);
            download.commit(copied);
        }, () -> {});
        jobs.halt(new Halt(Halt.Remedy.RESTART, "it is loading a checkpoint"));
    }

    private <T> void when(CompletableFuture<T> answer, Consumer<T> then) {
        answer.whenComplete((result, failure) -> jobs.guard(() -> {
            if (failure == null) then.accept(result);
            else
                failed(String.valueOf(failure.getMessage()));
        }));
    }
}
