package org.payledger.server.archive;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.payledger.consensus.Arbiter.History;
import org.payledger.server.objects.ObjectStore;

/**
 * What an archive says of which history is the ledger. A forced quorum fences its shard for a lineage whose id is greater than
 * every earlier one, and a restore that takes over fences the whole cluster. A fence is all in its object's name, so one listing
 * reads them, and those of two archives can simply be joined.
 *
 * @param names of the objects, with those that withdraw or dispute others
 */
public record ArchiveFences(Set<String> names) {
    public static final ArchiveFences NONE = new ArchiveFences(Set.of());

    static final String FOLDER = "claims/";

    private static final String TAKEOVER = "taken-over-by-";
    private static final String WITHDRAWN = ".withdrawn";
    private static final String DISPUTED = ".disputed";
    private static final byte[] NOTHING = {'\n'};

    public static ArchiveFences in(ClusterArchive archive) throws IOException {
        return new ArchiveFences(archive.store().list(archive.folder() + FOLDER).stream().map(ObjectStore.Listed::name)
                .filter(name -> name
                        .matches("(shard-[0-9]+-[0-9a-f]{16}-[0-9]{1,9}|" + TAKEOVER
                                + "[^.]+)(\\.withdrawn|\\.disputed)?"))
                .collect(Collectors.toUnmodifiableSet()));
    }

    public static String nameOf(int shard, History history) {
        return prefixOf(shard) + HexFormat.of().toHexDigits(history.id()) + "-" + history.forcedQuorums();
    }

    public static String ofTakeOver(String successor) {
        return TAKEOVER + successor;
    }

    public static void make(ClusterArchive archive, String name) throws IOException {
        archive.store().create(objectOf(archive, name), NOTHING);
    }

    /** Only for a fence that never served. A deletion alone would not do, since a write that failed may yet take effect. */
    public static void withdraw(ClusterArchive archive, String name) throws IOException {
        make(archive, withdrawalOf(name));
        archive.store().delete(objectOf(archive, name));
    }

    public static String withdrawalOf(String name) {
        return name + WITHDRAWN;
    }

    /**
     * Tells the makers of the fences against a lineage that this was serving when it read them. It writes nothing to an archive
     * that lacks such fences.
     */
    public static void dispute(ClusterArchive archive, int shard, History history) throws IOException {
        ArchiveFences fences = in(archive);
        for (String cluster : fences.successors())
            make(archive, ofTakeOver(cluster) + DISPUTED);
        if (fences.successors().isEmpty() && !fences.admit(shard, history))
            make(archive, nameOf(shard, fences.of(shard).getLast()) + DISPUTED);
    }

    boolean isDisputed(String name) {
        return names.contains(name + DISPUTED);
    }

    public static String objectOf(ClusterArchive archive, String name) {
        return archive.folder() + FOLDER + name;
    }

    public ArchiveFences and(ArchiveFences others) {
        return new ArchiveFences(
                Stream.concat(names.stream(), others.names.stream()).collect(Collectors.toUnmodifiableSet()));
    }

    /** The lineages that have fenced a shard, the latest last. */
    public List<History> of(int shard) {
        return standing(prefixOf(shard)).map(name -> new History(Integer.parseInt(name.substring(17)),
                HexFormat.fromHexDigitsToLong(name, 0, 16))).toList();
    }

    /**
     * Whether a lineage may serve. One that has yet to fence, as after a force request that could not reach the archive, may only if it
     * can descend from the latest that has. No date decides between rivals.
     */
    public boolean admit(int shard, History history) {
        List<History> all = of(shard);
        History latest = all.isEmpty() ? history : all.getLast();
        return successor().isEmpty() && (latest.equals(history)
                || (history.id() > latest.id() && history.forcedQuorums() > latest.forcedQuorums()));
    }

    /** Whether a later force request has gone to a copy that cannot descend from a lineage. */
    public boolean haveGivenUp(int shard, History history) {
        return of(shard).stream()
                .anyMatch(later -> later.id() > history.id() && later.forcedQuorums() <= history.forcedQuorums());
    }

    /** The cluster that a restore has put in this one's place. */
    public Optional<String> successor() {
        return successors().stream().findFirst();
    }

    public List<String> successors() {
        return standing(TAKEOVER).toList();
    }

    private Stream<String> standing(String prefix) {
        return names.stream()
                .filter(name -> name.startsWith(prefix) && !name.endsWith(WITHDRAWN) && !name.endsWith(DISPUTED)
                        && !names.contains(name + WITHDRAWN))
                .map(name -> name.substring(prefix.length())).sorted();
    }

    private static String prefixOf(int shard) {
        return "shard-" + shard + "-";
    }
}
