package org.payledger.tools.backup;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.archive.RestorePoint;
import org.payledger.server.archive.TakeOver;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.tools.cli.CommandFailure;

/** Gathers the hashes of the revoked API keys from every archive that a restore knows of, whichever cluster revoked them. */
final class Revocations {
    private final Set<String> hashes = new TreeSet<>();

    private final Consumer<String> warn;
    private final Set<Lead> known = new HashSet<>();
    private final Queue<Lead> leads = new ArrayDeque<>();

    /** An archive that a cluster is said to have used. */
    private record Lead(Location archive, String cluster) {}

    private Revocations(Consumer<String> warn) {
        this.warn = warn;
    }

    /**
     * The places that the operator has named must answer. An archive that only a backup or a former archive names may have been lost with its cluster.
     *
     * @param next the new cluster's archive
     */
    static List<String> inReachOf(RestoreSource.Found source, @Nullable ArchiveSettings next, Consumer<String> warn)
            throws IOException {
        var found = new Revocations(warn);
        for (Location place : source.places()) {
            found.read(place);
            try (Vault vault = Vault.at(place)) {
                for (Vault.Listed backup : vault.listed()) {
                    RestorePoint other = backup.point();
                    if (other != null && other.rules().ledgerId() == source.point().rules().ledgerId())
                        found.noteArchiveOf(other);
                }
            }
        }
        found.noteArchiveOf(source.point());
        if (next != null) {
            try {
                found.read(new Location(next.location()));
            } catch (IOException e) {
                throw new CommandFailure("cannot read which API keys were revoked: " + CommandFailure.describe(e)
                        + ". Let this machine read that archive, or give another to --archive");
            }
        }
        for (Lead lead; (lead = found.leads.poll()) != null;)
            found.tryToRead(lead.archive, lead.cluster);
        return List.copyOf(found.hashes);
    }

    private void noteArchiveOf(RestorePoint backup) {
        RestorePoint.Source source = backup.source();
        if (source != null && source.archive() != null)
            note(new Lead(new Location(source.archive()), source.cluster()));
    }

    private void note(Lead lead) {
        if (known.add(lead)) leads.add(lead);
    }

    private void noteSuccessorsOf(ClusterArchive archive, Location place) throws IOException {
        try {
            archive.movedTo(place).forEach(next -> note(new Lead(next, archive.cluster())));
            TakeOver.successorsOf(archive).forEach(next -> note(new Lead(next.location(), next.cluster())));
        } catch (BadObject e) {
            warnOf(CommandFailure.describe(e));
        }
    }

    private void tryToRead(Location archive, String cluster) {
        try {
            if (!read(archive).contains(cluster)) warnOf(archive + " holds nothing of cluster " + cluster);
        } catch (IOException e) {
            warnOf(CommandFailure.describe(e));
        }
    }

    private void warnOf(String problem) {
        warn.accept("API keys that were revoked later may be merely off, since an archive cannot be read: " + problem);
    }

    /** Returns the ids of the clusters there. */
    private List<String> read(Location place) throws IOException {
        try (ObjectStore store = place.open()) {
            List<ClusterArchive> archives = ClusterArchive.in(store);
            for (ClusterArchive archive : archives) {
                hashes.addAll(archive.revoked());
                noteSuccessorsOf(archive, place);
            }
            return archives.stream().map(ClusterArchive::cluster).toList();
        }
    }
}
