package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Consensus;
import org.payledger.consensus.ConsensusOptions;
import org.payledger.consensus.ForceRequest;
import org.payledger.consensus.LogRoom;
import org.payledger.consensus.Replica;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.consensus.Roster;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.core.Raft;
import org.payledger.runtime.Loop;
import org.payledger.simulator.Machine;
import org.payledger.simulator.Scheduler;
import org.payledger.simulator.SimulatedProcess;
import org.payledger.simulator.Simulation;

/**
 * Whole replicas on simulated machines, with the production core, log, checkpoints and recovery. The named invariants
 * are checked after every event.
 */
final class Group {
    record Letter(int from, int to, Message message) {}

    record Node(SimulatedProcess process, Consensus consensus, LocalReplica<Diary.Receipt> replica, Diary diary) {
        Loop loop() {
            return replica.site.loop();
        }
    }

    private final class RosterOf implements Roster {
        private final int node;

        RosterOf(int node) {
            this.node = node;
        }

        @Override
        public List<Integer> nodes() {
            return Stream.concat(hint.stream(), bystanders.stream()).toList();
        }

        @Override
        public int numbered() {
            return betterInformed.contains(node) ? MOST_NODES + 1 : MOST_NODES;
        }

        @Override
        public int replicas() {
            return hint.size();
        }

        @Override
        public CompletableFuture<?> confirmPeers() {
            return hintIsCertain ? CompletableFuture.completedFuture(true) : Jobs.refusal("the hint may be old");
        }

        @Override
        public CompletableFuture<?> learn(String map) {
            return learning;
        }

        @Override
        public int clusterVersion() {
            return unfinalized ? 5 : version;
        }

        @Override
        public int newestVersion() {
            return outdated.contains(node) ? 5 : version;
        }

        @Override
        public boolean isUnfinalized() {
            return unfinalized;
        }

        @Override
        public CompletableFuture<?> finalizeUpgrade() {
            unfinalized = false;
            return CompletableFuture.completedFuture(true);
        }
    }

    static final int NUMBER = 7;
    static final String MAP = "the operator's map";
    static final Duration TIMEOUT = Duration.ofMillis(200);
    private static final int MOST_NODES = 10;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    final Simulation simulation;
    final Scheduler scheduler;
    final SplittableRandom random;
    int version = 6;
    boolean unfinalized;
    /** The nodes that run an older release. */
    final Set<Integer> outdated = new HashSet<>();
    /** The nodes that are meant to hold the group. */
    final List<Integer> hint = new ArrayList<>();
    /** The cluster's other nodes. */
    final List<Integer> bystanders = new ArrayList<>();
    /** The nodes that know of a node that the others do not. */
    final Set<Integer> betterInformed = new TreeSet<>();
    /** The nodes whose files a test has damaged. Any other that finds damage has lost a write. */
    final Set<Integer> hurt = new TreeSet<>();
    /** The nodes whose disks a test has made too small. */
    final Set<Integer> cramped = new TreeSet<>();
    Predicate<Letter> lost = _ -> false;
    boolean hintIsCertain;
    /** What becomes of the map that a force request brings. */
    CompletableFuture<?> learning = CompletableFuture.completedFuture(true);
    double unruliness;
    long checkpointLogBytes = 1 << 20;
    /** How much old log each node may keep for peers that are away. */
    long logRoomBytes;
    /** The room on each node's disk. */
    IntToLongFunction freeBytes = _ -> Long.MAX_VALUE;
    /** If it is positive, the lines in a checkpoint's files are about this long, and no two nodes have equal files. */
    int storedLineBytes;
    boolean thrifty;
    boolean hasTimeToSpare;
    /** How many followers are to apply each entry as soon as they may. */
    int hastened;
    Duration deactivateAfter = ConsensusOptions.DEACTIVATE_AFTER;
    /** Off for stories that no protocol survives. */
    boolean checks = true;
    int bulkRequests;

    private final Map<Integer, Node> nodes = new TreeMap<>();
    private final Map<Lineage, History> histories = new HashMap<>();
    private final List<AssertionError> broken = new ArrayList<>();
    private int written;

    /** Founds a group on the first nodes, and starts none. */
    Group(long seed, int size) {
        simulation = new Simulation(seed);
        scheduler = simulation.scheduler();
        random = scheduler.random().split();
        IntStream.range(0, size).forEach(hint::add);
        for (int node : hint)
            io(() -> directory(node).found(node, hint, null, random.nextLong()));
        scheduler.checkAfterEachEvent(this::check);
    }

