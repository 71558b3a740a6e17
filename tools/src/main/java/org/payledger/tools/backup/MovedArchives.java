package org.payledger.tools.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.RestorePlanner;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.tools.cli.CommandFailure;

/**
 * The other archives that a cluster has used. Its notes say only where to look: one may have been written late, and an archive
 * that the cluster has just moved to may not have caught up.
 */
final class MovedArchives {
    private MovedArchives() {}

    /** A relative location starts at a node's directory, which lies beside the archive of {@code up}. */
    static List<Location> notedIn(ClusterArchive archive, Location place) throws IOException {
        Path base = Objects.requireNonNullElse(place.directory(), Path.of(""));
        return archive.moves().stream().map(ClusterArchive.Move::successor).filter(Objects::nonNull)
                .map(successor -> successor.from(base)).distinct().toList();
    }

    /** Describes each other archive that the notes lead to, if it reaches beyond a time or cannot be read. */
    static List<String> beyond(long timeMicros, ClusterArchive first, Location place, Executor threads)
            throws IOException {
        List<Location> places = new ArrayList<>(List.of(place));
        addNew(notedIn(first, place), places);
        List<String> found = new ArrayList<>();
        for (int next = 1; next < places.size(); next++) {
            Location other = places.get(next);
            try (ObjectStore store = other.open()) {
                var archive = new ClusterArchive(store, first.cluster());
                addNew(notedIn(archive, other), places);
                var planner = new RestorePlanner(archive, threads, _ -> {});
                if (planner.spans().stream().anyMatch(span -> span.untilMicros() > timeMicros))
                    found.add(planner.describe());
            } catch (IOException e) {
                found.add(other + " cannot be read: " + CommandFailure.describe(e));
            }
        }
        return found;
    }

    private static void addNew(List<Location> more, List<Location> places) {
        more.stream().filter(each -> !places.contains(each)).forEach(places::add);
    }
}
