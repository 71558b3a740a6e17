package org.payledger.tools.backup;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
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
 * The archives in which a ledger may have gone on after a time. Notes and claims say only where to look: one may have been
 * written late, and an archive that a cluster has just moved to may not have caught up.
 */
final class Sequels {
    private Sequels() {}

    /** Describes those that a cluster has moved to, and those of the clusters that took over from it. */
    static List<String> of(Place source, long timeMicros) {
        try (TakeOver reach = TakeOver.from(List.of(source), Location::open)) {
            List<Place> others = reach.places().stream().filter(place -> !place.equals(source)).toList();
            return Stream.concat(among(others, timeMicros).stream(), reach.unreached().stream())
                    .toList();
        }
    }

    /** Describes each place that reaches beyond the time, or cannot be read. */
    static List<String> among(List<Place> places, long timeMicros) {
        return places.stream().flatMap(place -> describe(place, timeMicros).stream()).toList();
    }

    private static Optional<String> describe(Place place, long timeMicros) {
        try (ObjectStore store = place.location().open();
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var archive = new ClusterArchive(store, place.cluster());
            var planner = new RestorePlanner(archive, threads, _ -> {});
            return planner.spans().stream().anyMatch(span -> span.untilMicros() > timeMicros)
                    ? Optional.of(planner.describe())
                    : Optional.empty();
        } catch (IOException e) {
            return Optional.of(place.location() + " cannot be read: " + CommandFailure.describe(e));
        }
    }
}
