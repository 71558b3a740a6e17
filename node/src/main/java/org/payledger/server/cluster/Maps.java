package org.payledger.server.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.host.log.ClusterVersions;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.UnknownFormat;
import org.payledger.storage.files.Disk;
import org.payledger.storage.files.SealedFile;
import org.payledger.storage.files.UnreadableFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest cluster map that this node has seen. Thread-safe. */
public final class Maps {
    /** What a node tells its peers while it {@linkplain #awaitsVersion awaits} the cluster's version. */
    static final int NO_VERSION = 0;

    private static final Logger LOG = LoggerFactory.getLogger(Maps.class);
    private static final String ADDED_ELSEWHERE = "the cluster at the addresses in its map has never added it. It"
            + " belongs to a copy of that cluster's directories, and such a copy must not run. Make one with"
            + " `payledger restore --copy`";
    private static final String NEVER_CONFIRMED = "Shard 0 has been forced and does not list this node, which therefore"
            + " waits. Its addition was lost, or was made to a copy of the cluster's directories. To add it to this"
            + " cluster, stop it, move its directory aside, and add it again";
    private static final int MAGIC = 0x504c_4d50;
    private static final SealedFile FILE = new SealedFile(MAGIC, ClusterMap.FIRST_FORMAT, ClusterMap.FORMAT);

    private final ClusterMap first;
    private final AtomicReference<ClusterMap> current;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final CompletableFuture<String> unsupported = new CompletableFuture<>();
    private final AtomicInteger clusterVersion;
    private final AtomicLong registeredVersion = new AtomicLong();
    private volatile @Nullable Member self;
    /** That of the map with which this process began, and which lists this node. */
    private volatile long startingVersion;
    private volatile LongSupplier forceRequest = () -> Era.FIRST;
    /** The force requests after which the register was last read, and after which the map was last recovered. */
    private volatile long readAfter;
    private volatile long recoveredAfter;
    private volatile long recoveredVersion;
    private volatile boolean forgotten;
    private volatile boolean whole;
    private volatile boolean rerouted;

    public Maps(ClusterMap first) {
        this.first = first;
        current = new AtomicReference<>(first);
        clusterVersion = new AtomicInteger(first.clusterVersion());
    }

    /** Starts from the map that the node last saved, or else from the one in its configuration. It changes no file. */
    public static Maps load(NodeDirectory directory) throws IOException {
        var maps = new Maps(read(directory.firstMap()));
        if (Files.exists(directory.latestMap())) {
            try {
                ClusterMap saved = ClusterMap.CODEC.decode(FILE.read(directory.latestMap()));
                if (!saved.cluster().equals(maps.current().cluster())) {
                    throw new IOException(directory.data() + " belongs to another cluster");
                }
                maps.offer(saved);
                maps.whole = !Files.exists(directory.mapInDoubt());
            } catch (UnknownFormat later) {
                throw new IOException("the cluster was finalized at a later version, and this release supports "
                        + ClusterVersions.THIS_RELEASE + ": run a later release on this node", later);
            } catch (DamagedStore | UnreadableFile e) {
                LOG.warn("The saved cluster map is damaged, and will be fetched from a peer: {}", e.getMessage());
            }
        }
        if (Files.exists(directory.finalized())) {
            byte[] ahead = Disk.read(directory.finalized());
            // Release 0.5.0 left the file empty.
            int version = ahead.length == 0 ? ClusterVersions.FIRST + 1 : ahead[0];
            if (version > ClusterVersions.THIS_RELEASE.newest())
                throw new IOException(
                        directory.finalized() + " says that " + ClusterVersions.THIS_RELEASE.refusalOf(version));
            maps.raiseTo(version);
        }
        return maps;
    }

    /** Goes by this release's newest version from now on, ahead of the map. It blocks. */
    public synchronized void finalizeAhead(NodeDirectory directory) throws IOException {
        int newest = ClusterVersions.THIS_RELEASE.newest();
        Disk.replace(directory.finalized(), new byte[]{(byte) newest});
        if (!isFinalized()) LOG.warn("A request to force a quorum finalizes the upgrade to cluster version {}", newest);
        raiseTo(newest);
    }

    private void raiseTo(int version) {
        clusterVersion.accumulateAndGet(version, Math::max);
    }

    /** Reads a map from a JSON file. */
    public static ClusterMap read(Path file) throws IOException {
        return ConfigFiles.read(file, ClusterMap.FIRST_FORMAT, ClusterMap.FORMAT, ClusterMap.class);
    }

