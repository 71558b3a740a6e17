package org.payledger.consensus.replica;

import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.consensus.StateMachine;
import org.payledger.consensus.checkpoint.Checkpoints;
import org.payledger.consensus.log.Log;
import org.payledger.consensus.log.Position;
import org.payledger.consensus.log.Vote;
import org.payledger.consensus.replica.Halt.Remedy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one replica from its disk to a running engine, and round again after each halt, until it is closed. */
final class Supervisor<A> implements Runnable {
    static final long TICK_MILLIS = 50;
    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
    private static final long MAX_PAUSE_MILLIS = 10_000;
    /** In election timeouts: how long a doubted replica waits to be rebuilt, and an unproven one for silent peers. */
    private static final int GRACE_TIMEOUTS = 15;
    /** Puts a forced group's terms beyond any that the lost members may have reached without it. */
    static final long FORCED_TERM_LEAP = 1 << 20;

    private final Setting setting;
    private final Home home;
    private final StateMachine<A> machine;
    private final Semaphore wake = new Semaphore(0);
    private volatile ReplicaStatus status = new ReplicaStatus(Phase.CATCHING_UP, ReplicaStatus.NO_LEADER, List.of(), 0,
            0,
            null);
    private volatile @Nullable Run<A> running;
    private volatile @Nullable Holdings opened;
    private volatile boolean lost;
    private volatile boolean closed;
    private long pauseMillis;
    private long haltedAtNanos = System.nanoTime();
    private boolean renewed;

    Supervisor(Setting setting, StateMachine<A> machine) {
        this.setting = setting;
        this.machine = machine;
        home = setting.home();
    }

    ReplicaStatus status() {
        return status;
    }

    /** The current run, unless it has failed. */
    @Nullable
    Run<A> running() {
        Run<A> run = running;
        return run == null || run.applier.halt() != null ? null : run;
    }

    /** What to tell a peer that asks what this replica holds, or null if that is not known now. */
    @Nullable
    Standing standing(Request.Compare asker) {
        Holdings holdings = opened;
        Run<A> run = running();
        if (holdings != null) return holdings.standing(asker, run != null && run.engine.leads());
        return lost ? Standing.NOTHING : null;
    }

    void close() {
        closed = true;
        wake.release();
    }

    @Override
    public void run() {
        Halt last = new Halt(Remedy.NONE, "it is starting");
        while (!closed) {
            try {
                live(last);
            } catch (Throwable failure) {
                last = Halt.of(failure);
                announce(last);
            }
        }
        publish(Phase.HALTED, "it was closed");
    }

    /** Carries out the last halt's remedy, and then runs until the next halt. */
    private void live(Halt last) throws Halt, IOException {
        if (last.remedy == Remedy.REOPEN || last.remedy == Remedy.DOUBT) backOff();
        if (home.hasOrder() && forceQuorum()) last = new Halt(Remedy.NONE, "it was forced");
        switch (last.remedy) {
            case RENEW -> renew();
            case REBUILD -> awaitRebuilding(last, Long.MAX_VALUE);
            case DOUBT -> {
                if (!awaitRebuilding(last, graceNanos())) new Checkpoints(home.checkpoints()).verify();
            }
            case REOPEN, NONE -> {
                if (!home.hasLog()) awaitRebuilding(new Halt(Remedy.REBUILD, "its disk is empty"), Long.MAX_VALUE);
            }
        }
        try (Holdings holdings = open()) {
            Log log = holdings.log();
            if (renewed) log.vouch(setting.witness());
            renewed = false;
            OptionalLong witnessed = log.witnessed(setting.witness());
            if (witnessed.orElse(0) > log.serial()) {
                throw new Halt(Remedy.REBUILD, "its disk is old or damaged: its log had reached write "
                        + witnessed.getAsLong() + ", and now ends at " + log.serial());
            }
            opened = holdings;
            setting.neighbours().learn(holdings.configuration());
            // The witness is raised after the fsync, so it may be one write behind.
            boolean proven = witnessed.isPresent() && witnessed.getAsLong() + 1 >= log.serial();
            if (proven) {
                log.vouch(setting.witness());
            } else {
                // It would go stale, and then vouch for a copy taken now.
                Files.deleteIfExists(setting.witness());
            }
            serve(holdings, proven ? Position.START : hearPeers(holdings));
        } finally {
            opened = null;
        }
    }

