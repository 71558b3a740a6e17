package org.payledger.tools.bench;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.cli.Output;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code payledger bench}. */
@Command(name = "bench", sortOptions = false, description = {
        "Offer load on a fixed schedule, check every answer, and report latency.",
        "Starts a temporary cluster unless one is named. What it writes to a named cluster stays there for ever. Exits 1 on a wrong answer, or on none in a minute."})
public final class BenchCommand implements Callable<Integer> {
    private static final Duration TRIAL = Duration.ofSeconds(10);
    private static final Duration TRIAL_WARM_UP = Duration.ofSeconds(3);

    /**
     * @param highestRate what a search found; 0 if no rate held
     * @param givenUp requests that had no final answer after a minute of retries
     */
    record Result(List<StepReport> steps, @Nullable Integer highestRate, List<StepReport.Latency> otherCalls,
            long balancesChecked, long mismatches, List<String> firstMismatches, long givenUp) {}

    @Mixin
    private LoadOptions load;

    @Mixin
    private TargetOptions targetOptions;

    @Option(names = "--shared", description = "Others write to the cluster too, so don't check its fee and dispute balances.")
    private boolean shared;

    @Option(names = "--start-at", paramLabel = "TIME", description = "Open the accounts, then wait for this RFC 3339 time.")
    private @Nullable Instant startAt;

    @Option(names = "--run", paramLabel = "NAME", description = "A new name, under which several generators start together and share their merchants.")
    private @Nullable String run;

    @Option(names = "--generators", paramLabel = "N", description = "How many take part in --run. Give all the same load; each offers it. Default: 1")
    private int generators = 1;

    @Option(names = "--generator", paramLabel = "I", description = "Which this one is, from 0. Number 0 checks the shared balances and reports for all.")
    private int generator;

    @Option(names = "--other-calls", description = "Afterwards, time each other call of the API, one at a time.")
    private boolean otherCalls;

    @Mixin
    private Output output;

    private final List<StepReport> reports = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        load.validate();
        LoadOptions.require(!targetOptions.kills() || (!load.search && load.steps().size() == 1),
                "--kill-node needs a run of one step");
        Team.Seat seat = seat();
        try (Target target = targetOptions.open(load.workload().stripe());
                Bench bench = new Bench(load.workload(),
                        target.settings().withConnections(load.connectionsPerThread(target.settings().urls().size()),
                                load.pipeline()).withHttp2(load.http2),
                        target.client(), target.webhookSecret(), load.threads(), target.servers(),
                        shared, run,
                        output.err())) {
            bench.openAccounts(generator == 0);
            Team team = null;
            if (seat != null) {
                team = new Team(seat, new Noticeboard(target.client(), seat.run(), load.workload().currency()));
                sleepUntil(team.agreeOnStart(load.workload().merchants() + " merchants and " + load.steps()));
            }
            if (startAt != null) sleepUntil(startAt);
            Integer highest = null;
            if (load.search) highest = search(bench, load.steps().getFirst());
            else
                load.steps().forEach(step -> offer(bench, step, target.midway()));
            long checked = bench.checkCustomers();
            if (team != null && generator > 0) {
                team.handIn(new Team.Share(bench.tallies().stream().map(Tally::written).toList(),
                        bench.population().sharedChanges(), checked, bench.mismatches().written()));
            } else {
                if (team != null) checked += addUp(bench, team.collect());
                checked += bench.checkShared();
            }
            Result result = new Result(reports, highest, otherCalls ? bench.timeOtherCalls() : List.of(), checked,
                    bench.mismatches().wrong(), bench.mismatches().first(), bench.mismatches().givenUp());
            output.print(result, () -> print(result));
            return bench.mismatches().count() == 0 ? 0 : 1;
        }
    }

    private Team.@Nullable Seat seat() {
        LoadOptions.within("--generators", generators, 1, 10_000);
        LoadOptions.within("--generator", generator, 0, generators - 1);
        if (run == null) {
            LoadOptions.require(generators == 1, "--generators needs --run");
            return null;
        }
        LoadOptions.require(run.matches("[A-Za-z0-9][A-Za-z0-9_-]{0,31}"),
                "--run has up to 32 letters, digits, - and _");
        LoadOptions.require(targetOptions.namesCluster() && !load.search,
                "--run needs a named cluster, and no --search");
        return new Team.Seat(run, generator, generators);
    }

    private static void sleepUntil(Instant time) throws InterruptedException {
        Thread.sleep(Duration.between(Instant.now(), time));
    }

    /** Makes the books and the reports those of the whole team. Returns how many balances the others checked. */
    private long addUp(Bench bench, List<Team.Share> others) {
        bench.population().complete(others.stream().map(Team.Share::changes).toList());
        others.forEach(other -> bench.mismatches().add(other.mismatches()));
        for (int i = 0; i < reports.size(); i++) {
            Tally total = bench.tallies().get(i);
            for (Team.Share other : others) {
                if (i < other.steps().size()) total.add(Tally.read(other.steps().get(i)));
            }
            Step step = load.steps().get(i);
            reports.set(i, StepReport.of(step.at(step.rate() * generators, step.warmUp(), step.measured()), total,
                    CpuTime.UNKNOWN, CpuTime.UNKNOWN));
        }
        return others.stream().mapToLong(Team.Share::balancesChecked).sum();
    }

    private int search(Bench bench, Step first) {
        return RateSearch.highest(first.rate(),
                rate -> offer(bench,
                        first.at(rate, reports.isEmpty() ? first.warmUp() : shorter(TRIAL_WARM_UP, first.warmUp()),
                                shorter(TRIAL, first.measured())),
                        () -> {}),
                rate -> offer(bench, first.at(rate, shorter(TRIAL_WARM_UP, first.warmUp()), first.measured()),
                        () -> {}));
    }

    private static Duration shorter(Duration one, Duration other) {
        return one.compareTo(other) < 0 ? one : other;
    }

    /** Returns whether the step held its p99. After a mismatch the books are wrong, so no more load is offered. */
    private boolean offer(Bench bench, Step step, Runnable midway) {
        if (bench.mismatches().count() > 0) return false;
        StepReport report = bench.offer(step, midway);
        reports.add(report);
        output.err().println(report.summary());
        output.err().flush();
        return report.holds(load.p99Millis);
    }

    private void print(Result result) {
        if (!reports.isEmpty()) StepReport.print(reports.getLast().latencies(), output);
        if (otherCalls) StepReport.print(result.otherCalls(), output);
        reports.forEach(report -> output.out().println(report.summary()));
        if (result.highestRate() != null) {
            output.out().printf(Locale.ROOT, "highest rate with p99 within %.0f ms: %d payments/s%n", load.p99Millis,
                    result.highestRate());
        }
        result.firstMismatches().forEach(mismatch -> output.out().println("MISMATCH: " + mismatch));
        if (result.givenUp() > 0) {
            output.out().printf(Locale.ROOT, "GAVE UP on %,d requests that had no final answer after %d s%n",
                    result.givenUp(), Sender.PATIENCE.toSeconds());
        }
        output.out().printf(Locale.ROOT, "checked every answer and %,d final balances: %,d mismatches%n",
                result.balancesChecked(), result.mismatches());
    }
}