    /** A map as a request to force a quorum carries it. */
    public static String text(ClusterMap map) {
        return ConfigFiles.MAPPER.writeValueAsString(map);
    }

    /** Takes a map from its {@link #text} as if a peer had brought it, and returns its version. It throws if it cannot. */
    public long learn(String text) {
        ClusterMap map = ConfigFiles.MAPPER.readValue(text, ClusterMap.class);
        offer(map);
        if (!map.cluster().equals(current().cluster()) || map.version() > current().version())
            throw new IllegalArgumentException("the map cannot follow this node's");
        return map.version();
    }

    /** Keeps a map for the next start. */
    public static void save(NodeDirectory directory, ClusterMap map) throws IOException {
        new SealedFile(MAGIC, map.format()).write(directory.latestMap(), ClusterMap.CODEC.encode(map));
    }

    public ClusterMap current() {
        return current.get();
    }

    /**
     * The highest that this node has seen, since a forced quorum can bring back a map from before the last upgrade. It is never
     * below the oldest that is served, so that nothing is logged by earlier rules.
     */
    public int clusterVersion() {
        return Math.max(clusterVersion.get(), ClusterVersions.THIS_RELEASE.oldest());
    }

    /** Whether this node goes by its release's newest version. */
    public boolean isFinalized() {
        return clusterVersion.get() == ClusterVersions.THIS_RELEASE.newest();
    }

    /** Whether a node that lacks so many of this release's cluster versions may take part. */
    public boolean servesBeside(int releasesBehind) {
        return !awaitsVersion() && clusterVersion() <= ClusterVersions.THIS_RELEASE.newest() - releasesBehind;
    }

    /** Whether this node has yet to hear of a version that it serves. See {@link FullStop}. */
    public boolean awaitsVersion() {
        return clusterVersion.get() < ClusterVersions.THIS_RELEASE.oldest();
    }

    /** The version that this node tells its peers of. */
    int statedVersion() {
        return awaitsVersion() ? NO_VERSION : clusterVersion();
    }

    /** Completes, with a sentence for the operator, if this node turns out to be unable to serve the cluster. */
    public CompletableFuture<String> unsupported() {
        return unsupported;
    }

    /** Notes the version that a peer goes by, whose map this release may be too old to read. */
    void heardOf(int node, int version) {
        if (version > ClusterVersions.THIS_RELEASE.newest()) {
            unsupported.complete(ClusterVersions.THIS_RELEASE.refusalOf(version));
        } else if (awaitsVersion() && ClusterVersions.THIS_RELEASE.includes(version)) {
            raiseTo(version);
        } else if (awaitsVersion() && version != NO_VERSION) {
            unsupported.complete("node " + node + " runs an earlier release, below cluster version "
                    + ClusterVersions.THIS_RELEASE.oldest()
                    + ", which this release cannot serve beside. Stop every node before"
                    + " you start this release on any, or first upgrade to 0.7.0 and finalize that");
        }
    }

    /** The listener runs on any thread after each change, and must not block. */
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /** Names the {@link Era} of shard 0's latest force request while this node is its only voter, and otherwise the first. */
    public void overruleAfter(LongSupplier era) {
        forceRequest = era;
    }

    /** Whether the register still holds a map from before this node's forced quorum, by which no other node may act. */
    public boolean isRegisterOverruled() {
        long era = forceRequest.getAsLong();
        long registered = registeredVersion.get();
        return era != Era.FIRST && (recoveredAfter == era ? registered < recoveredVersion : Era.of(registered) != era);
    }

    /** Whether this node's forced quorum still waits for the {@link MapRecovery}, so that the map must not change. */
    public boolean isRecovering() {
        return isRegisterOverruled() && recoveredAfter != forceRequest.getAsLong();
    }

    /** Whether shard 0 may have given up slots that neither its forced replica nor this map remembers. */
    public boolean areSlotsInDoubt() {
        return isRecovering() && (readAfter != forceRequest.getAsLong() || !current().areSlotsEven());
    }

    /**
     * Ends the recovery, unless a later map than this one has come. From then on the map outranks any that the lost nodes may
     * bring back.
     */
    boolean recovered(ClusterMap map) {
        long era = forceRequest.getAsLong();
        if (era == Era.FIRST || current().version() != map.version()) return false;
        ClusterMap first = map.beginning(era);
        offer(first);
        recoveredVersion = first.version();
        recoveredAfter = era;
        return true;
    }

