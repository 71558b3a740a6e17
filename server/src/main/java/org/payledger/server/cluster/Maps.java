package org.payledger.server.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.payledger.ledger.shard.RuleVersion;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.UnknownFormat;
import org.payledger.storage.files.SealedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest cluster map that this node has seen. Thread-safe. */
public final class Maps {
    private static final Logger LOG = LoggerFactory.getLogger(Maps.class);
    private static final int MAGIC = 0x504c_4d50;
    private static final SealedFile FILE = new SealedFile(MAGIC, ClusterMap.FIRST_FORMAT, ClusterMap.FORMAT);

    private final AtomicReference<ClusterMap> current;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final CompletableFuture<String> unsupported = new CompletableFuture<>();
    private volatile RuleVersion ruleVersion = RuleVersion.OLDEST_SERVED;

    public Maps(ClusterMap first) {
        current = new AtomicReference<>(first);
        raiseRules(first);
    }

    /** Starts from the map that the node last saved, or else from the one in its configuration. It changes no file. */
    public static Maps load(NodeDirectory directory) throws IOException {
        var maps = new Maps(
                ConfigFiles.read(directory.firstMap(), ClusterMap.FIRST_FORMAT, ClusterMap.FORMAT, ClusterMap.class));
        if (Files.exists(directory.latestMap())) {
            try {
                ClusterMap saved = ClusterMap.CODEC.decode(FILE.read(directory.latestMap()));
                if (!saved.cluster().equals(maps.current().cluster())) {
                    throw new IOException(directory.data() + " belongs to another cluster");
                }
                if (!ClusterVersions.THIS_RELEASE.includes(saved.clusterVersion()))
                    throw new IOException(ClusterVersions.THIS_RELEASE.refusalOf(saved.clusterVersion()));
                maps.offer(saved);
            } catch (UnknownFormat later) {
                throw new IOException("the cluster was finalized at a later version, and this release supports "
                        + ClusterVersions.THIS_RELEASE + ": run a later release on this node", later);
            } catch (DamagedStore e) {
                LOG.warn("The saved cluster map is damaged, and will be fetched from a peer: {}", e.getMessage());
            }
        }
        return maps;
    }

    /** Keeps a map for the next start. */
    public static void save(NodeDirectory directory, ClusterMap map) throws IOException {
        new SealedFile(MAGIC, map.format()).write(directory.latestMap(), ClusterMap.CODEC.encode(map));
    }

    public ClusterMap current() {
        return current.get();
    }

    /** The rules of the highest cluster version that this node has seen. */
    public RuleVersion ruleVersion() {
        return ruleVersion;
    }

    /** Completes, with a sentence for the operator, if this release turns out to be unable to serve the cluster. */
    public CompletableFuture<String> unsupported() {
        return unsupported;
    }

    /** Notes the version in a peer's map, which this release may be too old to read. */
    void heardOf(int clusterVersion) {
        if (clusterVersion > ClusterVersions.THIS_RELEASE.newest())
            unsupported.complete(ClusterVersions.THIS_RELEASE.refusalOf(clusterVersion));
    }

    /** The listener runs on any thread after each change, and must not block. */
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /** Adopts a map if it is later than the current one. */
    void offer(ClusterMap map) {
        for (var old = current(); map.cluster().equals(old.cluster())
                && map.version() > old.version(); old = current()) {
            raiseRules(map);
            if (current.compareAndSet(old, map)) listeners.forEach(Runnable::run);
        }
    }

    /** A forced quorum can bring back a map from before an upgrade was finalized, but never its rules. */
    private synchronized void raiseRules(ClusterMap map) {
        if (map.clusterVersion() > ruleVersion.number())
            ruleVersion = RuleVersion.numbered(map.clusterVersion(), "a cluster map");
    }
}
