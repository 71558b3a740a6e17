package org.payledger.server.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loops with endless batches share a model of a cluster: one queue with a fixed capacity, and then a fixed delay. */
class PaceTest {
    private static final long MILLI = 1_000_000;
    private static final int CAPACITY = 100;
    private static final int ROOM = 10_000;

    private static final class Loop {
        final Pace pace = new Pace();
        int underWay;
        long finished;
    }

    private record Item(Loop loop, long startedNanos, long dueMillis) {}

    private final List<Loop> loops = new ArrayList<>(Stream.generate(Loop::new).limit(3).toList());
    private final ArrayDeque<Item> underWay = new ArrayDeque<>();
    private final List<Long> latencies = new ArrayList<>();
    private long millis;
    private long served;

    /** Returns the share of the capacity that was used. */
    private double run(int seconds, int delayMillis, boolean givesWay) {
        latencies.clear();
        loops.forEach(loop -> loop.finished = 0);
        long finished = 0;
        for (long end = millis + 1000L * seconds; millis < end; millis++) {
            for (Loop loop : loops) {
                if (givesWay || loop.pace.isLimited()) loop.pace.advance(millis * MILLI, millis * MILLI, givesWay);
            }
            for (; !underWay.isEmpty() && underWay.element().dueMillis <= millis; finished++) {
                Item item = underWay.remove();
                Loop loop = item.loop;
                loop.pace.finished(item.startedNanos);
                loop.underWay--;
                loop.finished++;
            }
            served = Math.max(served, millis * CAPACITY);
            for (Loop loop : loops) {
                for (; loop.underWay < ROOM && loop.pace.hasRoom(); loop.underWay++) {
                    underWay.add(new Item(loop, loop.pace.started(), served++ / CAPACITY + delayMillis));
                }
            }
            latencies.add(served / CAPACITY + delayMillis - millis);
        }
        return finished / (1000.0 * seconds * CAPACITY);
    }

    /** What another key's write would have taken. */
    private long medianMillis() {
        return latencies.stream().sorted().toList().get(latencies.size() / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10, 40})
    void aFloodThatGivesWayLeavesAShortQueueAtAnyDistanceAndForGood(int delayMillis) {
        assertThat(run(3, delayMillis, false)).isGreaterThan(0.95);
        assertThat(medianMillis()).isGreaterThan(250);
        run(2, delayMillis, true);
        assertThat(medianMillis()).as("at once").isLessThanOrEqualTo(4L * delayMillis);
        run(60, delayMillis, true);
        assertThat(run(12, delayMillis, true)).isGreaterThan(0.85);
        assertThat(medianMillis()).as("a minute later").isLessThanOrEqualTo(4L * delayMillis);

        run(2, delayMillis, false);
        assertThat(loops).noneMatch(loop -> loop.pace.isLimited());
    }

    @Test
    void theRateReturnsOnceTheClusterItselfHasBecomeSlower() {
        run(10, 3, true);
        run(12, 30, true);
        assertThat(run(8, 30, true)).isGreaterThan(0.85);
    }

    @Test
    void aLoopThatJoinsLateGetsAShareAndRaisesNoWaitForLong() {
        run(10, 5, true);
        loops.add(new Loop());
        run(20, 5, true);
        run(8, 5, true);
        assertThat(medianMillis()).isLessThanOrEqualTo(20);
        assertThat(loops).allMatch(loop -> loop.finished > 8000 * CAPACITY / 20);
    }
}
