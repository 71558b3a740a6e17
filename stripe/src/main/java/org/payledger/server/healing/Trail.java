package org.payledger.server.healing;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.Register;
import org.payledger.server.healing.Losses.Loss;

/**
 * Where a pass stood at earlier times, and the losses that it has gone back for, in a replicated register. Whatever lies
 * after the position that it had when a loss began may have been lost. One thread uses it.
 */
final class Trail {
    private static final Duration STRIDE = Duration.ofMinutes(1);
    private static final int MAX_STEPS = 64;
    private static final Codec<Stored> CODEC = Codec.of(Stored.class);

    /** Every event before an epoch second was durable by a ledger time. */
    private record Step(long micros, long second) {}

    private record Stored(List<Loss> losses, List<Step> steps) {}

    private final String name;
    private final Healer.Host host;
    private final int backfillSeconds;
    private Stored stored = new Stored(List.of(), List.of());
    private long version;
    private @Nullable Moment noted;

    Trail(String name, Healer.Host host, int backfillSeconds) {
        this.name = name;
        this.host = host;
        this.backfillSeconds = backfillSeconds;
    }

    void load() throws InterruptedException, ExecutionException {
        Register saved = host.ledger().call(gateway -> gateway.register(name)).get();
        version = saved.version();
        stored = version == 0 ? new Stored(List.of(), List.of()) : CODEC.decode(saved.value());
        noted = null;
    }

    /** Notes where the very first reading starts. No loss takes the pass further back. */
    void begin(long second) {
        stored = new Stored(stored.losses, List.of(new Step(0, second)));
    }

    /**
     * The second to go back to, if any of these losses is new. A notice may have waited on another shard, a window for its
     * key's claim and another for the payment, before it came to the one that lost it.
     */
    OptionalLong startFor(List<Loss> losses) {
        long longestWait = 2 * host.ledger().gateway().rules().windowMicros();
        return losses.stream().filter(loss -> stored.losses.stream().noneMatch(loss::isCoveredBy))
                .mapToLong(loss -> positionAt(Math.max(0, loss.afterMicros() - longestWait))).min();
    }

    /** The first position that is known. */
    long beginning() {
        return stored.steps.isEmpty() ? Long.MAX_VALUE : stored.steps.getFirst().second;
    }

    /** Release 0.4.0 left no trail, so for its time this is where a first reading would have started. */
    private long positionAt(long micros) {
        long first = beginning();
        return stored.steps.stream().filter(step -> step.micros <= micros).mapToLong(Step::second).max()
                .orElse(micros == 0 ? first : Math.min(first, MICROSECONDS.toSeconds(micros) - backfillSeconds));
    }

    /**
     * Notes a position that has been saved, now and then, and the losses that it allows for.
     *
     * @return false if another node has changed the trail since it was loaded
     */
    boolean note(long second, List<Loss> losses) throws InterruptedException, ExecutionException {
        boolean fresh = !stored.steps.isEmpty() && (stored.steps.getLast().second == second
                || (stored.steps.getLast().second < second && noted != null && !noted.isOlderThan(STRIDE)));
        if (fresh && stored.losses.containsAll(losses)) return true;
        Moment began = Moment.now(host.clock());
        // The position was saved on this shard, whose clock is therefore past every write that it stands for.
        long now = host.ledger().call(gateway -> gateway.status(0)).get().clock();
        List<Step> steps = new ArrayList<>(stored.steps.stream().filter(step -> step.second <= second).toList());
        steps.add(new Step(now, second));
        if (steps.size() > MAX_STEPS) steps.remove(leastNeeded(steps, now));
        Stored next = new Stored(Stream.concat(losses.stream(), stored.losses.stream()
                .filter(old -> losses.stream().noneMatch(loss -> loss.shard() == old.shard()))).toList(), steps);
        var set = host.ledger().call(gateway -> gateway.compareAndSet(name, version, CODEC.encode(next))).get();
        if (set.isEmpty()) return false;
        version = set.get().version();
        stored = next;
        noted = began;
        return true;
    }

    /** The step whose absence leaves the smallest gap for its age. */
    private static int leastNeeded(List<Step> steps, long now) {
        return IntStream.range(1, steps.size() - 1).boxed().min(Comparator.comparingDouble(
                i -> (steps.get(i + 1).micros - steps.get(i - 1).micros) / (1.0 + now - steps.get(i).micros)))
                .orElseThrow();
    }
}
