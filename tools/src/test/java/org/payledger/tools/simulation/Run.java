package org.payledger.tools.simulation;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.payledger.simulator.Machine;
import org.payledger.simulator.Scheduler;
import org.payledger.simulator.Simulation;
import org.payledger.tools.chaos.check.DateCheck;
import org.payledger.tools.chaos.check.Findings;
import org.payledger.tools.chaos.history.Exchange;
import org.payledger.tools.chaos.history.History;

/** One seed's life of a cluster: bursts of traffic with faults among them, a calm in which it must recover, and the verdict. */
final class Run {
    /**
     * @param trace a hash of all that happened
     */
    record Result(long trace, Set<Rare> reached, Map<Fate, Integer> forceRequests, int attempts, Duration simulated) {}

    private final Cluster cluster;
    private final Traffic traffic;
    private final Backups backups;
    private final Archives archives;
    private final Audits audits;
    private final Nemesis nemesis;
    private final RandomGenerator random;
    /** The round in which the operator finalizes an upgrade for which callers wait, or -1. */
    private final int finalizingRound;
    private @Nullable InterruptedBatches batches;
    private @Nullable FinalizedSales sales;

    private Run(long seed, Function<RandomGenerator, Plan> planner, Simulation simulation, Diary diary) {
        random = simulation.scheduler().random().split();
        Plan plan = planner.apply(random).withKeptLogIfDue(seed);
        diary.note(plan.toString());
        cluster = new Cluster(simulation, plan, diary);
        traffic = new Traffic(cluster);
        traffic.addCardsIfDue(seed);
        Midnight.approach(seed, diary);
        finalizingRound = seed >= Traffic.FIRST_SEED_WITH_OFFICE && plan.faults().contains(Fault.UPGRADE)
                ? random.nextInt(plan.rounds() + 1)
                : -1;

        backups = new Backups(cluster);
        archives = new Archives(cluster, seed >= Eras.FIRST_SEED);
        audits = new Audits(cluster);
        nemesis = new Nemesis(cluster, traffic, backups);
        if (seed >= StaleArchives.FIRST_SEED) cluster.bucket.stale = new StaleArchives(cluster, seed);
        if (HttpCallers.areIn(seed, plan)) {
            var http = new HttpCallers(cluster, cluster.scheduler.random().split());
            batches = new InterruptedBatches(cluster, traffic.callers, http, cluster.scheduler.random().split());
            if (plan.faults().contains(Fault.UPGRADE))
                sales = new FinalizedSales(cluster, traffic.callers, http, cluster.scheduler.random().split());
        }
    }

    /** Throws an {@link AssertionError} that names the seed if anything is wrong. */
    static Result of(long seed, Consumer<String> log, Consumer<History> evidence) {
        return of(seed, random -> Plan.draw(seed, random), log, evidence);
    }

    /** The same for a seed that has little but {@link Losses}. */
    static Result ofLosses(long seed, Consumer<String> log, Consumer<History> evidence) {
        return of(seed, Plan::ofLosses, log, evidence);
    }

    /** The same for a seed whose zones are regions. */
    static Result ofRegions(long seed, Consumer<String> log, Consumer<History> evidence) {
        return of(seed, random -> Plan.draw(seed, random).inRegions(), log, evidence);
    }

    private static Result of(long seed, Function<RandomGenerator, Plan> planner, Consumer<String> log,
            Consumer<History> evidence) {
        var simulation = new Simulation(seed);
        return Diary.keep(seed, simulation.scheduler(), log,
                diary -> new Run(seed, planner, simulation, diary).play(log, evidence));
    }

    static Result of(long seed) {
        return of(seed, _ -> {}, _ -> {});
    }

