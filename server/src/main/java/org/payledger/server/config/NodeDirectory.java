package org.payledger.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.payledger.server.auth.Secrets;
import org.payledger.storage.files.Disk;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Where each of a node's files lives. All that the node stores is under {@link #data}. */
public record NodeDirectory(Path root) {
    private static final String MAP = "map.json";
    private static final Pattern REPLICA = Pattern.compile("(?:group|shard)-(0|[1-9][0-9]{0,8})");

    public NodeDirectory {
        root = Disk.locate(root);
    }

    /** The directory that {@code init} and {@code up} give a node. */
    public static NodeDirectory of(Path clusterDirectory, int node) {
        return new NodeDirectory(clusterDirectory.resolve("node-" + node));
    }

    public Path config() {
        return root.resolve("node.json");
    }

    /** The cluster map as it was when this directory was written, which is enough to find the current one. */
    public Path firstMap() {
        return root.resolve(MAP);
    }

    public Path jvmOptions() {
        return root.resolve("jvm.options");
    }

    public Path pid() {
        return root.resolve("pid");
    }

    /** The secret by which the cluster knows this node's retries. It exists until the node has joined. */
    public Path joinAttempt() {
        return root.resolve("join-attempt");
    }

    /** When the process started that was last given a request to force a quorum. */
    public Path requestedStart() {
        return root.resolve("ordered-start");
    }

    /** What the last force request to bring shard 0's forced quorums to this count left for the review of the API keys. */
    public Path rescue(int forcedQuorums) {
        return root.resolve("rescue." + forcedQuorums);
    }

    /** The secret of an admin key that this node made, when a forced quorum had left none that worked. */
    public Path rescueKey(String id) {
        return root.resolve("rescue-" + id);
    }

    /** The throwaway cluster on which a starting node warms up. */
    public Path rehearsal() {
        return root.resolve("rehearsal");
    }

    public Path data() {
        return root.resolve("data");
    }

    public Path latestMap() {
        return data().resolve("map");
    }

    /** The cluster version that a request to force a quorum has taken this node to, as one byte. */
    public Path finalized() {
        return data().resolve("finalized");
    }

    /** It exists while the saved map may lack something that this node once knew. */
    public Path mapInDoubt() {
        return data().resolve("map-in-doubt");
    }

    /** The node's {@code peer_overrides} as they were when it last served. */
    public Path lastOverrides() {
        return data().resolve("peer-overrides");
    }

    /** What the shards' stopwatches read, by the monotonic clock of this boot. */
    public Path stopwatches() {
        return data().resolve("stopwatches");
    }

    /** How wrong this node's clock was last known to be. */
    public Path clockError() {
        return data().resolve("clock-error");
    }

    public Path apiKeys() {
        return data().resolve("api-keys");
    }

    /** Links to the files that backups are copying. */
    public Path cuts() {
        return data().resolve("cuts");
    }

    /** What a restore has left for the node to fetch, until it has. */
    public Path restoration() {
        return data().resolve("restoration");
    }

    /** It exists until the node has taken its shards' first states from an import. */
    public Path awaitedImport() {
        return data().resolve("awaited-import");
    }

    /** Where such a node writes its answer to the import, on its way to the archive. */
    public Path importReceipt() {
        return data().resolve("import-receipt");
    }

    /** Links to the files that are being uploaded to the archive. */
    public Path archiveUploads() {
        return data().resolve("archive-uploads");
    }

    /** Where a shard is being rebuilt from the archive. */
    public Path archiveCopy(int shard) {
        return data().resolve("archive-copy-" + shard);
    }

    /** Where damaged replicas' states are being rebuilt from the archive. */
    public Path repairs() {
        return data().resolve("repairs");
    }

    public Path consensus() {
        return data().resolve("consensus");
    }

    /** A replica's working files, which every start rebuilds from its last checkpoint. */
    public Path store(int shard) {
        return stores().resolve("shard-" + shard);
    }

    /** Whether no replica has run from this directory. */
    public boolean isNew() {
        return !Files.exists(stores());
    }

    private Path stores() {
        return data().resolve("stores");
    }

    /** The shards of which the node has a log or a store. It blocks. */
    public List<Integer> shardsHeld() throws IOException {
        return replicaDirectories().stream().map(entry -> REPLICA.matcher(entry.getFileName().toString()))
                .filter(Matcher::matches).map(name -> Integer.valueOf(name.group(1))).distinct().sorted().toList();
    }

    private List<Path> replicaDirectories() throws IOException {
        List<Path> entries = new ArrayList<>();
        for (Path parent : List.of(consensus(), stores())) {
            if (Files.isDirectory(parent)) entries.addAll(Disk.list(parent));
        }
        return entries.stream().filter(entry -> REPLICA.matcher(entry.getFileName().toString()).matches()).toList();
    }

