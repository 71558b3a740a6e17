package org.payledger.tools.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.payledger.tools.chaos.history.History;

/**
 * Runs many seeds on several threads, prints a line for each that fails, and exits with 1 if any did. A single seed is run
 * with its whole log, and leaves its requests and its feed in the working directory.
 */
final class Seeds {
    /** With a step of as many as there are faults, every seed includes the same {@link Fault}. */
    private static final long STEP = Long.getLong("simulation.step", 1);

    /** Whether to run {@link BareShards} in place of whole nodes. */
    private static final boolean BARE = Boolean.getBoolean("simulation.bare");
    /** Whether every seed has little but {@link Losses}. */
    private static final boolean LOSSES = Boolean.getBoolean("simulation.losses");
    /** Whether every seed's zones are regions. */
    private static final boolean REGIONS = Boolean.getBoolean("simulation.regions");
    private static final int SEEDS_PER_COLLECTION = 16;

    private final Map<Rare, Integer> reached = new EnumMap<>(Rare.class);
    private final Map<Fate, Integer> forceRequests = new EnumMap<>(Fate.class);
    private final NavigableMap<Long, String> failures = new TreeMap<>();
    private final Consumer<String> out;
    private long passed;
    private long attempts;
    private Duration simulated = Duration.ZERO;

    Seeds(Consumer<String> out) {
        this.out = out;
    }

    /** Takes the first seed, how many to run, and optionally after how many failures to stop. */
    public static void main(String[] arguments) {
        long first = Long.parseLong(arguments[0]);
        long count = Long.parseLong(arguments[1]);
        if (count == 1) {
            System.out.println(run(first, System.out::println, Seeds::save));
            return;
        }
        var seeds = new Seeds(System.out::println);
        seeds.run(first, count, arguments.length > 2 ? Long.parseLong(arguments[2]) : 20);
        System.out.println(seeds);
        Set<Rare> missed = EnumSet.copyOf(BARE ? Rare.OF_BARE_SHARDS : Rare.OF_WHOLE_NODES);
        missed.removeIf(state -> seeds.passed < 600 || STEP > 1 || LOSSES || seeds.reached.containsKey(state));
        if (seeds.reached.getOrDefault(Rare.WRITES_LOST, 0) >= 200)
            Rare.OF_LOSSES.stream().filter(state -> !seeds.reached.containsKey(state)).forEach(missed::add);
        if (!missed.isEmpty()) System.out.println("No seed reached " + missed);
        System.exit(seeds.failures() == 0 && missed.isEmpty() ? 0 : 1);
    }

    private static Run.Result run(long seed, Consumer<String> log, Consumer<History> evidence) {
        if (LOSSES) return Run.ofLosses(seed, log, evidence);
        if (REGIONS) return Run.ofRegions(seed, log, evidence);
        return BARE ? BareRun.of(seed, log, evidence) : Run.of(seed, log, evidence);
    }

    /** Seeds start in order, so the first failure says how many seeds a bug needs. Returns that, or null. */
    @Nullable
    String run(long first, long count, long mostFailures) {
        var next = new AtomicLong();
        IntStream.range(0, Runtime.getRuntime().availableProcessors()).parallel().forEach(_ -> {
            for (long turn; (turn = next.getAndIncrement()) < count && failures() < mostFailures;) {
                try {
                    add(run(first + turn * STEP, _ -> {}, _ -> {}));
                } catch (AssertionError failure) {
                    add(first + turn * STEP, failure);
                }
            }
        });
        return failures.isEmpty() ? null : failures.firstEntry().getValue();
    }

    private synchronized long failures() {
        return failures.size();
    }

    private synchronized void add(Run.Result result) {
        if (++passed % 500 == 0) out.accept(passed + " seeds have passed");
        // Only a full collection frees the memory that killed stores held outside the heap.
        if (passed % SEEDS_PER_COLLECTION == 0) System.gc();
        attempts += result.attempts();
        simulated = simulated.plus(result.simulated());
        result.forceRequests().forEach((fate, count) -> forceRequests.merge(fate, count, Integer::sum));
        result.reached().forEach(state -> reached.merge(state, 1, Integer::sum));
    }

    private synchronized void add(long seed, AssertionError failure) {
        String line = "%.400s".formatted(String.valueOf(failure.getMessage()).lines().findFirst().orElse(""));
        failures.put(seed, line);
        out.accept(line);
    }

    private static void save(History history) {
        try {
            history.save(Path.of(""));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized String toString() {
        return passed + " seeds passed and " + failures() + " failed. Those that passed had " + attempts
                + " attempts in "
                + simulated.toSeconds() + " simulated seconds, and reached " + reached
                + (forceRequests.isEmpty() ? "" : ". Force requests after a loss: " + forceRequests);
    }
}