    private Result play(Consumer<String> log, Consumer<History> evidence) {
        History history = traffic.history(List.of());
        try {
            if (!endureUnlessARestoreIsDue()) {
                archives.restoreNewest(backups, traffic.history(List.of()), log);
                return result(history);
            }
            if (cluster.lostWrites) {
                history = judgeLoss();
            } else {
                if (batches != null) batches.judgeAndResend(traffic.readEverything());
                traffic.probe();
                history = traffic.readEverything();
            }
            audits.round();
            cluster.invariants.compareAll();
            runFor(50);
        } finally {
            evidence.accept(history);
        }
        if (!cluster.lostWrites) judge(history);
        if (cluster.plan.shortKeys() && !cluster.lostWrites) new KeyExpiry(cluster, traffic.callers, random).check();
        backups.restore(history, log);
        archives.restore(backups, history, log);
        return result(history);
    }

    private Result result(History history) {
        Rare.sumUpLosses(cluster.diary.reached);
        Scheduler scheduler = cluster.scheduler;
        return new Result(scheduler.trace(), cluster.diary.reached, cluster.diary.forceRequests,
                history.exchanges().size(),
                Duration.ofNanos(cluster.diary.elapsedNanos()));
    }

    /** Keys that are kept only for minutes may expire meanwhile, and then rightly pay again. */
    private History judgeLoss() {
        List<Exchange> earlier = List.copyOf(traffic.history(List.of()).exchanges());
        var feed = cluster.plan.shortKeys()
                ? traffic.readEverything().feed()
                : new Resending(cluster, traffic, earlier).check(
                        success -> !cluster.lineages.mayHaveLost(Resending.shardOf(success.reply()), success.window()));
        new Aftermath(cluster, traffic.callers, cluster.stops.mayHaveHiddenAHoldsAge()).check(feed);
        audits.startAfresh();
        // Without the payouts that have just emptied the accounts.
        return new History(earlier, List.of(), traffic.readEverything().feed(), traffic.history(feed).rules());
    }

    private void judge(History history) {
        traffic.judge(history);
        var findings = new Findings();
        // Jumps of a few days are followed, and may add up.
        DateCheck.run(history.feed(), Machine.START.plus(Duration.ofDays(100)), findings);
        Traffic.requireNone(findings);
        Rare.findIn(cluster);
    }

    /** Returns false where the manual says to restore. */
    private boolean endureUnlessARestoreIsDue() {
        try {
            endure();
            return true;
        } catch (Losses.EverythingLost _) {
            new Stranding(cluster, traffic).checkAnswers();
            return false;
        } catch (Cluster.Stall stall) {
            var stranding = new Stranding(cluster, traffic);
            if (!stranding.isListed()) throw stall;
            stranding.check();
            cluster.invariants.compareAll();
            return false;
        }
    }

    private void endure() {
        cluster.ids().forEach(cluster::start);
        traffic.openAccounts();
        archives.begin();
        if (sales != null) {
            sales.openAccounts();
            nemesis.finalizeBy(sales::finalizeThrough);
        }
        if (batches != null) batches.start();
        for (int round = 0; round < cluster.plan.rounds(); round++) {
            long spreadMillis = 1L << random.nextInt(1, 9);
            traffic.burst(spreadMillis);
            runFor(random.nextLong(2 * spreadMillis));
            audits.round();
            if (round == finalizingRound) nemesis.finalizeUpgrade();
            nemesis.strike();
            long pauseMillis = 1L << random.nextInt(3, 12);
            traffic.burst(pauseMillis);
            runFor(random.nextLong(pauseMillis));
        }
        cluster.windows.stopKilling();
        archives.calm();
        if (finalizingRound == cluster.plan.rounds()) nemesis.finalizeUpgrade();
        nemesis.strikeLast();
        nemesis.relent();
        traffic.settle();
        cluster.demand("a cluster that is well", cluster::isWell);
        if (cluster.lostWrites) {
            cluster.demand("the mending", cluster::isMended);
            new Owners(cluster).awaitAgreement();
        }
        archives.relent();
        if (!cluster.plan.shortKeys()) RegionRules.awaitFirstRegion(cluster);
        // Long enough for the last short hold to expire, and for debt to be repaid. After a loss the resending waits for that.
        if (!cluster.lostWrites || cluster.plan.shortKeys()) runFor(cluster.lostWrites ? 15_000 : 3000);
    }

    private void runFor(long millis) {
        cluster.scheduler.runFor(Duration.ofMillis(millis));
    }
}
