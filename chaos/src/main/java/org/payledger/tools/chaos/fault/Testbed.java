package org.payledger.tools.chaos.fault;

import static org.payledger.tools.chaos.history.Views.JSON;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.server.shipping.Archiving;
import org.payledger.storage.files.Disk;
import org.payledger.tools.cluster.ClusterCommand;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.cluster.StripeStandIn;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/**
 * A local cluster with a proxy on every path and a bendable machine under every node, as far as the chosen faults need
 * them.
 */
public final class Testbed implements AutoCloseable {
    private static final int SPARE_PORTS = 40;
    private static final long CHANGE_SECONDS = 120;
    private static final String SPARES = "copies";

    private record Route(int from, int to) {}

    private final LocalCluster cluster;
    private final Path directory;
    private final Map<Route, Proxy> peers = new HashMap<>();
    private final List<Proxy> fronts = new ArrayList<>();
    private final List<Machine> machines = new ArrayList<>();

    private int shards;
    private int lastNode;
    private int lastPort;

    /** The number of ports that its nodes may use, with those that are added. */
    public static int ports(int nodes) {
        return 2 * nodes + SPARE_PORTS;
    }

    public Testbed(Path directory, int nodes, int shards, int port) throws IOException {
        this.directory = directory;
        this.shards = shards;
        lastNode = nodes - 1;
        lastPort = port + 2 * nodes - 1;
        cluster = LocalCluster.create(directory, nodes, shards, port);
        StripeStandIn.serve(directory);
    }

    /** Makes rare events common: checkpoints, and so catching up by file transfer, and the retiring of sub-accounts. */
    public void hurry() throws IOException {
        for (int node : nodes()) {
            cluster.directory(node).editConfig(json -> json.withObjectProperty("tuning").put("checkpoint_log_mb", 1));
            Path file = cluster.directory(node).firstMap();
            JsonNode map = JSON.readTree(file);
            map.withObjectProperty("rules").put("idle_micros", 1_000_000);
            JSON.writeValue(file, map);
        }
    }

    /** Has history leave the nodes after a second, so that ordinary requests and their retries meet it in the archive. */
    public static void evictAtOnce(LocalCluster cluster) throws IOException {
        for (int node : cluster.nodes()) {
            Files.writeString(cluster.directory(node).jvmOptions(), "-D" + Archiving.EVICT_AFTER_MILLIS + "=1000\n",
                    StandardOpenOption.APPEND);
            Path file = cluster.directory(node).firstMap();
            JsonNode map = JSON.readTree(file);
            // A payment stays until it has been seen not to be overdue.
            map.withObjectProperty("rules").put("pending_micros", LedgerRules.FOR_EVER);
            if (map.path("archive").isObject()) map.withObjectProperty("archive").put("hot_days", 0);
            JSON.writeValue(file, map);
        }
    }

    /** Has the cluster read this list of events, with short delays. */
    public void healFrom(URI list) throws IOException {
        for (int node : nodes()) {
            cluster.directory(node).editConfig(json -> json.putObject("healing").put("url", list.toString())
                    .put("quick_seconds", 1).put("thorough_seconds", 2).put("backfill_seconds", 60));
        }
    }

    /** Prepares for these faults, and starts every node. */
    public void start(Collection<Fault> faults) throws IOException, InterruptedException {
        start(faults.stream().anyMatch(Fault::needsProxies), faults.stream().anyMatch(Fault::needsMachine));
    }

    /** Starts every node, with proxies if links are to be cut, and with machines if clocks or disks are to be bent. */
    public void start(boolean withProxies, boolean withMachines) throws IOException, InterruptedException {
        new ArchiveFaults(this).prepare();
        if (withProxies) interpose();
        if (withMachines) {
            Path library = Machine.compileLibrary(directory);
            for (int node : nodes())
                machines.add(Machine.create(library, directory.resolve("machine-" + node)));
        }

        for (int node : nodes())
            start(node);
    }

    private void interpose() throws IOException {
        for (int from : nodes()) {
            fronts.add(new Proxy(cluster.urls().get(from).getPort()));
            Map<String, String> overrides = new HashMap<>();
            for (int to : others(from)) {
                var proxy = new Proxy(cluster.peerAddress(to).port());
                peers.put(new Route(from, to), proxy);
                overrides.put(Integer.toString(to), "127.0.0.1:" + proxy.port());
            }
            cluster.directory(from).editConfig(json -> json.set("peer_overrides", JSON.valueToTree(overrides)));
        }
    }

    public void stop(int node) {
        cluster.stop(node);
    }

    /** Where clients must call for their requests to be cut. */
    public List<URI> clientUrls() {
        return fronts.isEmpty()
                ? cluster.urls()
                : fronts.stream().map(front -> URI.create("http://127.0.0.1:" + front.port())).toList();
    }

