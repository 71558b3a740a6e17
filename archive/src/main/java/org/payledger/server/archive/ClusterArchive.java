package org.payledger.server.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Fixed;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.objects.BadObject;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;

/** One cluster's part of an archive. */
public record ClusterArchive(ObjectStore store, String cluster) {
    /**
     * @param identity random, so that nodes can tell whether they see the same archive
     * @param begunMicros the date when it was written. The store's own would not survive a copy
     */
    public record Origin(@Fixed long identity, long begunMicros, LedgerRules rules, SlotMap genesis) {}

    /**
     * A note that the cluster has given an archive up.
     *
     * @param mapVersion of a cluster map that names the successor
     * @param successor null if the cluster went on with no archive
     */
    public record Move(long mapVersion, @Nullable ArchiveSettings successor) {}

    /** A note of an archive that the cluster had just before this one. */
    private record Former(String location) {}

    private static final String PREFIX = "cluster-";
    private static final String ORIGIN = "origin";
    private static final String STAMP = "identity-";
    private static final String REVOKED = "revoked/";
    private static final String MOVES = "moves/";
    private static final String FORMERS = "formers/";
    private static final Sealed<Former> FORMER = new Sealed<>(0x504c4150, Former.class);
    private static final Sealed<Origin> FORMAT = new Sealed<>(0x504c414f, Origin.class);
    private static final Sealed<Move> MOVE = new Sealed<>(0x504c414d, Move.class);

    /** Every cluster that has anything in a store. */
    public static List<ClusterArchive> in(ObjectStore store) throws IOException {
        List<ClusterArchive> all = new ArrayList<>();
        for (ObjectStore.Listed each : store.list("")) {
            if (each.isFolder() && each.name().startsWith(PREFIX) && isOwn(store, each.name()))
                all.add(new ClusterArchive(store, each.name().substring(PREFIX.length(), each.name().length() - 1)));
        }
        return all;
    }

    /** The cluster's id, if a store is that of one cluster's folder, which has this name. */
    public static @Nullable String clusterOf(String name, ObjectStore folder) throws IOException {
        return name.startsWith(PREFIX) && isOwn(folder, "") ? name.substring(PREFIX.length()) : null;
    }

    /** One that has lost its origin must not be passed over for an older cluster. */
    private static boolean isOwn(ObjectStore store, String folder) throws IOException {
        List<String> names = store.list(folder).stream().map(ObjectStore.Listed::name).toList();
        return names.contains(ORIGIN) || (names.contains("shard-0/") && hasObject(store, folder + "shard-0/"));
    }

    /** A versioned bucket may go on listing folders whose objects have all been deleted. */
    private static boolean hasObject(ObjectStore store, String folder) throws IOException {
        for (ObjectStore.Listed each : store.list(folder)) {
            if (!each.isFolder() || hasObject(store, folder + each.name())) return true;
        }
        return false;
    }

    /**
     * A bare mount point would look silent, and would take a fence or its withdrawal, which no node could then read. It may hold
     * fences and notes that were being written as it was unmounted.
     */
    public void requireMounted() throws IOException {
        if (store.list(folder()).stream().map(ObjectStore.Listed::name)
                .allMatch(List.of(ArchiveFences.FOLDER, ElectionNotes.FOLDER)::contains))
            throw new IOException(store.describe(folder()) + " is missing");
    }

    /** See {@link ObjectStore#requireFit}. */
    public void requireFitStore() throws IOException {
        store.requireFit(folder() + "trial/");
    }

    public ShardArchive shard(int number) {
        return new ShardArchive(this, number);
    }

    public Origin origin() throws IOException {
        return FORMAT.read(store, folder() + ORIGIN);
    }

    /** The origin that is there. One that is missing or damaged is first replaced by this one. */
    public Origin begin(Origin fresh) throws IOException {
        try {
            return origin();
        } catch (BadObject e) {
            if (!e.isMissing()) store.delete(folder() + ORIGIN);
            return store.create(folder() + ORIGIN, FORMAT.seal(fresh)) ? fresh : origin();
        }
    }

    /** Writes the identity a second time, as an object's name. That tells a lost origin from a bare directory. */
    public void stamp(long identity) throws IOException {
        store.create(folder() + stampOf(identity), new byte[]{'\n'});
    }

