package org.payledger.consensus.replica;

import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Arbiter;
import org.payledger.consensus.Examination;
import org.payledger.consensus.Examination.Ruling;
import org.payledger.consensus.ForceRequest;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Position;
import org.payledger.consensus.replica.Opening.Plan;

/** Takes the state machine's {@link Examination} of one force request to its end, once the peers have agreed. */
final class ForceRequestCheck {
    /** Where the log ended when it began. */
    final Position end;

    private final Site site;
    private final Tail tail;
    private final ForceRequest forceRequest;
    private final long id;
    private final Arbiter.History next;
    private @Nullable CompletableFuture<Tail.Examined> begun;
    private @Nullable CompletableFuture<Ruling> ruling;
    private long pauseNanos;
    private long resumeAt;
    private boolean closed;
    private boolean declined;

    ForceRequestCheck(Site site, Run<?> run, ForceRequest forceRequest, long wallMicros) {
        this.site = site;
        this.forceRequest = forceRequest;
        tail = run.tail;
        end = run.raft.log().last();
        id = Lineage.idAt(wallMicros, site.loop().random().nextLong());
        next = new Arbiter.History(run.lineage.forcedQuorums() + 1, id).after(run.lineage.id());
    }

    boolean isBusy() {
        return ruling != null;
    }

    /** Gives each ruling once, and null between them. */
    @Nullable
    Ruling poll(long now) {
        if (ruling == null && now >= resumeAt) ruling = resume();
        if (ruling == null || !ruling.isDone()) return null;
        Ruling given = ruling.isCompletedExceptionally()
                ? new Examination.Wait(String.valueOf(ruling.exceptionNow().getMessage()))
                : ruling.resultNow();
        ruling = null;
        declined = given instanceof Examination.Decline;
        // Copies that are forced together wait for each other twice, and that must not take long.
        resumeAt = now + pauseNanos;
        pauseNanos = Math.min(pauseNanos + site.timing().heartbeat(), 2 * site.timing().timeout());
        return given;
    }

    /** Call it only to carry the plan out. */
    Plan.Force obey(Examination.Obey obey) {
        Tail.Examined examined = Objects.requireNonNull(begun).resultNow();
        examined.examination().obeying();
        return new Plan.Force(Math.max(next.id(), obey.lineageId()), examined.ends().get(obey.kept()), obey.entries(),
                OptionalLong.empty());
    }

    boolean mayBeCountedOn() {
        return !declined && begun != null && begun.state() == Future.State.SUCCESS
                && begun.resultNow().examination().mayBeCountedOn();
    }

    void close() {
        closed = true;
        if (begun != null) begun.thenAccept(examined -> examined.examination().close());
    }

    private CompletableFuture<Ruling> resume() {
        if (begun == null || begun.isCompletedExceptionally()) {
            begun = tail.examine(site.directory(), id).thenApply(examined -> new Tail.Examined(
                    site.roster().arbiter().guard(site.group(), forceRequest, next, examined.examination()),
                    examined.ends()));
        }
        return begun.thenCompose(examined -> finalizeIf(site.roster().awaitsFinalizing(), examined))
                .thenCompose(examined -> examined.examination().resume())
                .thenComposeAsync(
                        found -> finalizeIf(found instanceof Examination.Obey && site.roster().isUnfinalized(), found),
                        site.loop());
    }

    private <T> CompletableFuture<T> finalizeIf(boolean due, T result) {
        return due && !closed
                ? site.roster().finalizeUpgrade().thenApplyAsync(_ -> result, site.loop())
                : CompletableFuture.completedFuture(result);
    }
}
