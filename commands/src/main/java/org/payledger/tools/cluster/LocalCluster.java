package org.payledger.tools.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.net.Address;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Maps;
import org.payledger.server.cluster.Member;
import org.payledger.server.config.NodeDirectory;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cli.CommandFailure;
import org.payledger.tools.cli.HttpClients;

/**
 * A cluster on this machine, with one child process for each node. Each writes its output to {@code log} in its
 * directory. Closing it, or the end of this process in any way, stops the children. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
    private static final long STOP_SECONDS = 40;
    private static final int MAX_NODES = 200;
    /** Beside the nodes' directories, wherever they are moved to together. */
    private static final String ARCHIVE = "../archive";
    /** Kept only because a socket that is collected is closed. */
    private static final Set<DatagramSocket> RESERVED = ConcurrentHashMap.newKeySet();

    private final ClusterDirectory directory;
    private final ClusterDirectory.Access access;
    private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
    private final Map<Integer, Long> logBytesAtStart = new ConcurrentHashMap<>();
    private final Thread stopAtExit = new Thread(this::stopAll, "stop-nodes");

    /** Takes a directory that holds a cluster, and starts nothing. */
    public LocalCluster(Path dir) throws IOException {
        directory = new ClusterDirectory(dir);
        access = directory.access();
        Runtime.getRuntime().addShutdownHook(stopAtExit);
    }

    /**
     * Writes a new cluster unless the directory holds one, and starts nothing. Node I serves clients on
     * {@code port + I} and its peers on {@code port + nodes + I}.
     *
     * @param shards null to suit the machine
     * @param port 0 for free ones
     */
    public static LocalCluster create(Path dir, int nodes, @Nullable Integer shards, int port) throws IOException {
        if (!new ClusterDirectory(dir).holdsCluster()) found(dir, nodes, LedgerOptions.withShards(shards), port, false);
        return new LocalCluster(dir);
    }

    static void found(Path dir, int nodes, LedgerOptions ledger, int port, boolean tls) throws IOException {
        if (nodes < 1 || nodes > MAX_NODES) throw new CommandFailure("--nodes must be from 1 to " + MAX_NODES);
        if (port < 0 || port > 65_535 - 2 * nodes)
            throw new CommandFailure("--port must be at most " + (65_535 - 2 * nodes) + ", and not negative");
        ClusterMap map = ledger.newMap(nodes, JvmOptions.shardsForSharedMachine(nodes), ARCHIVE);
        int first = port == 0 ? freePorts(2 * nodes) : port;
        if (!areFree(first, 2 * nodes)) {
            throw new CommandFailure("the ports from " + first + " to " + (first + 2 * nodes - 1)
                    + " are not all free: give another --port");
        }
        List<Site> sites = IntStream.range(first, first + nodes)
                .mapToObj(http -> new Site(new Address("127.0.0.1", http), new Address("127.0.0.1", http + nodes), ""))
                .toList();
        new ClusterDirectory(dir).found(map, sites, new ClusterDirectory.Security(tls, null),
                JvmOptions.forSharedMachine(nodes), null);
    }

    /**
     * The first of a run of free ports, below those that the system gives to outgoing connections. Until this process ends,
     * no other call on this machine returns them, even while their nodes are down.
     */
    public static int freePorts(int count) throws IOException {
        while (true) {
            // Linux gives those out from 32,768 by default, but some machines from 16,384.
            int first = ThreadLocalRandom.current().nextInt(10_000, 16_000);
            if (areFree(first, count) && reserve(first, count)) return first;
        }
    }

    /** The URLs that {@code cluster.json} had when this was made. */
    public List<URI> urls() {
        return access.urls().stream().map(URI::create).toList();
    }

    public String apiKey() {
        return access.apiKey();
    }

    public String webhookSecret() {
        return access.webhookSecret();
    }

    /** The authority that signed the nodes' certificates, if they use TLS. */
    public @Nullable Path ca() {
        return access.ca() == null ? null : root().resolve(access.ca());
    }

    /** Every node that has a directory here. */
    public List<Integer> nodes() throws IOException {
        return directory.nodes();
    }

    public Path root() {
        return directory.root();
    }

    public NodeDirectory directory(int node) {
        return directory.node(node);
    }

    public Path log(int node) {
        return directory(node).root().resolve("log");
    }

    public Address peerAddress(int node) throws IOException {
        return member(node).peer();
    }

    public Path witnessDirectory(int node) throws IOException {
        return directory(node).freshnessMarker(directory(node).readConfig());
    }

    /** The command that runs a node with its own JVM options, and this process's JDK and classes. */
    public ProcessBuilder command(int node) {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow",
                        // As in the launcher: no file is written while every thread is stopped.
                        "-Xlog:async", "-XX:+PerfDisableSharedMem", "@" + directory(node).jvmOptions()));
        String extra = Objects.requireNonNullElse(System.getenv("PAYLEDGER_JAVA_OPTS"), "").strip();
        if (!extra.isEmpty()) command.addAll(List.of(extra.split("\\s+")));
        command.addAll(
                List.of("org.payledger.tools.Main", "node", NodeCommand.CHILD, "--dir",
                        directory(node).root().toString()));
        var builder = new ProcessBuilder(command).redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log(node).toFile()));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder;
    }

    public Process start(int node) throws IOException {
        return start(node, Map.of());
    }

    /** Starts a node with additions to its environment, and does not wait for it. */
    public synchronized Process start(int node, Map<String, String> environment) throws IOException {
        if (processes.containsKey(node) && process(node).isAlive())
            throw new IllegalStateException("node " + node + " is running");
        ProcessBuilder command = command(node);
        command.environment().putAll(environment);
        logBytesAtStart.put(node, log(node).toFile().length());
        processes.put(node, command.start());
        return process(node);
    }

    /** Starts every node that has not been removed from the cluster, and waits until all are ready. */
    public LocalCluster startAll() throws IOException, InterruptedException {
        // A node that was dead when it was removed has never heard of that.
        List<ClusterMap> maps = new ArrayList<>();
        for (int node : directory.nodes())
            maps.add(Maps.load(directory(node)).current());
        List<Integer> removed = maps.stream().max(Comparator.comparingLong(ClusterMap::version)).stream()
                .flatMap(latest -> latest.members().stream()).filter(member -> member.state() == Member.State.REMOVED)
                .map(Member::id).toList();
        for (int node : directory.nodes()) {
            if (!removed.contains(node)) start(node);
        }
        awaitReady();
        return this;
    }

    /** The process that was last started for a node. */
    public Process process(int node) {
        return Objects.requireNonNull(processes.get(node), "the node is not started");
    }

    /** The nodes that have been started, and not killed or stopped through this object. */
    public List<Integer> started() {
        return processes.keySet().stream().sorted().toList();
    }

    /** Sends SIGKILL, and waits for the end. */
    public void kill(int node) {
        process(node).destroyForcibly().onExit().join();
        processes.remove(node);
    }

    /** Sends SIGTERM, and waits for the end. */
    public void stop(int node) {
        stop(List.of(process(node).toHandle()));
        process(node).onExit().join();
        processes.remove(node);
    }

    /** Waits until every {@linkplain #started started} node is healthy. It fails if one has ended. */
    public void awaitReady() throws IOException, InterruptedException {
        long deadline = System.nanoTime() + READY_TIMEOUT.toNanos();
        try (HttpClient client = HttpClients.direct(ca())) {
            for (int node : started()) {
                URI health = URI.create(member(node).url() + "/health");
                while (!isHealthy(client, health)) {
                    requireAlive();
                    if (Files.exists(directory(node).awaitedImport()))
                        deadline = System.nanoTime() + READY_TIMEOUT.toNanos();
                    if (System.nanoTime() - deadline > 0)
                        throw new CommandFailure("node " + node + " is not ready: see " + log(node));
                    Thread.sleep(50);
                }
            }
        }
        requireAlive();
    }

    /** Stops the nodes, and keeps their files. */
    @Override
    public void close() {
        stopAll();
        try {
            Runtime.getRuntime().removeShutdownHook(stopAtExit);
        } catch (IllegalStateException _) {
            // The process is ending already.
        }
    }

    /** Kills the nodes, and deletes the cluster with all that it keeps elsewhere. */
    public void destroy() throws IOException {
        started().forEach(this::kill);
        close();
        for (int node : directory.nodes())
            Disk.deleteTree(witnessDirectory(node));
        Disk.deleteTree(root());
    }

    /** Why the process that was last started for a node has ended. */
    String whyEnded(int node) {
        return LastWords.of(process(node).exitValue(), log(node), logBytesAtStart.getOrDefault(node, 0L));
    }

    /** Sends SIGTERM to all, and SIGKILL to those that outstay it. */
    static void stop(List<ProcessHandle> nodes) {
        nodes.forEach(ProcessHandle::destroy);
        CompletableFuture.allOf(nodes.stream().map(ProcessHandle::onExit).toArray(CompletableFuture[]::new))
                .completeOnTimeout(null, STOP_SECONDS, TimeUnit.SECONDS).join();
        nodes.forEach(ProcessHandle::destroyForcibly);
    }

    private void stopAll() {
        stop(processes.values().stream().map(Process::toHandle).toList());
    }

    private Member member(int node) throws IOException {
        return Maps.load(directory(node)).current().member(node);
    }

    private void requireAlive() throws IOException {
        for (int node : started()) {
            if (!process(node).isAlive())
                throw new CommandFailure("node " + node + " has ended (see " + log(node) + "): " + whyEnded(node));
        }
    }

    private static boolean isHealthy(HttpClient client, URI health) throws InterruptedException {
        try {
            return client.send(HttpRequest.newBuilder(health).timeout(Duration.ofSeconds(2)).build(),
                    BodyHandlers.discarding()).statusCode() == 200;
        } catch (IOException _) {
            return false;
        }
    }

    /** Holds the UDP ports of the same numbers, which other processes can see and nodes do not use. */
    private static boolean reserve(int first, int count) throws IOException {
        List<DatagramSocket> held = new ArrayList<>();
        try {
            for (int port = first; port < first + count; port++) {
                held.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            }
        } catch (BindException _) {
            held.forEach(DatagramSocket::close);
            return false;
        }
        RESERVED.addAll(held);
        return true;
    }

    private static boolean areFree(int first, int count) throws IOException {
        for (int port = first; port < first + count; port++) {
            try {
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
            } catch (BindException _) {
                return false;
            }
        }
        return true;
    }
}