    private Holdings open() throws IOException {
        return Holdings.open(home, setting.device(), setting.options().checkpointLogBytes());
    }

    private void serve(Holdings holdings, Position floor) throws Halt, IOException {
        Applier<A> applier = new Applier<>(machine, wake::release);
        try (Checkpoints.Pin pin = holdings.checkpoints().pin()) {
            applier.begin(pin == null ? 0 : pin.manifest().index(), pin == null ? null : pin.files());
        }
        Halt failed = applier.halt();
        if (failed != null) throw failed;
        try (Run<A> run = new Run<>(setting, holdings, applier, floor)) {
            running = run;
            try {
                while (true) {
                    publish(run.tend());
                    pause(TICK_MILLIS);
                }
            } catch (Halt | IOException | RuntimeException e) {
                // Stopping may wait for a disk that has hung, so say why first.
                running = null;
                publish(Phase.HALTED, Halt.of(e).reason());
                throw e;
            }
        }
    }

    /**
     * Waits until a leader tells this replica to start afresh, and does so. Returns false if the time ran out. A replica
     * that waits without a limit has lost its promises, and tells its peers that it holds nothing.
     */
    private boolean awaitRebuilding(Halt why, long limitNanos) throws Halt, IOException {
        boolean forEver = limitNanos == Long.MAX_VALUE;
        publish(Phase.REJOINING, why.reason() + "; it waits for a majority of the others to take it back");
        lost = forEver;
        try {
            for (long start = System.nanoTime(); System.nanoTime() - start < limitNanos;) {
                if (setting.neighbours().join(null, false).join()) {
                    renew();
                    return true;
                }
                if (!forEver && setting.neighbours().nodes().isEmpty()) break;
                if (home.hasOrder()) throw why;
                pause(2 * TICK_MILLIS);
            }
            return false;
        } finally {
            lost = false;
        }
    }

    private void renew() throws IOException {
        LOG.info("Group {} starts afresh on this node, as a new member", setting.group());
        home.renew(setting.network().self());
        renewed = true;
    }

    /** Asks peers what a disk that nothing vouches for may have forgotten, and returns the floor for elections. */
    private Position hearPeers(Holdings holdings) throws Halt, IOException {
        Log log = holdings.log();
        Neighbours neighbours = setting.neighbours();
        var own = new Standing(log.vote().term(), holdings.last(), holdings.configuration(), false, 0);
        Map<Integer, Standing> heard = new HashMap<>();
        for (long start = System.nanoTime();; pause(TICK_MILLIS)) {
            // A silent peer may be counting a forgotten vote or acknowledgement. By now it has used it or given up.
            boolean waitedOut = System.nanoTime() - start > graceNanos();
            Map<Integer, Standing> answers = neighbours.compare(log).join();
            Run.checkSightings(answers, log);
            heard.putAll(answers);
            var testimony = new Testimony(log.self().node(), own, waitedOut ? answers : heard);
            neighbours.learn(testimony.configuration());
            List<Integer> silent = testimony.silent(neighbours.nodes());
            if (testimony.coversEveryQuorum() && (silent.isEmpty() || waitedOut)) {
                Vote vote = log.vote();
                // A vote for itself stands for the one that it may have cast.
                boolean mayHaveVoted = testimony.term() > vote.term() || vote.candidate() == null;
                if (mayHaveVoted) log.vote(new Vote(testimony.term(), log.self()));
                return testimony.floor();
            }
            publish(Phase.REJOINING, Home.isAsFounded(log)
                    ? "it is new, and waits to hear from nodes " + silent + ", since a shard starts with its founders"
                    : "it cannot prove that its disk is current, and waits to hear from nodes " + silent);
        }
    }

