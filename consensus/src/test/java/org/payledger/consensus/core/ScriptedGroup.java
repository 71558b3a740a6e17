package org.payledger.consensus.core;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Bare cores whose every step is chosen from outside: each message, each sync, and each node's clock. Nothing limits how
 * late a message is. The invariants are checked after every step.
 */
final class ScriptedGroup {
    record Letter(int from, int to, Message message) {}

    /** What a node's disk holds. */
    record Image(HardState state, long commit, List<Entry> entries) {}

    private record Read(Leader leader, long round, long index, long committedBefore) {}

    private static final Timing TIMING = new Timing(1_000_000, 50_000_000);
    static final Image EMPTY = new Image(new HardState(Lineage.FIRST, 0, HardState.NO_BALLOT, true), 0, List.of());

    /** The messages that have been sent and not delivered. */
    final List<Letter> pending = new ArrayList<>();
    final Invariants invariants = new Invariants();
    final Image founded;
    int readsServed;
    boolean busy;
    int clusterVersion = Membership.VERSION_OF_STANDING;

    private final SplittableRandom random;
    private final boolean thrifty;
    private final Map<Integer, Raft> rafts = new TreeMap<>();
    private final Map<Integer, Image> disks = new TreeMap<>();
    private final Map<Integer, Ready.Write> writes = new TreeMap<>();
    private final Map<Integer, Set<Position>> everSynced = new TreeMap<>();
    private final Set<Position> recorded = new HashSet<>();
    private final List<Read> reads = new ArrayList<>();

    /** Founds a group on the first nodes, which are sure. The others have empty disks. */
    ScriptedGroup(long seed, int voters, int nodes, boolean thrifty) {
        random = new SplittableRandom(seed);
        this.thrifty = thrifty;
        byte[] founders = Membership.of(IntStream.range(0, voters).boxed().toList()).encode();
        founded = new Image(new HardState(Lineage.FIRST, 1, HardState.NO_BALLOT, false), 1,
                List.of(new Entry(new Position(1, 1, 0), Entry.Kind.MEMBERS, founders)));
        for (int node = 0; node < nodes; node++)
            start(node, node < voters ? founded : EMPTY, true);
    }

    Raft raft(int node) {
        return Objects.requireNonNull(rafts.get(node));
    }

    Image disk(int node) {
        return Objects.requireNonNull(disks.get(node));
    }

    boolean leads(int node) {
        return raft(node).leadership() != null;
    }

    boolean serves(int node) {
        Leader leader = raft(node).leadership();
        return leader != null && leader.isServing();
    }

    /** Starts a node again. Its write in flight is lost. */
    void start(int node, Image disk, boolean sure) {
        disks.put(node, disk);
        writes.remove(node);
        var log = new RaftLog(Position.START, Membership.NONE, disk.entries.stream().map(Entry::summary).toList(),
                disk.commit, () -> Long.MAX_VALUE);
        rafts.put(node,
                new Raft(
                        new Raft.Settings(node, TIMING, thrifty, false, random.split(), _ -> false,
                                () -> clusterVersion, () -> busy),
                        disk.state, log,
                        sure));
        flush(node);
    }

    /** Ends a node's write, and says whether it had one. */
    boolean sync(int node) {
        Ready.Write write = writes.remove(node);
        if (write == null) return false;
        List<Entry> entries = new ArrayList<>(disk(node).entries);
        if (!write.entries().isEmpty()) entries.removeIf(entry -> entry.index() >= write.entries().getFirst().index());
        entries.addAll(write.entries());
        disks.put(node, new Image(write.state(), write.commit(), entries));
        for (Entry entry : entries) {
            everSynced.computeIfAbsent(node, _ -> new HashSet<>()).add(entry.position());
            if (entry.index() <= write.commit()) recorded.add(entry.position());
        }
        raft(node).written();
        flush(node);
        return true;
    }

    void deliver(Letter letter) {
        raft(letter.to).step(letter.from, letter.message);
        flush(letter.to);
    }

