package org.payledger.consensus.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.payledger.consensus.Origin;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.checkpoint.Download;
import org.payledger.consensus.checkpoint.Manifest;
import org.payledger.consensus.checkpoint.StoredFile;
import org.payledger.consensus.core.Diverged;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.core.Raft;
import org.payledger.net.CallFailed;
import org.payledger.runtime.Loop;
import org.payledger.storage.DamagedStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a leader's checkpoint while the protocol wants one, and then has the replica start again from it. */
final class CheckpointCopy {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointCopy.class);
    private static final int CHUNKS_IN_FLIGHT = 8;
    /** For each core, up to eight. It leaves the sender most of its processor and disk for payments. */
    private static final long BYTES_PER_SECOND = 64L << 20;

    private final Site site;
    private final Jobs jobs;
    private final Raft raft;
    private final Checkpointer checkpointer;
    private final Applier<?> applier;
    private final StateMachine<?> machine;
    private final Download download;
    private final ArrayDeque<Integer> missing = new ArrayDeque<>();
    private Manifest manifest = Manifest.NONE;
    private Position target = Position.START;
    private int source;
    private int originNode;
    private boolean tidy;

    CheckpointCopy(Site site, Jobs jobs, Raft raft, Checkpointer checkpointer, Applier<?> applier,
            StateMachine<?> machine) {
        this.applier = applier;
        this.machine = machine;
        this.site = site;
        this.jobs = jobs;
        this.raft = raft;
        this.checkpointer = checkpointer;
        download = new Download(site.directory().checkpoints(), site.directory().leftovers());
    }

    /** Starts a copy if one is wanted. Once the replica has caught up, deletes what was kept for one. */
    void tend(boolean caughtUp) {
        Position wanted = raft.wantedCheckpoint();
        if (wanted != null && checkpointer.acquire()) {
            begin(wanted);
        } else if (caughtUp && !tidy && checkpointer.acquire()) {
            tidy = true;
            jobs.perform(Loop.Workers.BACKGROUND, download::discard, checkpointer::release);
        }
    }

    private void begin(Position wanted) {
        target = wanted;
        source = raft.leader();
        tidy = false;
        when(site.ask(source, new Request.Whence()).thenApply(answer -> OriginFile.CODEC.decode(answer).node())
                .exceptionallyCompose(failure -> CallFailed.is(failure, CallFailed.Reason.REFUSED)
                        ? CompletableFuture.completedFuture(source)
                        : CompletableFuture.failedFuture(failure)),
                node -> {
                    originNode = node;
                    readManifest();
                });
    }

    private void readManifest() {
        when(ask(Request.Part.MANIFEST, 0, 0, 0), bytes -> {
            Manifest offered = Manifest.decode(bytes);
            if (!offered.last().equals(target)) {
                giveUp("the peer has another history");
                return;
            }
            if (offered.contradicts(raft.log())) throw diverged();
            LOG.info("Group {} is copying checkpoint {} from node {}", site.group(), target.index(), source);
            manifest = offered;
            Manifest own = checkpointer.latest();
            long nonce = site.loop().random().nextLong();
            jobs.offload(Loop.Workers.BACKGROUND, () -> download.begin(offered, own, nonce), numbers -> {
                missing.clear();
                missing.addAll(numbers);
                copyFrom(0);
            });
        });
    }

    /** Goes on with the first missing file. */
    private void copyFrom(long offset) {
        if (!target.equals(raft.wantedCheckpoint())) {
            giveUp("it is no longer wanted");
            return;
        }
        if (missing.isEmpty()) {
            inspect(0);
            return;
        }
        StoredFile file = manifest.files().get(missing.getFirst());
        long end = Math.min(file.bytes(), offset + (long) CHUNKS_IN_FLIGHT * Checkpointer.CHUNK_BYTES);
        long nextAt = site.loop().nanoTime()
                + TimeUnit.SECONDS.toNanos(end - offset) / (BYTES_PER_SECOND * Math.min(8, site.cores()));
        List<CompletableFuture<byte[]>> chunks = new ArrayList<>();
        for (long at = offset; at < end; at += Checkpointer.CHUNK_BYTES) {
            int length = (int) Math.min(Checkpointer.CHUNK_BYTES, end - at);
            chunks.add(ask(Request.Part.RANGE, missing.getFirst(), at, length));
        }
        var all = CompletableFuture.allOf(chunks.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> chunks.stream().map(CompletableFuture::resultNow).toList());
        when(all, arrived -> jobs.offload(Loop.Workers.BACKGROUND, () -> {
            download.append(arrived);
            return end < file.bytes() || download.finish(file);
        }, sound -> {
            if (!sound) {
                when(ask(Request.Part.SUSPECT, missing.getFirst(), 0, 0),
                        _ -> giveUp(file.name() + " arrived with the wrong checksum"));
                return;
            }
            if (end == file.bytes()) missing.removeFirst();
            site.loop().schedule(Math.max(0, nextAt - site.loop().nanoTime()),
                    () -> jobs.guard(() -> copyFrom(end == file.bytes() ? 0 : end)));
        }));
    }

    /** Rot that the sender has not noticed must not take the place of this replica's own files. */
    private void inspect(int number) {
        if (!target.equals(raft.wantedCheckpoint())) {
            giveUp("it is no longer wanted");
        } else if (number == manifest.files().size()) {
            compare();
        } else {
            StoredFile file = manifest.files().get(number);
            jobs.offload(Loop.Workers.BACKGROUND, () -> {
                boolean accepted = checkpointer.machineAccepts(download.files(), file);
                if (!accepted) download.distrust(file);
                return accepted;
            }, sound -> {
                if (sound) inspect(number + 1);
                else
                    when(ask(Request.Part.SUSPECT, number, 0, 0), _ -> giveUp(file.name() + " is damaged"));
            });
        }
    }

    /** Where no hash in the manifest settles it, only the states can show that two histories parted within one term. */
    private void compare() {
        if (!target.equals(raft.wantedCheckpoint())) {
            giveUp("it is no longer wanted");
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
            if (target.equals(raft.wantedCheckpoint())) install(continued.isEmpty() || applier.isStalled());
            else
                giveUp("it is no longer wanted");
        });
    }

    private Diverged diverged() {
        return new Diverged(source, raft.log().at(raft.log().commit()));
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
        Origin origin = new Origin(originNode, site.loop().random().nextLong() | 1);
        jobs.perform(Loop.Workers.URGENT, () -> {
            if (unchecked) site.directory().keepUnchecked(own, copied.index());
            site.directory().origin().write(origin);
            download.commit(copied);
        }, () -> {});
        jobs.halt(new Halt(Halt.Remedy.RESTART, "it is loading a checkpoint"));
    }

    private CompletableFuture<byte[]> ask(Request.Part part, int file, long offset, int length) {
        return site.ask(source, new Request.OfCheckpoint(target.index(), part, file, offset, length));
    }

    private <T> void when(CompletableFuture<T> answer, Consumer<T> then) {
        answer.whenComplete((result, failure) -> jobs.guard(() -> {
            if (failure == null) then.accept(result);
            else
                giveUp(String.valueOf(failure.getMessage()));
        }));
    }

    private void giveUp(String why) {
        LOG.info("Group {} did not finish copying checkpoint {}: {}", site.group(), target.index(), why);
        site.loop().schedule(site.timing().timeout(), checkpointer::release);
    }
}
