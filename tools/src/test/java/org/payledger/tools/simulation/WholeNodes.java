package org.payledger.tools.simulation;

import static org.payledger.tools.chaos.history.Views.JSON;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.protocol.UncheckedStop;
import org.payledger.server.http.Lane;
import org.payledger.simulator.Machine;
import org.payledger.simulator.Scheduler;
import org.payledger.tools.chaos.history.HiddenStop;
import org.payledger.tools.chaos.history.HomeClock;
import org.payledger.tools.chaos.history.Operation;
import org.payledger.tools.chaos.history.Reply;
import org.payledger.tools.chaos.history.Rules;
import org.payledger.tools.chaos.history.Views;
import org.payledger.tools.chaos.load.Population;

/** A cluster of production nodes, as its callers see it. */
record WholeNodes(Cluster cluster) implements SimulatedLedger {
    private static final Duration LONGEST_STOP = Duration.ofSeconds(30);
    private static final Reply OVERLOADED = new Reply(429, false,
            JSON.writeValueAsBytes(new Views.Problem("overloaded", true)));

    @Override
    public boolean isStretched() {
        return cluster.plan.stretched();
    }

    @Override
    public Scheduler scheduler() {
        return cluster.scheduler;
    }

    @Override
    public Diary diary() {
        return cluster.diary;
    }

    @Override
    public Population people() {
        return cluster.plan.people();
    }

    @Override
    public Rules rules() {
        Rules rules = BareShards.rulesOf(cluster.map().rules(), Rules.DEFAULTS.allowance(), hiddenStops())
                .with(homeClocks());
        return cluster.plan.faults().contains(Fault.UPGRADE) ? rules.asUpgrading() : rules.asFinalized();
    }

    /** The shards' own word for their leaps, once it has been checked against the true time and what was done to the clocks. */
    private List<HomeClock> homeClocks() {
        HomeClocks clocks = cluster.homeClocks;
        // A restored ledger keeps the leaps of its source.
        List<Cluster> lives = Stream.of(cluster, cluster.restoredFrom).filter(Objects::nonNull).toList();
        long setAhead = lives.stream()
                .flatMap(life -> life.ids().stream().flatMap(id -> life.machine(id).shifts().stream()).distinct())
                .mapToLong(shift -> Math.max(0, shift.by().toNanos() / 1000)).sum();
        long mostAhead = lives.stream().mapToLong(life -> life.homeClocks.mostAheadMicros()).max().orElseThrow();
        long truth = Machine.trueMicros(cluster.scheduler);
        long slack = UncheckedStop.LONG_LEAP_MICROS;
        diary().require(clocks.leaptSince(0) <= (setAhead == 0 ? 0 : setAhead + slack),
                "Only clocks that are set ahead make a leap", () -> clocks.leaptSince(0) + " microseconds");
        diary().require(clocks.leaptSince(0) <= mostAhead + slack,
                "All time that passes ages a sale", () -> clocks.leaptSince(0) + " microseconds have leapt");
        diary().require(mayLackMonotonicClocks() || clocks.latestWithoutLeaps() <= truth + slack,
                "Only time that passes ages a sale", () -> clocks.latestWithoutLeaps() - truth + " microseconds ahead");
        return clocks.all();
    }

    /** A longer step back leaves the clocks earlier than before any stop, which the ledger must notice. */
    private List<HiddenStop> hiddenStops() {
        List<Machine> machines = cluster.ids().stream().map(cluster::machine).toList();
        List<Machine.Shift> steps = machines.stream().flatMap(machine -> machine.shifts().stream())
                .filter(shift -> shift.by().isNegative() && shift.by().abs().compareTo(LONGEST_STOP) < 0).toList();
        return steps.stream().distinct()
                .filter(shift -> Collections.frequency(steps, shift) > cluster.plan.replicas() / 2)
                .filter(shift -> machines.stream().flatMap(machine -> machine.starts().stream().skip(1))
                        .anyMatch(start -> Math.abs(start - shift.atNanos()) < LONGEST_STOP.toNanos()))
                .map(shift -> new HiddenStop(shift.atNanos(), shift.by().abs())).toList();
    }

    @Override
    public int shards() {
        return cluster.plan.shards();
    }

    @Override
    public List<Integer> nodes() {
        return cluster.ids();
    }

    @Override
    public boolean enter(int id, RandomGenerator random, Consumer<Gateway> task) {
        NodeProcess node = cluster.reach(id);
        if (node != null) node.enter(random, task);
        return node != null;
    }

    @Override
    public CompletableFuture<Reply> admit(Gateway gateway, Operation operation, BooleanSupplier waiting,
            Supplier<CompletableFuture<Reply>> work) {
        return cluster.laneOf(gateway, operation instanceof Operation.Write ? Lane.WRITES : Lane.READS)
                .admit(waiting, work, reply -> !reply.unknown(), OVERLOADED).thenApply(reply -> {
                    if (reply.status() == 429) cluster.diary.reached.add(Rare.NOT_ADMITTED);
                    return reply;
                });
    }

    @Override
    public void demand(String what, BooleanSupplier done) {
        cluster.demand(what, done);
    }

    @Override
    public boolean isMovingSlots() {
        return cluster.map().moving() != null;
    }

    @Override
    public boolean hasLostWrites() {
        return cluster.lostWrites;
    }

    @Override
    public boolean wasRecovered() {
        return cluster.wasRecovered;
    }

    /** With no faults, as in a restored cluster, the operator's clock is the nodes'. */
    @Override
    public boolean wouldClocksPassACheck() {
        long truth = Machine.trueMicros(cluster.scheduler);
        return cluster.plan.faults().isEmpty() || cluster.running().stream()
                .mapToLong(node -> node.machine.wallMicros() - truth)
                .allMatch(aheadMicros -> aheadMicros >= -1_000_000 && aheadMicros <= 60_000_000);
    }

    @Override
    public boolean mayLackMonotonicClocks() {
        return cluster.wasRecovered || cluster.ids().stream().filter(id -> cluster.machine(id).hasRebooted())
                .count() > cluster.plan.replicas() / 2;
    }

    @Override
    public boolean mayHaveLeapt() {
        long far = UncheckedStop.LONG_LEAP_MICROS * 1000;
        long setAhead = cluster.ids().stream().filter(id -> cluster.machine(id).shifts().stream()
                .mapToLong(shift -> Math.max(0, shift.by().toNanos())).sum() >= far).count();
        return setAhead > cluster.plan.replicas() / 2
                || (mayLackMonotonicClocks() && (setAhead > 0 || diary().elapsedNanos() >= far));
    }
}
