package org.payledger.tools.cluster;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.tools.cli.CommandFailure;

/**
 * The cluster map that is kept beside {@code cluster.json}. A node that was down while the cluster grew looks, to itself, just
 * like one of a cluster that never did. So each command that changes the cluster records the map, and a request to force a quorum
 * hands it to the survivor.
 */
record OperatorsMap(ClusterDirectory directory) {
    static final String FILE_NAME = "cluster-map.json";

    /** The map in a file, or else the latest in the cluster's directory, if the node's own lies in that. */
    static Optional<ClusterMap> find(NodeDirectory node, ClusterMap own, @Nullable Path file) throws IOException {
        if (file != null) {
            ClusterMap map = Maps.read(file);
            if (!map.cluster().equals(own.cluster())) throw new CommandFailure(file + " belongs to another cluster");
            return Optional.of(map);
        }
        return new OperatorsMap(new ClusterDirectory(node.root().resolveSibling(""))).latestOf(own.cluster());
    }

    /**
     * Keeps a map, unless the one that is kept is as late. Returns false if this is not its cluster's directory.
     *
     * @param urls where the map came from
     */
    boolean record(ClusterMap map, List<URI> urls) throws IOException {
        Optional<ClusterMap> kept = kept().filter(old -> old.cluster().equals(map.cluster()));
        if (kept.isEmpty() && latestOf(map.cluster()).isEmpty() && !lists(urls)) return false;
        if (kept.isEmpty() || kept.get().version() < map.version()) ConfigFiles.write(file(), map);
        return true;
    }

    private boolean lists(List<URI> urls) throws IOException {
        return directory.holdsCluster()
                && directory.access().urls().containsAll(urls.stream().map(URI::toString).toList());
    }

    /** The nodes' directories count too, since earlier releases kept no other record. */
    private Optional<ClusterMap> latestOf(String cluster) throws IOException {
        if (!directory.holdsCluster()) return Optional.empty();
        List<ClusterMap> maps = new ArrayList<>(kept().stream().toList());
        for (int node : directory.nodes()) {
            readable(() -> Maps.read(directory.node(node).firstMap())).ifPresent(maps::add);
            readable(() -> Maps.load(directory.node(node)).current()).ifPresent(maps::add);
        }
        return maps.stream().filter(map -> map.cluster().equals(cluster))
                .max(Comparator.comparingLong(ClusterMap::version));
    }

    private Optional<ClusterMap> kept() throws IOException {
        return Files.exists(file()) ? Optional.of(Maps.read(file())) : Optional.empty();
    }

    private Path file() {
        return directory.root().resolve(FILE_NAME);
    }

    /** The directory of a node that is lost may be in any state. */
    private static Optional<ClusterMap> readable(Source source) {
        try {
            return Optional.of(source.read());
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    @FunctionalInterface
    private interface Source {
        ClusterMap read() throws IOException;
    }
}
