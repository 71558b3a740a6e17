package org.payledger.tools.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.payledger.net.Address;
import org.payledger.server.cluster.NodeReport;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.process.Server;
import org.payledger.server.process.WarmUp;
import org.payledger.storage.files.Disk;

/**
 * Three nodes in this process, and their load in another, which exist only so that the JVM sees their code run. They have their
 * own ledger, secrets, files, metrics and ports on loopback.
 */
final class ThrowawayCluster {
    private static final int NODES = 3;
    private static final int MOST_FOUNDINGS = 5;

    private final ClusterDirectory directory;
    private final Callable<List<Site>> sites;
    private final ExecutorService threads;
    private final List<Server> servers = new CopyOnWriteArrayList<>();

    /** @param threads start the nodes, whose own threads take after them */
    ThrowawayCluster(Path root, Callable<List<Site>> sites, ExecutorService threads) {
        directory = new ClusterDirectory(root);
        this.sites = sites;
        this.threads = threads;
    }

    /** How many log entries its shards have applied. */
    long entries() {
        return servers.getFirst().report().replicas().stream().mapToLong(NodeReport.Replica::appliedIndex).sum();
    }

    /** Stops the nodes and deletes their files. */
    void clear() throws IOException, InterruptedException {
        threads.invokeAll(servers.stream().map(server -> Executors.callable(server::close)).toList());
        servers.clear();
        Disk.deleteTree(directory.root());
    }

    /** Starts the nodes, and returns their load. Another process may take a free port before its node has listened. */
    Process open(boolean tls, int loops) throws Exception {
        for (int foundings = 1;; foundings++) {
            try {
                found(tls, loops);
                return startLoad(directory.root());
            } catch (ExecutionException e) {
                if (foundings == MOST_FOUNDINGS) throw e;
                clear();
            }
        }
    }

    private void found(boolean tls, int loops) throws Exception {
        directory.found(new LedgerOptions().newMap(NODES, NODES), sites.call(),
                new ClusterDirectory.Security(tls, null), "", null);
        List<Callable<Boolean>> starts = new ArrayList<>();
        for (int id : directory.nodes()) {
            NodeDirectory node = directory.node(id);
            // Small buffers and logs bring on the flushes and checkpoints that a real node meets only later.
            node.editConfig(json -> json.putObject("tuning").put("store_memory_mb", 16).put("checkpoint_log_mb", 2)
                    .put("loops", Math.min(2, loops)).put("stop_delay_seconds", 0)
                    .put("packet_micros", 100).put("election_timeout_ms", 1000).put("witness_directory", "witness"));
            starts.add(() -> servers.add(Server.start(node, WarmUp.NONE)));
        }
        for (Future<Boolean> start : threads.invokeAll(starts))
            start.get();
    }

    private static Process startLoad(Path cluster) throws IOException {
        var builder = new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow", "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1", "-Xmx96m", "-Xmn32m", "-XX:-UsePerfData",
                "org.payledger.tools.bench.RehearsalLoad",
                cluster.toString());
        // The environment may name a real cluster, which must never get this load.
        builder.environment().keySet().removeIf(name -> name.startsWith("PAYLEDGER_") || name.endsWith("_OPTIONS"));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.redirectErrorStream(true).redirectOutput(cluster.resolve("load.log").toFile()).start();
    }

    static List<Site> freeSites() throws IOException {
        List<ServerSocket> held = new ArrayList<>();
        try {
            List<Site> sites = new ArrayList<>();
            while (sites.size() < NODES)
                sites.add(new Site(hold(held), hold(held), ""));
            return sites;
        } finally {
            for (ServerSocket socket : held)
                socket.close();
        }
    }

    private static Address hold(List<ServerSocket> held) throws IOException {
        held.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        return new Address(held.getLast().getInetAddress().getHostAddress(), held.getLast().getLocalPort());
    }
}