    public List<Integer> nodes() {
        return IntStream.range(0, cluster.urls().size()).boxed().toList();
    }

    public List<Integer> others(int node) {
        return nodes().stream().filter(other -> other != node).toList();
    }

    public void start(int node) throws IOException {
        cluster.start(node, machines.isEmpty() ? Map.of() : machines.get(node).environment());
    }

    /** The new total, as an argument of {@code cluster shards}. */
    String moreShards(int count) {
        shards += count;
        return Integer.toString(shards);
    }

    /** Adds and starts a node that has no proxies and no clients, and returns its number. */
    int addNode() throws IOException, InterruptedException, TimeoutException {
        finish(administer("add", "127.0.0.1:" + (lastPort + 1)));
        lastPort += 2;
        cluster.start(++lastNode);
        return lastNode;
    }

    /** Starts {@code payledger cluster} with these arguments. */
    Future<?> administer(String... arguments) {
        String[] line = Stream.concat(Stream.of(arguments), Stream.of("--dir", directory.toString()))
                .toArray(String[]::new);
        return CompletableFuture.runAsync(() -> {
            int exitCode = new CommandLine(new ClusterCommand()).setOut(new PrintWriter(Writer.nullWriter()))
                    .execute(line);
            if (exitCode != 0) throw new IllegalStateException("cluster " + String.join(" ", arguments) + " failed");
        }, Thread::startVirtualThread);
    }

    static void finish(Future<?> change) throws InterruptedException, TimeoutException {
        try {
            change.get(CHANGE_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw new TimeoutException("a change to the cluster did not finish: " + e);
        }
    }

    public void kill(List<Integer> nodes) throws InterruptedException {
        nodes.forEach(node -> cluster.process(node).destroyForcibly());
        for (int node : nodes)
            cluster.process(node).waitFor();
    }

    /** Drops what a dead node kept in memory outside its process, as a reboot would. */
    public void reboot(int node) throws IOException {
        Disk.deleteTree(cluster.witnessDirectory(node));
    }

    public boolean running(int node) {
        return cluster.process(node).isAlive();
    }

    public void setPaused(int node, boolean paused) throws IOException, InterruptedException {
        // The id of a process that has ended may be another's by now. The trial reports such a node after the fault.
        if (!running(node)) return;
        new ProcessBuilder("sh", "-c", "kill -" + (paused ? "STOP " : "CONT ") + cluster.process(node).pid())
                .inheritIO().start().waitFor();
    }

    /** Pauses a node, and waits until its files stand still. */
    public void freeze(int node) throws IOException, InterruptedException {
        setPaused(node, true);
        Thread.sleep(100); // A signal does not stop a thread that is in a system call.
    }

    /** Blocks all that one node sends to another, whichever of them dialled. */
    public void block(int from, int to) {
        peers.forEach((route, proxy) -> {
            if (route.equals(new Route(from, to))) proxy.toTarget().setBlocked(true);
            if (route.equals(new Route(to, from))) proxy.fromTarget().setBlocked(true);
        });
    }

    /** Ends every block. What was sent meanwhile is lost with its connection, or else arrives late. */
    public void heal(boolean loseBytes) {
        peers.values().forEach(proxy -> proxy.heal(loseBytes));
    }

    void setCutShare(double share) {
        proxies().forEach(proxy -> proxy.setCutShare(share));
    }

    public Machine machine(int node) {
        return machines.get(node);
    }

    public Directory data(int node) {
        return new Directory(directory.resolve("node-" + node).resolve("data"));
    }

    public Directory freshnessMarker(int node) throws IOException {
        return new Directory(cluster.witnessDirectory(node));
    }

    /** A place for a copy, which goes when the nodes' data does. */
    public Path spare(String name) {
        return directory.resolve(SPARES).resolve(name);
    }

    public LocalCluster cluster() {
        return cluster;
    }

    /** Kills the nodes and frees their disks. Their logs stay. */
    public void discardData() throws IOException {
        for (int node : cluster.started())
            cluster.kill(node);
        for (int node = 0; node <= lastNode; node++)
            data(node).empty();
        Disk.deleteTree(directory.resolve(SPARES));
        Disk.deleteTree(new ArchiveFaults(this).objects());
    }

    private List<Proxy> proxies() {
        return Stream.concat(fronts.stream(), peers.values().stream()).toList();
    }

    @Override
    public void close() throws IOException {
        for (int node : cluster.started())
            cluster.kill(node);
        for (int node = 0; node <= lastNode; node++)
            reboot(node);
        cluster.close();
        for (Proxy proxy : proxies())
            proxy.close();
    }
}