    /** Takes what the register holds, which is null until the first change, and returns the map to go by. */
    ClusterMap registered(@Nullable ClusterMap map) {
        Member own = self;
        if (own != null && !isRegisterOverruled() && isForeign(map, own)) {
            unsupported.complete(ADDED_ELSEWHERE);
            throw new Unavailable(ADDED_ELSEWHERE, false);
        }
        if (map != null) {
            offer(map);
            if (map.version() > current().version())
                throw new Unavailable("a forced quorum has overruled this node's cluster map", false);
            registeredVersion.accumulateAndGet(map.version(), Math::max);
        }
        readAfter = forceRequest.getAsLong();
        if (!isRegisterOverruled()) {
            whole = true;
            rerouted = false;
        }
        return current();
    }

    /**
     * Whether this node knows all that it has ever been told. One that has started without a saved map does so only once it has
     * read the register, since its peers' maps may be old.
     */
    public boolean isWhole() {
        return whole;
    }

    /** Says which node this is. It takes no map in which that node is missing or is another. */
    public void belongTo(int node) {
        startingVersion = current().version();
        self = current().member(node);
    }

    /**
     * Whether this node has been added or {@linkplain #reroute rerouted}, and has yet to find itself in the register. Until then the
     * nodes that it dials may be others than those that wrote its map, so it gives them neither that nor its callers' requests.
     */
    public boolean isNewcomer(int node) {
        return rerouted || (!whole && current().mayNeverHaveStarted(node));
    }

    /** Says that this node no longer dials its peers where it did when it saved its map. */
    public void reroute() {
        rerouted = true;
    }

    /** Whether a register cannot be that of the cluster which gave this node its map. It is null until the first change. */
    private boolean isForeign(@Nullable ClusterMap register, Member own) {
        if (!isNewcomer(own.id())) return register != null && disowns(register, own);
        if (register == null)
            return startingVersion > first.version() || first.member(own.id()).state() == Member.State.JOINING;
        return disowns(register, own)
                || (register.era() == Era.of(startingVersion) && register.version() < startingVersion)
                || (own.id() < register.members().size() && !register.member(own.id()).peer().equals(own.peer())
                        && register.era() <= Era.of(startingVersion));
    }

    /** Whether a map that is no older than this node's addition lacks it, and no forced quorum can have lost that. */
    private boolean disowns(ClusterMap map, Member own) {
        return own.id() >= map.members().size() && map.era() <= Era.of(startingVersion);
    }

    /** Whether a node may bring its map to peers that have not asked for it. A forgotten one is taken back by that map. */
    boolean mayOffer(int node) {
        return !unsupported.isDone() && !isNewcomer(node);
    }

    /** Whether a forced quorum has lost this node's addition, and it has yet to be taken back. */
    public boolean isForgotten() {
        return forgotten;
    }

    /** Adopts a map if it is later than the current one. */
    void offer(ClusterMap map) {
        for (var old = current(); map.cluster().equals(old.cluster()) && map.version() > old.version()
                && mayFollow(old, map); old = current()) {
            raiseTo(map.clusterVersion());
            if (current.compareAndSet(old, map)) listeners.forEach(Runnable::run);
        }
    }

    /** Only a forced quorum of shard 0 can make a later map lack something of an earlier one. */
    private boolean mayFollow(ClusterMap old, ClusterMap next) {
        Member own = self;
        if (own == null) return true;
        int last = old.slots().shards() - 1;
        boolean listed = own.id() < next.members().size();
        if (disowns(next, own)) {
            unsupported.complete(ADDED_ELSEWHERE);
        } else if (!next.isFounded(last)) {
            unsupported.complete("shard 0 was forced on a replica that has never heard of shard " + last
                    + ", and it now answers for that shard's accounts. Stop all nodes, keep their files, and restore a backup");
        } else if (listed ? !next.member(own.id()).peer().equals(own.peer()) : next.hasAddressOf(own)) {
            unsupported
                    .complete("a forced quorum has lost this node's addition, and its number or its address has since"
                            + " been given to another. Move its directory aside, and add it again");
        } else {
            if (!listed && !forgotten && isNewcomer(own.id())) LOG.error(NEVER_CONFIRMED);
            forgotten = !listed;
            return listed;
        }
        return false;
    }
}
