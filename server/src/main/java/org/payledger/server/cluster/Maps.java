package org.payledger.server.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.files.SealedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest cluster map that this node has seen. Thread-safe. */
public final class Maps {
    private static final Logger LOG = LoggerFactory.getLogger(Maps.class);
    private static final SealedFile FILE = new SealedFile(0x504c_4d50, ClusterMap.FORMAT);

    private final AtomicReference<ClusterMap> current;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    public Maps(ClusterMap first) {
        current = new AtomicReference<>(first);
    }

    /** Starts from the map that the node last saved, or else from the one in its configuration. */
    public static Maps load(NodeDirectory directory) throws IOException {
        var maps = new Maps(ConfigFiles.read(directory.firstMap(), ClusterMap.FORMAT, ClusterMap.class));
        if (Files.exists(directory.latestMap())) {
            try {
                ClusterMap saved = ClusterMap.CODEC.decode(FILE.read(directory.latestMap()));
                if (!saved.cluster().equals(maps.current().cluster())) {
                    throw new IOException(directory.data() + " belongs to another cluster");
                }
                maps.offer(saved);
            } catch (DamagedStore e) {
                LOG.warn("The saved cluster map is damaged, and will be fetched from a peer: {}", e.getMessage());
            }
        }
        return maps;
    }

    /** Keeps a map for the next start. */
    public static void save(NodeDirectory directory, ClusterMap map) throws IOException {
        FILE.write(directory.latestMap(), ClusterMap.CODEC.encode(map));
    }

    public ClusterMap current() {
        return current.get();
    }

    /** The listener runs on any thread after each change, and must not block. */
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /** Adopts a map if it is later than the current one. */
    void offer(ClusterMap map) {
        for (var old = current(); map.cluster().equals(old.cluster())
                && map.version() > old.version(); old = current()) {
            if (current.compareAndSet(old, map)) listeners.forEach(Runnable::run);
        }
    }
}
