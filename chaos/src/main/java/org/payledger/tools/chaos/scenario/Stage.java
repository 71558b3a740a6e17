package org.payledger.tools.chaos.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.payledger.tools.chaos.check.Promise.ONE_HISTORY;
import static org.payledger.tools.chaos.check.Promise.RECOVERY;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.Secrets;
import org.payledger.tools.chaos.check.Checker;
import org.payledger.tools.chaos.check.Findings;
import org.payledger.tools.chaos.fault.ArchiveFaults;
import org.payledger.tools.chaos.fault.Machine;
import org.payledger.tools.chaos.fault.Testbed;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Views.Transaction;
import org.payledger.tools.chaos.load.Clients;
import org.payledger.tools.chaos.load.Health;
import org.payledger.tools.chaos.load.Population;
import org.payledger.tools.chaos.load.Recorder;
import org.payledger.tools.chaos.load.Teller;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.load.LoadSettings;
import org.payledger.tools.load.Request;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The cluster and the client that a script plays with, and the checks that follow it. */
public final class Stage implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(90);
    /** Long enough for a node to start, for a wrong election, and for some writes after it. */
    static final Duration TEMPTATION = Duration.ofSeconds(20);
    /** A freshness marker of this age is more than a few seconds old. */
    static final Duration AGEING = Duration.ofSeconds(15);
    static final int SHARDS = 2;
    static final String SHOP = "shop";
    /** So many that each shard is almost certainly home to one. */
    private static final int CUSTOMERS = 30;

    private final Path directory;
    private final Testbed bed;
    private final String archiveOption;
    private boolean evicts;
    private int firstShardLosses;
    private final Commands commands;
    private final Recorder recorder = new Recorder();
    private final Findings findings = new Findings();
    private final Teller teller;
    private final Health health;
    private final int shardsPerNode;

    private Stage(Path directory, int nodes, int replicas, boolean hasArchive)
            throws IOException, InterruptedException, TimeoutException {
        shardsPerNode = SHARDS * replicas / nodes;
        this.directory = Files.createDirectories(directory);
        commands = new Commands(directory.resolve("commands.log"));
        Path root = directory.resolve("cluster");
        int port = LocalCluster.freePorts(2 * nodes);
        List<String> init = new ArrayList<>(
                List.of("init", "--dir=" + root, "--shards=" + SHARDS, "--replicas=" + replicas));
        archiveOption = "--archive=" + (hasArchive ? ArchiveFaults.locationIn(root) : "none");
        init.add(archiveOption);
        IntStream.range(0, nodes).forEach(node -> init.add("127.0.0.1:" + (port + 2 * node)));
        commands.run(init);
        bed = new Testbed(root, nodes, SHARDS, port);
        teller = tellerAt(bed.cluster().urls());
        health = new Health(settings(bed.cluster().urls()), root.resolve("cluster.json"));
    }

    /** Plays a scenario in a new directory, where it leaves the nodes' logs, and after a failure all the evidence. */
    public static Findings perform(Scenario scenario, Path directory)
            throws IOException, InterruptedException, TimeoutException {
        try (var stage = new Stage(directory, scenario.nodes(), scenario.replicas(), scenario.hasArchive())) {
            stage.perform(scenario);
            return stage.findings;
        }
    }

    private void perform(Scenario scenario) throws IOException, InterruptedException {
        List<List<Transaction>> feed = List.of();
        try {
            open(scenario);
            scenario.play(this);
            feed = finish();
            // The archive of a destroyed cluster has an heir.
            if (scenario.hasArchive() && scenario != Scenario.DESTROYED_CLUSTER)
                archiveTrial().run(health, feed, findings);
        } catch (TimeoutException e) {
            findings.fail(RECOVERY, "gave up waiting: " + e.getMessage());
        }
        var history = new History(recorder.exchanges(), recorder.listings(), feed);
        Checker.check(history, findings);
        Files.writeString(directory.resolve("report.txt"), findings.toString());
        if (findings.broken().isEmpty()) bed.discardData();
        else
            history.save(directory);
    }

    private void open(Scenario scenario) throws IOException, InterruptedException, TimeoutException {
        bed.hurry();
        evicts = scenario.evicts();
        if (evicts) Testbed.evictAtOnce(bed.cluster());
        bed.start(true, scenario.needsMachines());
        awaitHealth();
        insist(bed.nodes(), new OpenAccount(SHOP, "merchant", "USD", 0, 0));
        for (int i = 0; i < CUSTOMERS; i++)
            insist(bed.nodes(), new OpenAccount("c" + i, "customer", "USD", 1_000_000_000, 0));
        pay(bed.nodes());
    }

    /** Every node must come to serve again. Then each write that is still unknown is settled, and all is read back. */
    private List<List<Transaction>> finish() throws IOException, InterruptedException, TimeoutException {
        awaitHealth();
        for (Operation write : unknownWrites())
            insist(bed.nodes(), write);
        pay(bed.nodes());
        if (firstShardLosses > 0) awaitHealing();
        step("read everything back");
        try (var clients = new Clients(settings(bed.cluster().urls()), bed.cluster().webhookSecret(),
                new Population(0, 0), 1, 0, recorder)) {
            List<List<Transaction>> feed = clients.readBack(PATIENCE);
            if (evicts) health.expectEviction();
            health.audit(findings);
            return feed;
        }
    }

    private Set<Operation> unknownWrites() {
        Set<Operation> unknown = new LinkedHashSet<>();
        for (Exchange exchange : recorder.exchanges()) {
            if (exchange.operation() instanceof Operation.Write && exchange.reply().unknown())
                unknown.add(exchange.operation());
        }
        return unknown;
    }

    /** Notes that these shards had lost their quorums, and have been forced. */
    void noteForced(List<Integer> shards) {
        if (shards.contains(0)) firstShardLosses++;
    }

    /** Healing notices a loss of shard 0 only once the shard has been mended, and lists any gap before it says so. */
    private void awaitHealing() throws InterruptedException, TimeoutException {
        String line = "'stripe-connect' has noticed forced quorum " + firstShardLosses + " of shard 0";
        await("a log to say that " + line, () -> {
            try (Stream<Path> nodes = Files.list(directory.resolve("cluster"))) {
                for (Path log : nodes.map(node -> node.resolve("log")).filter(Files::isRegularFile).toList()) {
                    if (Files.readString(log, StandardCharsets.ISO_8859_1).contains(line)) return true;
                }
                return false;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Sends again each write that had no answer, and then says that none is left, as the manual asks after a forced quorum. */
    void endResending() throws IOException, InterruptedException, TimeoutException {
        awaitHealth();
        step("send again, and end resending");
        for (Operation write : unknownWrites())
            attempt(0, write);
        commands.insist(clusterCommand("end-resending"), Map.of());
    }

    /** Runs {@code advance-time} on a machine whose clock is this far ahead, like the nodes'. */
    void advanceTime(Duration ahead) throws IOException, InterruptedException, TimeoutException {
        awaitHealth();
        step("advance time");
        Machine machine = Machine.create(bed.machine(0).library(), directory.resolve("operator-machine"));
        machine.set(Machine.Setting.CLOCK_OFFSET_SECONDS, ahead.toSeconds());
        commands.insist(clusterCommand("advance-time"), machine.environment());
    }

    private List<String> clusterCommand(String name) {
        return List.of("cluster", name, "--cluster=" + bed.cluster().root().resolve("cluster.json"));
    }

    ArchiveTrial archiveTrial() {
        return new ArchiveTrial(ArchiveFaults.locationIn(bed.cluster().root()), bed.spare("archive-trial"),
                commands.log());
    }

    /** Waits until the archive holds all that has been acknowledged. No clock here is ahead of this machine's. */
    void awaitArchived() throws IOException, InterruptedException, TimeoutException {
        step("wait for the archive");
        health.awaitArchived(Instant.now(), PATIENCE);
    }

    /** Names the cluster's archive to a command, or says that it has none. */
    String archiveOption() {
        return archiveOption;
    }

    Testbed bed() {
        return bed;
    }

    Commands commands() {
        return commands;
    }

    Recorder recorder() {
        return recorder;
    }

    Findings findings() {
        return findings;
    }

    /** A client of other addresses, whose requests are part of the same history. */
    Teller tellerAt(List<URI> urls) {
        return new Teller(settings(urls), bed.cluster().webhookSecret(), recorder);
    }

    /** Notes a step of the script, with the time of the nodes' logs and that of the history. */
    void step(String what) throws IOException {
        Files.writeString(directory.resolve("steps.log"),
                Instant.now() + " " + Duration.ofNanos(recorder.now()).toMillis() + " ms " + what + "\n", UTF_8,
                StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    void start(List<Integer> nodes) throws IOException {
        step("start " + nodes);
        for (int node : nodes) {
            if (!bed.running(node)) bed.start(node);
        }
    }

    void kill(List<Integer> nodes) throws IOException, InterruptedException {
        step("kill " + nodes);
        bed.kill(nodes);
    }

    /** Kills nodes whose disks are gone for good, and gives them new ones. */
    void destroy(List<Integer> nodes) throws IOException, InterruptedException {
        kill(nodes);
        for (int node : nodes) {
            bed.data(node).empty();
            bed.reboot(node);
        }
    }

    void isolate(List<Integer> nodes) throws IOException {
        step("cut off " + nodes);
        for (int node : nodes) {
            for (int other : bed.others(node)) {
                bed.block(node, other);
                bed.block(other, node);
            }
        }
    }

    void heal() throws IOException {
        step("heal");
        bed.heal(true);
    }

    /** Waits until every node is healthy, and has caught up on all its shards. */
    void awaitHealth() throws IOException, InterruptedException, TimeoutException {
        step("wait for every node");
        health.await(PATIENCE);
        await("every replica to catch up", () -> caughtUp(0).containsAll(bed.nodes()));
    }

    void await(String what, BooleanSupplier condition) throws InterruptedException, TimeoutException {
        long deadline = recorder.now() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (recorder.now() > deadline) throw new TimeoutException("for " + what);
            Thread.sleep(100);
        }
    }

    /** What a node says of the cluster, or nothing if it cannot say. An operator who finds the root key off turns it on. */
    JsonNode status(int node) {
        Reply reply = teller.unrecorded(node, Request.get("/v1/status"));
        if (reply.status() == 401) turnRootOn(node);
        return reply.succeeded() ? reply.as(JsonNode.class) : MissingNode.getInstance();
    }

    /** Moves ledger time to a date that the nodes' clocks have reached, as an operator does after a long stop. */
    void confirmDate(Instant date) throws InterruptedException, TimeoutException {
        byte[] body = ("{\"to\":\"" + date + "\"}").getBytes(StandardCharsets.UTF_8);
        await("ledger time to move",
                () -> teller.unrecorded(bed.nodes().getFirst(), Request.post("/v1/cluster/time", body)).succeeded());
    }

    boolean listens(int node) {
        return teller.unrecorded(node, Request.get("/metrics")).succeeded();
    }

    /** A node shows its status to the root key even before it knows whether that is still on. */
    boolean acceptsRoot(int node) {
        return teller.unrecorded(node, Request.get("/v1/api_keys")).succeeded();
    }

    /** A forced quorum turns the API keys off. This tries each key that a force request has printed, as the manual says. */
    private void turnRootOn(int node) {
        String root = ApiKey.idOf(Secrets.hash(bed.cluster().apiKey()));
        for (String rescue : commands.printedKeys())
            teller.unrecorded(node, Request.post("/v1/api_keys/" + root + "/enable", new byte[0]), rescue);
    }

    /** The nodes that this one lists as caught up on all their shards. */
    List<Integer> caughtUp(int asked) {
        JsonNode shards = status(asked).path("shards");
        return bed.nodes().stream().filter(node -> shards.size() == SHARDS && shards.valueStream()
                .filter(shard -> shard.path("caught_up").valueStream().anyMatch(each -> each.asInt() == node))
                .count() == shardsPerNode).toList();
    }

    Reply attempt(int node, Operation operation) {
        return teller.attempt(node, operation);
    }

    Reply insist(List<Integer> nodes, Operation operation) throws InterruptedException, TimeoutException {
        return teller.insist(nodes, operation, PATIENCE);
    }

    /** Has these nodes acknowledge a payment by every customer. */
    void pay(List<Integer> nodes) throws IOException, InterruptedException, TimeoutException {
        step("pay through " + nodes);
        for (int i = 0; i < CUSTOMERS; i++)
            insist(nodes, payment(i, null));
    }

    static Pay anyPayment(@Nullable String note) {
        return payment(ThreadLocalRandom.current().nextInt(CUSTOMERS), note);
    }

    /** Offers each node payments and reads for a while, and returns how many payments they acknowledged. */
    long offer(List<Integer> nodes, Duration duration) throws IOException {
        step("offer work to " + nodes);
        return offer(teller, nodes, duration);
    }

    long offer(Teller through, List<Integer> nodes, Duration duration) {
        long deadline = recorder.now() + duration.toNanos();
        List<CompletableFuture<Long>> offers = nodes.stream().map(node -> CompletableFuture.supplyAsync(() -> {
            long acknowledged = 0;
            while (recorder.now() < deadline) {
                if (through.attempt(node, anyPayment(null)).succeeded()) acknowledged++;
                through.attempt(node, new Operation.ReadAccount(SHOP, null));
                LockSupport.parkNanos(100_000_000);
            }
            return acknowledged;
        }, Thread::startVirtualThread)).toList();
        return offers.stream().mapToLong(CompletableFuture::join).sum();
    }

    /** These nodes lack acknowledged payments, or have no right to decide, so they must acknowledge nothing. */
    void tempt(List<Integer> nodes) throws IOException {
        long acknowledged = offer(nodes, TEMPTATION);
        findings.expect(ONE_HISTORY, acknowledged == 0,
                () -> "the nodes " + nodes + " acknowledged " + acknowledged + " payments by themselves");
    }

    private static Pay payment(int customer, @Nullable String note) {
        // The tag keeps a payment on one shard, so that it does not need the other to have gone wrong too.
        return new Pay("{c" + customer + "}" + UUID.randomUUID(), "c" + customer, SHOP, 100, 3, "USD", note);
    }

    private LoadSettings settings(List<URI> urls) {
        return LoadSettings.of(urls, bed.cluster().apiKey());
    }

    @Override
    public void close() throws IOException {
        teller.close();
        health.close();
        bed.close();
    }
}