    /** Lets a heartbeat's time pass on a node, some number of times. */
    void tick(int node, int times) {
        for (int i = 0; i < times; i++) {
            raft(node).advanceTo(raft(node).now + TIMING.heartbeat());
            raft(node).tick();
            flush(node);
        }
    }

    /** Has a follower forget its leader, as its timeout would, without standing itself. */
    void losePatience(int node) {
        if (!leads(node)) raft(node).follow(Raft.NOBODY);
    }

    void canvass(int node) {
        raft(node).canvass();
        flush(node);
    }

    void act(int node, Consumer<Leader> action) {
        action.accept(Objects.requireNonNull(raft(node).leadership()));
        flush(node);
    }

    void propose(int node) {
        act(node, leader -> leader.propose(Long.toString(random.nextLong()).getBytes(StandardCharsets.UTF_8)));
    }

    void read(int node) {
        act(node, leader -> reads
                .add(new Read(leader, leader.requestRound(), leader.readIndex(), invariants.committed())));
    }

    /** Takes the pending messages that match out of the network. */
    List<Letter> take(Predicate<Letter> which) {
        List<Letter> taken = pending.stream().filter(which).toList();
        pending.removeIf(which);
        return taken;
    }

    /** Syncs some nodes and delivers the chosen messages between them, until nothing is left to do. */
    void settle(Predicate<Letter> which, int... nodes) {
        Set<Integer> among = IntStream.of(nodes).boxed().collect(Collectors.toSet());
        for (boolean moved = true; moved;) {
            moved = false;
            for (int node : nodes)
                moved |= sync(node);
            List<Letter> due = take(it -> among.contains(it.from) && among.contains(it.to) && which.test(it));
            due.forEach(this::deliver);
            moved |= !due.isEmpty();
        }
    }

    /** Lets some nodes exchange everything, heartbeats too. Their earlier messages are lost. */
    void talk(int... nodes) {
        pending.clear();
        for (int round = 0; round < 3; round++) {
            for (int node : nodes)
                tick(node, 1);
            settle(_ -> true, nodes);
        }
    }

    /** Has the first node stand, with the rest in reach. Only votes are delivered. Returns whether it leads. */
    boolean elect(int... nodes) {
        for (int attempt = 0; attempt < 2 && !leads(nodes[0]); attempt++) {
            pending.clear();
            IntStream.of(nodes).forEach(this::losePatience);
            canvass(nodes[0]);
            settle(ScriptedGroup::isAboutVotes, nodes);
        }
        return leads(nodes[0]);
    }

    static boolean isAboutVotes(Letter letter) {
        return letter.message instanceof Message.Vote || letter.message instanceof Message.VoteRequest;
    }

    /** Whatever a replica may apply has been recorded as committed on some disk, or synced by a majority and one more. */
    private void checkSecured(int node) {
        RaftLog log = raft(node).log;
        Position last = log.at(log.secured());
        if (last.index() <= disk(node).commit || recorded.contains(last)) return;
        long holders = log.membersAt(last.index()).voters().stream()
                .filter(voter -> everSynced.getOrDefault(voter, Set.of()).contains(last)).count();
        if (holders <= log.membersAt(last.index()).voters().size() / 2 + 1)
            throw new AssertionError("Secured entries is broken on node " + node);
    }

    private void flush(int node) {
        Raft raft = raft(node);
        raft.allowUnsureVotes();
        Ready ready = raft.ready();
        ready.messages().forEach(send -> pending.add(new Letter(node, send.to(), send.message())));
        if (ready.write() != null) writes.put(node, ready.write());
        invariants.check(raft);
        checkSecured(node);
        reads.removeIf(read -> {
            if (!read.leader.equals(raft.leadership()) || read.round > read.leader.confirmedRound()) return false;
            if (read.index < read.committedBefore) throw new AssertionError("Fresh reads is broken on node " + node);
            readsServed++;
            return true;
        });
        for (Ready.Load load : ready.loads())
            raft.loaded(load, List.copyOf(disk(node).entries.subList((int) load.from() - 1, (int) load.to())));
        if (!ready.loads().isEmpty()) flush(node);
    }
}
