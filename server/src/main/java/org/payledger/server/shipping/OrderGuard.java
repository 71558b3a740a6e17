package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Examination;
import org.payledger.consensus.Examination.Ruling;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.host.ShardHost;

/** Lets an order to force a quorum go on only if the replica has all that the archive holds, whoever gave the order. */
final class OrderGuard implements Examination {
    private final ArchiveCheck check;
    private final ShardHost host;
    private final ArchiveTerms terms;
    private final Examination guarded;
    /** The map by which the replica was last found whole. */
    private @Nullable ClusterMap cleared;

    OrderGuard(ArchiveCheck check, ShardHost host, ArchiveTerms terms, Examination guarded) {
        this.check = check;
        this.host = host;
        this.terms = terms;
        this.guarded = guarded;
    }

    /** The archive comes first, since other shards' orders may count on a copy as soon as its examination has begun. */
    @Override
    public CompletableFuture<Ruling> resume() {
        ClusterMap map = check.maps().current();
        String location = unreadBy(map);
        if (location == null) {
            // The examination may learn of a later map.
            return guarded.resume().thenComposeAsync(
                    ruling -> ruling instanceof Obey && unreadBy(check.maps().current()) != null
                            ? resume()
                            : completedFuture(ruling),
                    host.loop());
        }
        return check.insist(() -> check.presentFrom(location).thenCompose(archive -> check.judge(host, archive, terms)))
                .thenApply(
                        found -> Optional.of(found.sentence()).filter(_ -> found.need() != ArchiveCheck.Need.NOTHING))
                .exceptionally(failure -> Optional.of(ArchiveCheck.refusal(host.number(), failure)))
                .thenComposeAsync(objection -> {
                    if (objection.isPresent()) return completedFuture(new Decline(objection.get(), false));
                    cleared = map;
                    return resume();
                }, host.loop());
    }

    @Override
    public void close() {
        guarded.close();
    }

    private @Nullable String unreadBy(ClusterMap map) {
        return cleared != null && Objects.equals(cleared.archive(), map.archive()) ? null : terms.locationBy(map);
    }
}