    /**
     * Where the node keeps the copy of its counter that shows when {@link #data} has been put back to an older state.
     * By default that is in memory, where no restore of a disk reaches.
     */
    public Path freshnessMarker(NodeConfig config) throws IOException {
        String chosen = config.tuningOrDefault().witnessDirectory();
        if (chosen != null) return root.resolve(chosen);
        // Containers on one machine may all have the same root.
        return inMemory(clusterOf(firstMap()) + " " + config.node() + " " + root);
    }

    /**
     * Takes over the freshness marker that release 0.7.0 named by the peer secret. If there is one, that release ran here last. The files
     * in it stay as they are, and so still count.
     */
    public void adoptEarlierFreshnessMarker(NodeConfig config) throws IOException {
        Path earlier = inMemory(config.peerSecret() + root);
        if (config.tuningOrDefault().witnessDirectory() != null || !Files.isWritable(earlier)) return;
        Disk.deleteTree(freshnessMarker(config));
        Files.move(earlier, freshnessMarker(config), StandardCopyOption.ATOMIC_MOVE);
    }

    private static Path inMemory(String name) {
        Path memory = Path.of("/dev/shm");
        return (Files.isDirectory(memory) ? memory : Path.of(System.getProperty("java.io.tmpdir")))
                .resolve("payledger-" + Secrets.hash(name).substring(0, 24));
    }

    public NodeConfig readConfig() throws IOException {
        if (!Files.exists(config())) {
            throw new IOException(root + " has no node.json: give a node's directory, as `payledger init` writes them");
        }
        JsonNode own = ConfigFiles.parse(config());
        NodeConfig config = IncludedFiles.resolve(config(), own);
        // This comes last, so that it also notices files that were swapped while they were read.
        for (Path included : IncludedFiles.listedIn(config(), own))
            requireOwnCluster(included.resolveSibling(MAP));
        return config;
    }

    /** A map beside an included file says whose settings and secrets those are. */
    private void requireOwnCluster(Path map) throws IOException {
        if (Files.notExists(map) || clusterOf(map).equals(clusterOf(firstMap()))) return;
        throw new IOException(root + " holds a node of the cluster " + clusterOf(firstMap()) + ", and the files in "
                + map.getParent() + " are those of " + clusterOf(map) + ". Give the node its own cluster's files back."
                + " Or, if that cluster has been replaced, give it an empty volume");
    }

    private static String clusterOf(Path map) throws IOException {
        return ConfigFiles.parse(map).path("cluster").asString();
    }

    /**
     * Makes durable all that the node needs to start again. Whatever copied or edited the directory need not have, and
     * a node that has acknowledged payments must not lose its configuration or its log to a power failure.
     */
    public void sync() throws IOException {
        NodeConfig.TlsFiles tls = readConfig().tls();
        Disk.createDirectories(data());
        // The stores are rebuilt at every start.
        for (Path entry : Disk.list(data())) {
            if (!entry.equals(stores())) Disk.syncTree(entry);
        }
        Disk.sync(data());
        var files = new ArrayList<>(List.of(config(), firstMap(), jvmOptions()));
        if (tls != null)
            Stream.of(tls.authority(), tls.certificate(), tls.key()).map(root::resolve).forEach(files::add);
        files.addAll(IncludedFiles.listedIn(config(), ConfigFiles.parse(config())));
        for (Path file : files) {
            try {
                if (Files.exists(file)) Disk.syncTree(file);
            } catch (IOException e) {
                // A read-only file system has nothing to sync, and may refuse to.
                if (file.startsWith(root) || Files.isWritable(file)) throw e;
            }
        }
        Disk.syncParents(config());
    }

    /** Throws unless the stores' files can be linked into the replicas' checkpoints. It blocks. */
    public void requireOneFileSystem() throws IOException {
        List<Path> linked = new ArrayList<>(List.of(consensus(), stores()));
        for (Path replica : replicaDirectories())
            linked.addAll(List.of(replica, replica.resolve("checkpoints")));
        HardLinks.require(Files.isDirectory(stores()) ? stores() : data(), linked);
    }

    /** Changes {@code node.json} itself, unless the result is invalid. A running node notices only new secrets. */
    public void editConfig(Consumer<ObjectNode> edit) throws IOException {
        ObjectNode own = ConfigFiles.read(config(), ConfigFiles.MAPPER, ObjectNode.class);
        edit.accept(own);
        IncludedFiles.resolve(config(), own);
        ConfigFiles.write(config(), own);
    }
}
