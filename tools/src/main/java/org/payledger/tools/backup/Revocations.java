package org.payledger.tools.backup;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.tools.cli.CommandFailure;

/** Gathers the hashes of the revoked API keys from every archive that a restore knows of, whichever cluster revoked them. */
final class Revocations {
    private final Set<String> hashes = new TreeSet<>();

    private Revocations() {}

    /**
     * The places that the operator has named must answer. An archive that only a backup names may have been lost with its cluster.
     *
     * @param next the new cluster's archive
     */
    static List<String> inReachOf(RestoreSource.Found source, @Nullable ArchiveSettings next, Consumer<String> warn)
            throws IOException {
        var found = new Revocations();
        Map<String, String> clusterByArchive = new LinkedHashMap<>();
        for (Location place : source.places()) {
            found.read(place);
            try (Vault vault = Vault.at(place)) {
                for (Vault.Listed backup : vault.listed()) {
                    RestorePoint other = backup.point();
                    if (other != null && other.rules().ledgerId() == source.point().rules().ledgerId())
                        noteArchive(other, clusterByArchive);
                }
            }
        }
        noteArchive(source.point(), clusterByArchive);
        if (next != null) {
            try {
                found.read(new Location(next.location()));
            } catch (IOException e) {
                throw new CommandFailure("cannot read which API keys were revoked: " + CommandFailure.describe(e)
                        + ". Let this machine read that archive, or give another to --archive");
            }
        }
        clusterByArchive.forEach((archive, cluster) -> found.tryToRead(new Location(archive), cluster, warn));
        return List.copyOf(found.hashes);
    }

    private static void noteArchive(RestorePoint backup, Map<String, String> clusterByArchive) {
        RestorePoint.Source source = backup.source();
        if (source != null && source.archive() != null) clusterByArchive.put(source.archive(), source.cluster());
    }

    private void tryToRead(Location archive, String cluster, Consumer<String> warn) {
        String problem;
        try {
            if (read(archive).contains(cluster)) return;
            problem = archive + " holds nothing of cluster " + cluster;
        } catch (IOException e) {
            problem = CommandFailure.describe(e);
        }
        warn.accept("API keys that were revoked after the backup may be merely off, since an archive cannot be read: "
                + problem);
    }

    /** Returns the ids of the clusters there. */
    private List<String> read(Location place) throws IOException {
        try (ObjectStore store = place.open()) {
            List<ClusterArchive> archives = ClusterArchive.in(store);
            for (ClusterArchive archive : archives)
                hashes.addAll(archive.revoked());
            return archives.stream().map(ClusterArchive::cluster).toList();
        }
    }
}