    static Group started(int size) {
        Group group = new Group(1, size);
        group.startAll();
        group.write(3);
        group.awaitAgreement();
        return group;
    }

    static void io(Jobs.Chore chore) {
        try {
            chore.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void flipBit(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 4;
        Files.write(file, bytes);
    }

    Machine machine(int node) {
        return simulation.machine(node);
    }

    Path data(int node) {
        return machine(node).disk().root().resolve("data");
    }

    ReplicaDirectory directory(int node) {
        return new ReplicaDirectory(data(node), NUMBER);
    }

    void startAll() {
        List.copyOf(hint).stream().filter(node -> !running().contains(node)).forEach(this::start);
    }

    void start(int node) {
        start(node, _ -> CompletableFuture.completedFuture(null));
    }

    /** Starts a process, and opens its replica after some preparation. */
    void start(int node, Function<Consensus, CompletableFuture<?>> prepare) {
        Consensus consensus = startWithoutReplica(node);
        SimulatedProcess process = Objects.requireNonNull(machine(node).process());
        await(prepare.apply(consensus));
        var diary = new Diary(process.loops().ofShard(NUMBER), applied -> observe(() -> history(node).applied(applied)),
                status -> observe(() -> judge(node, status)));
        if (storedLineBytes > 0) diary.padding = " ".repeat(storedLineBytes + node);
        var replica = (LocalReplica<Diary.Receipt>) consensus.create(NUMBER, () -> hint, diary);
        consensus.start(replica);
        nodes.put(node, new Node(process, consensus, replica, diary));
    }

    Consensus startWithoutReplica(int node) {
        Machine machine = machine(node);
        machine.setBusy(!hasTimeToSpare);
        SimulatedProcess process = machine.start(1 + node % 2);
        Loop loop = process.loops().ofShard(NUMBER);
        var room = new LogRoom() {
            @Override
            public long mostBytes(long keptBytes) {
                return logRoomBytes;
            }

            @Override
            public long freeBytes() {
                return freeBytes.applyAsLong(node);
            }
        };
        var options = new ConsensusOptions(data(node), machine.memory().root().resolve("witness"), TIMEOUT,
                deactivateAfter,
                checkpointLogBytes, room, thrifty, Long.toString(machine.bootId()), loop.nanoTime());
        return Consensus.start(options, new UnrulyNetwork(process.network(), loop, this),
                process.loops(), new RosterOf(node));
    }

    void kill(int... victims) {
        IntStream.of(victims).forEach(node -> machine(node).kill());
    }

    void losePower(int... victims) {
        IntStream.of(victims).forEach(node -> machine(node).losePower());
    }

    /** Gives the force request as an operator does who knows which nodes are down. */
    void requestForce(int node) {
        requestForce(node, IntStream.range(0, MOST_NODES).filter(other -> !running().contains(other)).boxed().toList());
    }

    void requestForce(int node, List<Integer> gone) {
        io(() -> Consensus.forceQuorum(data(node), NUMBER, new ForceRequest(gone, false, null, MAP)));
    }

    Node node(int node) {
        return Objects.requireNonNull(nodes.get(node));
    }

    Replica<Diary.Receipt> replica(int node) {
        return node(node).replica;
    }

    ReplicaStatus status(int node) {
        return replica(node).status();
    }

    @Nullable
    Raft raft(int node) {
        Run<?> run = nodes.containsKey(node) && node(node).process.isAlive() ? node(node).replica.run() : null;
        return run == null ? null : run.raft;
    }

    List<Integer> running() {
        return nodes.keySet().stream().filter(node -> node(node).process.isAlive()).toList();
    }

    List<Integer> leaders() {
        return running().stream().filter(node -> status(node).phase() == Phase.LEADING).toList();
    }

    int leader() {
        await("one leader", () -> leaders().size() == 1);
        return leaders().getFirst();
    }

    List<Integer> followers() {
        int leader = leader();
        return running().stream().filter(node -> node != leader).toList();
    }

    History history(int node) {
        Run<?> run = Objects.requireNonNull(node(node).replica.run());
        return histories.computeIfAbsent(run.lineage, _ -> new History());
    }

    /** Completes with whether the entry was acknowledged. */
    CompletableFuture<Boolean> propose(int node, int padding) {
        var outcome = new CompletableFuture<Boolean>();
        byte[] entry = ("line " + ++written + " ".repeat(padding)).getBytes(StandardCharsets.UTF_8);
        Node at = node(node);
        var receipt = new Diary.Receipt() {
            @Override
            public void applied(Diary diary) {
                history(node).acknowledge(diary);
                require(outcome.complete(true), "One answer");
            }

            @Override
            public void abandoned() {
                require(outcome.complete(false), "One answer");
            }
        };
        at.loop().execute(() -> {
            if (!at.replica.append(entry, receipt)) receipt.abandoned();
            else
                at.replica.promptFollowers().stream().limit(hastened).forEach(at.replica::hasten);
        });
        return outcome;
    }

    /** Completes with whether the read was served. */
    CompletableFuture<Boolean> read(int node) {
        var outcome = new CompletableFuture<Boolean>();
        Node at = node(node);
        at.loop().execute(() -> {
            int needed = raft(node) == null ? 0 : history(node).acknowledged();
            at.replica.read(() -> {
                require(at.diary.lines().size() >= needed, "Fresh reads");
                require(outcome.complete(true), "One answer");
            }, () -> require(outcome.complete(false), "One answer"));
        });
        return outcome;
    }

    void write(int entries) {
        long end = scheduler.nowNanos() + PATIENCE.toNanos();
        for (int left = entries; left > 0;) {
            if (scheduler.nowNanos() > end) throw new AssertionError("Progress is broken: no write; " + describe());
            int leader = leader();
            CompletableFuture<Boolean> outcome = propose(leader, 0);
            await("an answer", () -> outcome.isDone() || !running().contains(leader));
            if (outcome.getNow(false)) left--;
        }
    }

    /** Writes more than is kept for a voter that is absent. */
    void outgrowKeptLog() {
        for (int stretch = 0; stretch < 8; stretch++)
            assertThat(await(propose(leader(), Math.toIntExact(checkpointLogBytes)))).isTrue();
    }

    /** Waits until every running node that is meant to has caught up, and checks that nothing acknowledged is lost. */
    void awaitAgreement() {
        await("agreement", () -> leaders().size() == 1 && running().stream().filter(hint::contains)
                .allMatch(node -> status(node).caughtUp()
                        && status(node).appliedIndex() == status(leaders().getFirst()).appliedIndex()));
        int leader = leaders().getFirst();
        assertThat(history(leader).isKeptBy(node(leader).diary)).as("Durability").isTrue();
        for (int node : running()) {
            if (hint.contains(node)) assertThat(node(node).diary.lines()).isEqualTo(node(leader).diary.lines());
        }
    }

    void awaitDeactivated(int node) {
        await("the deactivation",
                () -> leaders().stream().anyMatch(leader -> status(leader).deactivated().contains(node)));
    }

    void awaitProblem(int node, String text) {
        await(text, () -> String.valueOf(status(node).problem()).contains(text));
    }

    void assertNoLeader() {
        assertThat(scheduler.runUntil(() -> !leaders().isEmpty(), Duration.ofSeconds(20))).as("a leader").isFalse();
    }

    void await(String what, BooleanSupplier done) {
        if (!scheduler.runUntil(done, PATIENCE)) {
            throw new AssertionError("Progress is broken: waited for " + what + "; " + describe());
        }
    }

    <T> T await(CompletableFuture<T> future) {
        await("a future", future::isDone);
        return future.join();
    }

    void runFor(long millis) {
        scheduler.runFor(Duration.ofMillis(millis));
    }

    private String describe() {
        return running().stream().map(node -> node + ": " + status(node)).collect(Collectors.joining("\n"));
    }

    private void judge(int node, ReplicaStatus status) {
        String problem = String.valueOf(status.problem());
        boolean expected = Stream.of("disk failed", "has hung", "planted", "was closed", "holds the data of")
                .anyMatch(problem::contains);
        expected |= problem.contains("lacks room") && cramped.contains(node);
        if (problem.contains("is damaged")) require(hurt.contains(node), "No damage without a fault (" + problem + ")");
        else if (status.phase() == Phase.HALTED) require(expected, "No halt without a fault (" + problem + ")");
    }

    /** A replica would take a failed check within its state machine for a reason to halt, so it is kept for later. */
    private void observe(Runnable check) {
        try {
            check.run();
        } catch (AssertionError e) {
            broken.add(e);
        }
    }

    private void require(boolean holds, String name) {
        if (!holds) broken.add(new AssertionError(name + " is broken"));
    }

    private void check() {
        if (!checks) return;
        if (!broken.isEmpty()) throw broken.getFirst();
        for (int node : nodes.keySet()) {
            Raft raft = raft(node);
            if (raft != null) history(node).invariants.check(raft);
            Machine machine = machine(node);
            if (machine.disk().usesOnLoops() > 0) throw new AssertionError("No disk on a loop is broken");
        }
    }
}
