package org.payledger.tools.backup;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.RestorePlanner;
import org.payledger.server.archive.TakeOver;
import org.payledger.server.archive.TakeOver.Place;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.tools.cli.CommandFailure;

/**
 * The archives in which a ledger may have gone on after a time. Notes and fences say only where to look: one may have been
 * written late, and an archive that a cluster has just moved to may not have caught up.
 */
final class Sequels {
    private interface Test {
        boolean goesOn(ClusterArchive archive, RestorePlanner planner) throws IOException;
    }

    private Sequels() {}

    /** Describes those that a cluster has moved to, and those of the clusters that took over from it. */
    static List<String> of(Place source, long timeMicros) {
        try (TakeOver reach = TakeOver.from(List.of(source), Location::open)) {
            List<Place> others = reach.places().stream().filter(place -> !place.equals(source)).toList();
            return Stream
                    .concat(among(others, timeMicros, reach.heirsOf(source.cluster())).stream(),
                            reach.unreached().stream())
                    .toList();
        }
    }

    /**
     * Describes each place whose log reaches beyond the time, even if it cannot be restored that far, or which cannot be read.
     *
     * @param heirs the clusters that are later whatever their times say, since they may have been restored to an earlier one
     */
    static List<String> among(List<Place> places, long timeMicros, Set<String> heirs) {
        return places.stream()
                .flatMap(place -> describe(place, heirs.contains(place.cluster()) ? -1 : timeMicros).stream()).toList();
    }

    /** Describes a place if it can now be restored to a later time. Some shards' logs always go a little further. */
    static Optional<String> ofSource(Place place, long timeMicros) {
        return describe(place,
                (_, planner) -> planner.spans().stream().anyMatch(span -> span.untilMicros() > timeMicros));
    }

    private static Optional<String> describe(Place place, long timeMicros) {
        return describe(place, (archive, _) -> {
            for (int shard = archive.lastShard(); shard >= 0; shard--) {
                if (archive.shard(shard).survey().stream().anyMatch(extent -> extent.untilMicros() > timeMicros))
                    return true;
            }
            return false;
        });
    }

    private static Optional<String> describe(Place place, Test test) {
        try (ObjectStore store = place.location().open();
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var archive = new ClusterArchive(store, place.cluster());
            var planner = new RestorePlanner(archive, threads, _ -> {});
            return test.goesOn(archive, planner)
                    ? Optional.of(planner.describe())
                    : Optional.empty();
        } catch (IOException e) {
            return Optional.of(place.location() + " cannot be read: " + CommandFailure.describe(e));
        }
    }
}
