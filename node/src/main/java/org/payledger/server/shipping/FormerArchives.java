package org.payledger.server.shipping;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.runtime.Loop;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.cluster.Chore;

/**
 * The archives that a cluster has left, which nodes that missed a move still read. One may have been left for being lost or for
 * hanging, so none holds a forced quorum up.
 *
 * @param unreached the locations of the others
 */
record FormerArchives(List<ClusterArchive> reached, List<String> unreached) {
    static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** Follows the map and the notes back from an archive. It does not fail, and any loop may call it. */
    static CompletableFuture<FormerArchives> before(ClusterArchive present, ArchiveCheck check) {
        var found = new FormerArchives(new ArrayList<>(), new ArrayList<>());
        ArchiveSettings settings = check.maps().current().archive();
        Stream<String> mapped = settings == null
                ? Stream.empty()
                : Stream.concat(Stream.of(settings.location()), Stream.ofNullable(settings.former()));
        List<ClusterArchive> seen = new ArrayList<>(List.of(present));
        return Chore.DONE.thenComposeAsync(_ -> formersNotedIn(present, check), check.loop())
                .thenCompose(noted -> found.visit(Stream.concat(mapped, noted.orElse(List.of()).stream()).toList(),
                        seen, check))
                .thenApply(_ -> found);
    }

    /** A sentence for the operator, with no full stop. */
    static String warning(int shard, String location) {
        return "The former archive " + location + " does not answer, and gets no fence for shard " + shard
                + ". Nodes that missed the move from it could serve again, so make sure that none ever starts";
    }

    private CompletableFuture<?> visit(List<String> locations, List<ClusterArchive> seen, ArchiveCheck check) {
        return Futures.all(locations, location -> {
            ClusterArchive archive = check.at(location);
            if (seen.contains(archive)) return completedFuture(true);
            seen.add(archive);
            return formersNotedIn(archive, check).thenCompose(noted -> {
                if (noted.isEmpty()) unreached.add(location);
                else
                    reached.add(archive);
                return visit(noted.orElse(List.of()), seen, check).thenApply(_ -> true);
            });
        });
    }

    private static CompletableFuture<Optional<List<String>>> formersNotedIn(ClusterArchive archive,
            ArchiveCheck check) {
        return check.within(PATIENCE_NANOS, check.loop().offload(Loop.Workers.URGENT, () -> {
            archive.requireMounted();
            return archive.formers(_ -> {});
        }));
    }
}
