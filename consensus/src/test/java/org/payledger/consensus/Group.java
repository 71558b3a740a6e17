package org.payledger.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.consensus.log.Device;
import org.payledger.consensus.replica.NodeConsensus;
import org.payledger.storage.files.Disk;

/** One group on real disks and a {@link Switchboard}, which remembers every line that was acknowledged. */
final class Group implements AutoCloseable {
    static final int NUMBER = 7;
    static final Duration TIMEOUT = Duration.ofMillis(100);

    record Node(Consensus consensus, Replica<CompletableFuture<Boolean>> replica, Diary diary) {}

    final Switchboard network = new Switchboard();
    /** The disks that are not real, by node. */
    final Map<Integer, Device> devices = new ConcurrentHashMap<>();
    /** The nodes that replicas are told hold the group. */
    final List<Integer> hint = new CopyOnWriteArrayList<>();
    long checkpointLogBytes = 1 << 30;
    boolean thrifty = true;
    private final Path root;
    private final Map<Integer, Node> nodes = new ConcurrentSkipListMap<>();
    private final List<String> acknowledged = new CopyOnWriteArrayList<>();
    private int written;

    /** Founds a group on nodes 1 to {@code size}. */
    Group(Path root, int size) throws IOException {
        this.root = root;
        IntStream.rangeClosed(1, size).forEach(hint::add);
        for (int node : hint)
            Consensus.found(data(node), NUMBER, node, hint);
    }

    static Group started(Path root, int size) throws IOException {
        Group group = new Group(root, size);
        group.hint.forEach(group::start);
        group.write(1);
        group.awaitAgreement();
        return group;
    }

    Path data(int node) {
        return root.resolve("data-" + node);
    }

    Path copy(int node) {
        return root.resolve("copy-" + node);
    }

    Path home(int node) {
        return data(node).resolve("group-" + NUMBER);
    }

    Node node(int node) {
        return Objects.requireNonNull(nodes.get(node), "node is not running");
    }

    Replica<CompletableFuture<Boolean>> replica(int node) {
        return node(node).replica();
    }

    ReplicaStatus status(int node) {
        return replica(node).status();
    }

    List<Integer> running() {
        return List.copyOf(nodes.keySet());
    }

    List<Integer> followers() {
        return followersOf(leader());
    }

    List<Integer> followersOf(int leader) {
        return running().stream().filter(node -> node != leader).toList();
    }

    void start(int node) {
        open(node, boot(node));
    }

    /** Starts a node as one of the founders, which are the hinted nodes. */
    void foundAndStart(int node, boolean firstTime) throws IOException {
        Consensus consensus = boot(node);
        consensus.found(NUMBER, hint, firstTime);
        open(node, consensus);
    }

    private Consensus boot(int node) {
        var options = new ConsensusOptions(data(node), witness(node), TIMEOUT, checkpointLogBytes, thrifty);
        return new NodeConsensus(options, network.plug(node),
                (file, bytes, offset) -> devices.getOrDefault(node, Device.REAL).persist(file, bytes, offset));
    }

    private void open(int node, Consensus consensus) {
        Diary diary = new Diary();
        nodes.put(node, new Node(consensus, consensus.open(NUMBER, () -> hint, diary), diary));
    }

    /** Stops a node without a word to its peers. */
    void kill(int node) {
        network.unplug(node);
        Objects.requireNonNull(nodes.remove(node)).consensus().close();
    }

    /** Loses what a machine loses when it boots. */
    void reboot(int node) throws IOException {
        Disk.deleteTree(witness(node));
    }

    void empty(int node) throws IOException {
        Disk.deleteTree(data(node));
    }

    /** Copies a stopped node's data, for {@link #restoreCopy}. */
    void takeCopy(int node) throws IOException {
        try (Stream<Path> paths = Files.walk(data(node))) {
            for (Path path : paths.toList())
                Files.copy(path, copy(node).resolve(data(node).relativize(path)));
        }
    }

    void restoreCopy(int node) throws IOException {
        empty(node);
        Files.move(copy(node), data(node));
    }

    Optional<Integer> anyLeader() {
        return nodes.entrySet().stream().filter(node -> node.getValue().replica().status().phase() == Phase.LEADING)
                .map(Map.Entry::getKey).findAny();
    }

    /** Waits for a leader that a majority confirms. */
    int leader() {
        int[] found = new int[1];
        await("a leader", () -> running().stream().filter(node -> read(node).isPresent())
                .anyMatch(node -> (found[0] = node) > 0));
        return found[0];
    }

    /** Proposes a line on one node, and says whether it was acknowledged. */
    CompletableFuture<Boolean> propose(int node, String line) {
        var applied = new CompletableFuture<Boolean>();
        if (!replica(node).append(line.getBytes(StandardCharsets.UTF_8), applied)) applied.complete(false);
        return applied;
    }

    /** Has some new lines acknowledged. */
    void write(int count) {
        for (int i = 0; i < count; i++) {
            await("an acknowledgement", () -> running().stream().anyMatch(this::tryWrite));
        }
    }

    void checkpoint(int node) {
        await("a checkpoint", () -> replica(node).checkpoint().handle((_, failure) -> failure == null).join());
    }

    boolean tryWrite(int node) {
        String line = "line " + written++;
        return propose(node, line).completeOnTimeout(false, 10, TimeUnit.SECONDS).join() && acknowledged.add(line);
    }

    /** A linearizable read on one node, or nothing if it was refused. */
    Optional<List<String>> read(int node) {
        var result = new CompletableFuture<Optional<List<String>>>();
        Diary diary = node(node).diary();
        replica(node).read(() -> result.complete(Optional.of(diary.lines())), () -> result.complete(Optional.empty()));
        return result.join();
    }

    List<String> acknowledged() {
        return List.copyOf(acknowledged);
    }

    /** Waits until every running node is a caught-up member, and checks that each holds every acknowledged line once. */
    void awaitAgreement() {
        await("agreement",
                () -> running().stream()
                        .allMatch(node -> status(node).caughtUp() && status(node).members().contains(node))
                        && running().stream().map(node -> node(node).diary().lines()).distinct().count() == 1);
        List<String> lines = node(running().getFirst()).diary().lines();
        assertThat(lines).doesNotHaveDuplicates().containsSubsequence(acknowledged);
    }

    /** Checks, for many election timeouts, that nobody leads. */
    void assertNoLeader() {
        long end = System.nanoTime() + 20 * TIMEOUT.toNanos();
        while (System.nanoTime() - end < 0) {
            assertThat(anyLeader()).as("a leader").isEmpty();
            LockSupport.parkNanos(5_000_000);
        }
    }

    void awaitProblem(int node, String words) {
        await("'" + words + "' on node " + node, () -> String.valueOf(status(node).problem()).contains(words));
    }

    void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                throw new AssertionError("waited in vain for " + what + ": "
                        + running().stream().map(node -> node + "=" + status(node)).toList());
            }
            LockSupport.parkNanos(2_000_000);
        }
    }

    @Override
    public void close() {
        devices.clear();
        running().forEach(this::kill);
        network.close();
    }

    private Path witness(int node) {
        return root.resolve("witness-" + node);
    }
}
