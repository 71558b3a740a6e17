package org.payledger.tools.simulation;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.payledger.ledger.model.Cause;
import org.payledger.simulator.Machine;
import org.payledger.simulator.Scheduler;
import org.payledger.simulator.Simulation;
import org.payledger.tools.chaos.history.History;
import org.payledger.tools.simulation.BareShards.Weather;

/** One seed's life of {@link BareShards}: a storm, a calm, the plan's theme, and the model's verdict. */
final class BareRun {
    private static final long YEAR_MICROS = Duration.ofDays(365).toNanos() / 1000;

    private final Simulation simulation;
    private final Scheduler scheduler;
    private final Diary diary;
    private final RandomGenerator random;
    private final BarePlan plan;
    private final BareShards ledger;
    private final Traffic traffic;
    private final Sequels sequels;

    private BareRun(long seed, Simulation simulation, Diary diary) {
        this.simulation = simulation;
        scheduler = simulation.scheduler();
        this.diary = diary;
        random = scheduler.random().split();
        plan = BarePlan.draw(seed, random);
        diary.note(plan.toString());
        Midnight.approach(seed, diary);
        ledger = new BareShards(plan, scheduler, diary);
        traffic = new Traffic(ledger, plan.stories());
        traffic.addCardsIfDue(seed);
        sequels = new Sequels(ledger, traffic.callers, random);
    }

    /** Throws an {@link AssertionError} that names the seed if anything is wrong. */
    static Run.Result of(long seed, Consumer<String> log, Consumer<History> evidence) {
        var simulation = new Simulation(seed);
        return Diary.keep(seed, simulation.scheduler(), log,
                diary -> new BareRun(seed, simulation, diary).play(evidence));
    }

    static Run.Result of(long seed) {
        return of(seed, _ -> {}, _ -> {});
    }

    /** What caused each transaction of a seed. */
    static List<Cause> causesOf(long seed) {
        var simulation = new Simulation(seed);
        List<Cause> causes = new ArrayList<>();
        Diary.keep(seed, simulation.scheduler(), _ -> {}, diary -> {
            BareRun run = new BareRun(seed, simulation, diary);
            Run.Result result = run.play(_ -> {});
            run.ledger.shards.stream().flatMap(BareShard::causes).forEach(causes::add);
            return result;
        });
        return causes;
    }

    private Run.Result play(Consumer<History> evidence) {
        History history = traffic.history(List.of());
        try {
            traffic.openAccounts();
            storm();
            traffic.probe();
            if (plan.theme() == BarePlan.Theme.KEYS_EXPIRE) outliveKeys();
            if (plan.theme() == BarePlan.Theme.LONG_STOP) sequels.stopWithHoldsOpen();
            if (plan.theme() == BarePlan.Theme.API_KEYS)
                new KeyHolders(simulation, ledger, traffic.callers.recorder).play();
            calm(Duration.ofSeconds(1));
            history = traffic.readEverything();
        } finally {
            evidence.accept(history);
        }
        traffic.judge(history);
        if (plan.theme() == BarePlan.Theme.RESTORE) sequels.restore();
        if (plan.theme() == BarePlan.Theme.LONG_STOP) growAndConfirmTheDate();
        for (BareShard shard : ledger.shards) {
            if (!shard.matchesAFollower()) throw new AssertionError("A follower makes other rows than its leader");
            Rare.findIn(shard.commands(), diary);
        }
        return new Run.Result(scheduler.trace(), diary.reached, diary.forceRequests, history.exchanges().size(),
                Duration.ofNanos(diary.elapsedNanos()));
    }

    private void storm() {
        ledger.weather = Weather.draw(random);
        long millis = 20L << random.nextInt(8);
        traffic.burst(plan.stories(), millis);
        for (int left = plan.theme() == BarePlan.Theme.SCRAMBLE ? 5 : 0; left > 0; left--) {
            traffic.callers.later(random.nextLong(millis), () -> {
                traffic.tangles.scramble();
                within(200, () -> disturb(true));
            });
        }
        if (plan.theme() == BarePlan.Theme.HOARD) sequels.hoard(millis);
        for (int left = random.nextInt(10); left > 0; left--)
            within(millis, () -> disturb(true));
        if (plan.theme() == BarePlan.Theme.KEYS_EXPIRE) sequels.abandon(millis, ledger.rules().window());
        if (plan.theme() == BarePlan.Theme.DATES_JUMP) {
            sequels.holdThroughJumps(millis);
            for (int left = random.nextInt(1, 4); left > 0; left--)
                within(millis, this::jumpDates);
        }
        scheduler.runFor(Duration.ofMillis(millis + random.nextLong(1000)));
        ledger.weather = Weather.CALM;
        ledger.shards.forEach(shard -> shard.jumpMicros = 0);
        calm(BarePlan.SETTLING);
    }

    private void outliveKeys() {
        Duration life = Duration.of(plan.rules().keyLifeMicros(), ChronoUnit.MICROS);
        for (int left = random.nextInt(4); left > 0; left--)
            within(life.toMillis(), () -> disturb(false));
        sequels.reuseKeys(life);
        scheduler.runFor(life);
        traffic.settle();
        ledger.shards.forEach(BareShard::repeatSecondSteps);
    }

    /** Ledger time does not follow a stop of over a week by itself. No shard may take that for a leap, not even a new one. */
    private void growAndConfirmTheDate() {
        ledger.moveSlots(ledger.addShard());
        calm(Duration.ofSeconds(1));
        ledger.demand("the date", ledger.anyGateway().advanceTime(Machine.trueMicros(scheduler))::isDone);
    }

    private void calm(Duration time) {
        traffic.settle();
        ledger.demand("the moves of slots", () -> !ledger.isMovingSlots());
        ledger.spreadMap();
        scheduler.runFor(time);
    }

    private void disturb(boolean stormy) {
        int number = random.nextInt(ledger.shards.size());
        BareShard shard = ledger.shards.get(number);
        switch (random.nextInt(5)) {
            case 0 -> ledger.crashNode();
            case 1 -> shard.changeLeader(random.nextLong(-200_000, 200_000), stormy && random.nextBoolean());
            case 2 -> {
                shard.reachable = false;
                within(1000, () -> shard.reachable = true);
            }
            default -> ledger.moveSlots(number);
        }
    }

    /** One shard's clocks or all go up to a year wrong. Where ledger time would not follow, an operator may make it. */
    private void jumpDates() {
        long offset = random.nextLong(-YEAR_MICROS / 4, YEAR_MICROS) / (random.nextBoolean() ? 1 : 60);
        List<BareShard> shards = random.nextBoolean()
                ? ledger.shards
                : List.of(ledger.shards.get(random.nextInt(ledger.shards.size())));
        shards.forEach(shard -> shard.jumpMicros = offset);
        if (random.nextBoolean()) shards.forEach(shard -> shard.changeLeader(0, true));
        if (random.nextBoolean()) ledger.anyGateway().advanceTime(shards.getFirst().date());
    }

    private void within(long millis, Runnable step) {
        scheduler.after(Duration.ofMillis(random.nextLong(millis)), step);
    }
}