    /** Takes back the beginning of an archive whose cluster was never written. */
    public void abandon(long identity) throws IOException {
        store.delete(folder() + stampOf(identity));
        store.delete(folder() + ORIGIN);
    }

    public boolean hasStamp(long identity) throws IOException {
        return stamps().contains(identity);
    }

    /** The identities that it has had. There are several if its origin was lost before a map had recorded one. */
    public List<Long> stamps() throws IOException {
        return store.list(folder()).stream().map(ObjectStore.Listed::name)
                .filter(name -> name.matches(STAMP + "[0-9a-f]{16}"))
                .map(name -> HexFormat.fromHexDigitsToLong(name.substring(STAMP.length()))).toList();
    }

    private static String stampOf(long identity) {
        return STAMP + HexFormat.of().toHexDigits(identity);
    }

    public void note(Move move) throws IOException {
        store.create(folder() + MOVES + HexFormat.of().toHexDigits(move.mapVersion), MOVE.seal(move));
    }

    /** The latest note, if a cluster map of this version does not know of it. */
    public Optional<Move> moveAfter(long mapVersion) throws IOException {
        List<String> later = notesAfter(mapVersion);
        return later.isEmpty() ? Optional.empty() : Optional.of(MOVE.read(store, later.getLast()));
    }

    /** Every note, the latest last. */
    public List<Move> moves() throws IOException {
        List<Move> all = new ArrayList<>();
        for (String name : notesAfter(0))
            all.add(MOVE.read(store, name));
        return all;
    }

    /** The locations that the notes name, if this archive is at {@code own}. */
    public List<Location> movedTo(Location own) throws IOException {
        return moves().stream().map(Move::successor).filter(Objects::nonNull).map(next -> next.from(baseOf(own)))
                .distinct().toList();
    }

    /** @param sinceMicros when the cluster came here from there */
    public void noteFormer(String location, long sinceMicros) throws IOException {
        store.create(folder() + FORMERS + HexFormat.of().toHexDigits(sinceMicros), FORMER.seal(new Former(location)));
    }

    /**
     * The locations from which the cluster came to this archive, as its map had them.
     *
     * @param bad hears of each note that cannot be read, which hides no other
     */
    public List<String> formers(Consumer<IOException> bad) throws IOException {
        List<String> all = new ArrayList<>();
        for (ObjectStore.Listed note : store.list(folder() + FORMERS)) {
            try {
                if (note.name().matches("[0-9a-f]{16}"))
                    all.add(FORMER.read(store, folder() + FORMERS + note.name()).location);
            } catch (IOException e) {
                bad.accept(e);
            }
        }
        return all;
    }

    /** The same, if this archive is at {@code own}. */
    List<Location> movedFrom(Location own, Consumer<IOException> bad) throws IOException {
        return formers(bad).stream().map(former -> new Location(former).from(baseOf(own))).toList();
    }

    /** A relative location starts at a node's directory, which lies beside the archive of `up`. */
    private static Path baseOf(Location own) {
        return Objects.requireNonNullElse(own.directory(), Path.of(""));
    }

    private List<String> notesAfter(long mapVersion) throws IOException {
        return store.list(folder() + MOVES, HexFormat.of().toHexDigits(mapVersion)).stream()
                .map(ObjectStore.Listed::name).filter(name -> name.matches("[0-9a-f]{16}"))
                .map(name -> folder() + MOVES + name).toList();
    }

    /** The highest number of a shard that has anything here, or -1. */
    public int lastShard() throws IOException {
        return store.list(folder()).stream().map(ObjectStore.Listed::name)
                .filter(name -> name.matches("shard-[0-9]{1,9}/"))
                .mapToInt(name -> Integer.parseInt(name.replaceAll("[^0-9]", ""))).max().orElse(-1);
    }

    /** The hashes of the API keys that were ever revoked. */
    public List<String> revoked() throws IOException {
        return store.list(folder() + REVOKED).stream().map(ObjectStore.Listed::name)
                .filter(name -> name.matches("[0-9a-f]+")).toList();
    }

    public void revoke(String hash) throws IOException {
        store.create(folder() + REVOKED + hash, new byte[]{'\n'});
    }

    public String folder() {
        return PREFIX + cluster + "/";
    }
}
