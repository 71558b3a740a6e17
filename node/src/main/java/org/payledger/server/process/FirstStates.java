package org.payledger.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.payledger.consensus.Consensus;
import org.payledger.server.api.Times;
import org.payledger.server.archive.AllAtOnce;
import org.payledger.server.archive.Restoration;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.objects.Location;
import org.payledger.server.objects.ObjectStore;
import org.payledger.storage.RemoteFiles;
import org.payledger.storage.files.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the shards that a restore or an import has left to this node, and founds its replicas of them. A restart goes on where it stopped. */
final class FirstStates {
    private static final Logger LOG = LoggerFactory.getLogger(FirstStates.class);
    private static final int FILES_AT_ONCE = 8;

    private FirstStates() {}

    /** @param map the cluster's first, since a node with anything left to fetch has never run */
    static void fetch(NodeDirectory directory, int node, ClusterMap map) throws IOException {
        AwaitedImport.take(directory, node, map);
        if (Files.notExists(directory.restoration())) return;
        Restoration restoration = Restoration.read(directory.restoration());
        LOG.info("Fetching the shards {} as of {} from {}", map.shardsOn(node),
                Times.format(restoration.point().timeMicros()), restoration.location());
        try (ObjectStore store = new Location(restoration.location()).open();
                ExecutorService threads = Executors.newFixedThreadPool(Restoration.AT_ONCE);
                ExecutorService fileThreads = Executors.newFixedThreadPool(FILES_AT_ONCE)) {

            AllAtOnce.run(map.shardsOn(node), threads, shard -> {
                if (Consensus.hasLog(directory.consensus(), shard)) return false;
                Path work = directory.archiveCopy(shard);
                Disk.deleteTree(work);
                Path state = Files.createDirectories(work.resolve("state"));
                restoration.fetch(store, shard, map.clusterVersion(), state,
                        new SplittableRandom(new SecureRandom().nextLong()),
                        new Restoration.Listener(_ -> {}, LOG::warn), fileThreads);
                Consensus.found(directory.consensus(), shard, node, map.holdersOf(shard), state);
                Disk.deleteTree(work);
                LOG.info("Shard {} can start", shard);
                return true;
            });
        }
        Disk.syncTree(directory.consensus());
        Files.delete(directory.restoration());
        Disk.sync(directory.data());
    }

    /** See {@link RemoteFiles}. */
    static void download(String location, String object, Path file) throws IOException {
        try (ObjectStore store = new Location(location).open()) {
            store.download(object, file);
        }
    }
}