    /** Carries out the operator's order, and says whether it did. */
    private boolean forceQuorum() throws IOException {
        home.dropOrder();
        try (Holdings holdings = open()) {
            Log log = holdings.log();
            setting.neighbours().learn(holdings.configuration());
            long term = log.vote().term();
            for (var peer : setting.neighbours().compare(log).join().entrySet()) {
                if (peer.getValue().leads() || holdings.last().isBehind(peer.getValue().last())) {
                    LOG.error("Group {} declines to force a quorum: node {} {}", setting.group(), peer.getKey(),
                            peer.getValue().leads() ? "leads it" : "has more of its log, so give the order there");
                    return false;
                }
                term = Math.max(term, peer.getValue().term());
            }
            if (!holdings.last().equals(log.last())) log.reset(holdings.last().index() + 1);
            LOG.warn("Group {} goes on with this node alone, by an operator's order. Anything after entry {} is lost",
                    setting.group(), holdings.last().index());
            log.refound(Home.newIncarnation(log.self().node()), term + FORCED_TERM_LEAP, setting.witness());
            return true;
        }
    }

    /** Pauses longer for each halt that follows closely on another. */
    private void backOff() throws Halt, IOException {
        boolean again = System.nanoTime() - haltedAtNanos < TimeUnit.MILLISECONDS.toNanos(3 * MAX_PAUSE_MILLIS);
        pauseMillis = again ? Math.clamp(2 * pauseMillis, 2 * TICK_MILLIS, MAX_PAUSE_MILLIS) : 2 * TICK_MILLIS;
        haltedAtNanos = System.nanoTime();
        while (System.nanoTime() - haltedAtNanos < TimeUnit.MILLISECONDS.toNanos(pauseMillis))
            pause(TICK_MILLIS);
    }

    /** Waits, less long if something happens. */
    private void pause(long millis) throws Halt, IOException {
        try {
            if (wake.tryAcquire(millis, TimeUnit.MILLISECONDS)) wake.drainPermits();
        } catch (InterruptedException _) {
            closed = true;
        }
        if (closed) throw new Halt(Remedy.NONE, "it was closed");
        if (opened == null || !home.hasOrder()) return;
        if (status.leader() == ReplicaStatus.NO_LEADER) throw new Halt(Remedy.NONE, "an operator has given an order");
        LOG.error("Group {} declines to force a quorum: node {} leads it", setting.group(), status.leader());
        home.dropOrder();
    }

    private long graceNanos() {
        return GRACE_TIMEOUTS * setting.options().electionTimeout().toNanos();
    }

    private void announce(Halt halt) {
        if (halt.remedy == Remedy.NONE || halt.remedy == Remedy.RENEW) return;
        LOG.error("The replica of group {} has halted: {}", setting.group(), halt.reason(), halt.getCause());
        publish(Phase.HALTED, halt.reason());
    }

    private void publish(Phase phase, String problem) {
        publish(new ReplicaStatus(phase, ReplicaStatus.NO_LEADER, status.members(), status.appliedIndex(),
                status.forcedQuorums(), problem));
    }

    private void publish(ReplicaStatus next) {
        ReplicaStatus before = status;
        status = next;
        if (next.phase() == Phase.REJOINING && !String.valueOf(next.problem()).equals(before.problem())) {
            LOG.info("The replica of group {} is not serving: {}", setting.group(), next.problem());
        }
        if (next.phase() == before.phase() && next.leader() == before.leader()
                && next.members().equals(before.members())) {
            return;
        }
        if (next.phase() == Phase.LEADING && before.phase() != Phase.LEADING)
            LOG.info("This node leads group {} on nodes {}", setting.group(), next.members());
        machine.changed(next);
    }
}
