package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Examination;
import org.payledger.consensus.Examination.Ruling;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.host.ShardHost;

/** Lets a request to force a quorum go on only if the replica has all that the archive holds, and has fenced its shard there. */
final class ForceRequestGuard implements Examination {
    private final ArchiveCheck check;
    private final ShardHost host;
    private final ArchiveTerms terms;
    private final ForceRequestFence fence;
    private final Examination guarded;
    private @Nullable Ruling last;
    private boolean isObeyed;
    /** The map by which the replica was last found whole. */
    private @Nullable ClusterMap cleared;

    ForceRequestGuard(ArchiveCheck check, ShardHost host, ArchiveTerms terms, ForceRequestFence fence,
            Examination guarded) {
        this.fence = fence;
        this.check = check;
        this.host = host;
        this.terms = terms;
        this.guarded = guarded;
    }

    /** The archive comes first, since other shards' force requests may count on a copy as soon as its examination has begun. */
    @Override
    public CompletableFuture<Ruling> resume() {
        if (terms.location() == null)
            return completedFuture(new Decline("the force request names no archive. " + ArchiveTerms.UNNAMED, false));
        ClusterMap map = check.maps().current();
        if (isCleared(map)) {
            return guarded.resume().thenComposeAsync(ruling -> {
                // The examination may have learned of a later map.
                if (ruling instanceof Obey && !isCleared(check.maps().current())) return resume();
                last = ruling;
                return completedFuture(
                        ruling instanceof Obey obey
                                ? new Obey(obey.kept(), obey.entries(), fence.lineageId())
                                : ruling);
            }, host.loop());
        }
        return objectionBy(map).thenComposeAsync(objection -> {
            if (objection.isPresent()) return completedFuture(new Decline(objection.get(), false));
            cleared = map;
            return resume();
        }, host.loop());
    }

    @Override
    public boolean mayBeCountedOn() {
        return guarded.mayBeCountedOn();
    }

    @Override
    public void obeying() {
        isObeyed = true;
        guarded.obeying();
    }

    /** No other shard counts on a force request that its own examination has declined. */
    @Override
    public void close() {
        guarded.close();
        fence.end(isObeyed || (!(last instanceof Decline) && guarded.mayBeCountedOn()));
    }

    private boolean isCleared(ClusterMap map) {
        return (map.archive() == null && terms.toRead() == null)
                || (cleared != null && Objects.equals(cleared.archive(), map.archive()));
    }

    private CompletableFuture<Optional<String>> objectionBy(ClusterMap map) {
        String location = terms.toRead();
        if (location == null) return fence.makeIfAble(check.at(Objects.requireNonNull(map.archive()).location()));
        return check.insist(() -> check.presentFrom(location).thenCompose(all -> all.size() == 1
                ? objectionOf(all.getFirst())
                : unreadyFor(all.getFirst()).thenCompose(orElse(() -> objectionOf(all.getLast())))))
                .exceptionally(failure -> Optional.of(ArchiveCheck.refusal(host.number(), failure)));
    }

    /** It fences only for a force request that looks sound, since a fence stops any other side. What counts is the log after that. */
    private CompletableFuture<Optional<String>> objectionOf(ArchiveCheck.Present present) {
        return unreadyFor(present).thenCompose(orElse(() -> fence.make(present.archive())))
                .thenCompose(orElse(() -> lackIn(present)));
    }

    private CompletableFuture<Optional<String>> unreadyFor(ArchiveCheck.Present present) {
        return check.silence().await(present.archive(), host.number())
                .thenApply(silent -> Optional.of(Silence.refusal(host.number())).filter(_ -> !silent))
                .thenCompose(orElse(() -> lackIn(present)));
    }

    private static Function<Optional<String>, CompletableFuture<Optional<String>>> orElse(
            Supplier<CompletableFuture<Optional<String>>> next) {
        return objection -> objection.isPresent() ? completedFuture(objection) : next.get();
    }

    private CompletableFuture<Optional<String>> lackIn(ArchiveCheck.Present present) {
        return check.judge(host, present, terms).thenApply(
                found -> Optional.of(found.sentence()).filter(_ -> found.need() != ArchiveCheck.Need.NOTHING));
    }
}
