package org.payledger.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.testkit.KnownIssue;

/** The rule against a model of a ledger, in steps of a millisecond. */
class AdmissionTest {
    private static final int COST = 1000;
    private static final int ROOM = 100 * COST;
    private static final int ANSWER_BYTES = 50_000;
    private static final int PEAK = 10;

    private record Started(String caller, int arrivedMillis, int startedMillis) {}

    private final ArrayDeque<Started> underWay = new ArrayDeque<>();
    private final List<Started> finished = new ArrayList<>();
    private Admission admission = admission(Lane.WRITES);
    private int lengths = 1;
    private int millis;
    private int refused;
    private int longestWaitMillis;

    private static Admission admission(Lane lane) {
        return new Admission(lane, ROOM, 1000L * ROOM, () -> 0);
    }

    @Test
    void aSlightRequestNeedsNoRoomAndOneThatIsHeldBackIsPassedOver() {
        List<String> started = new ArrayList<>();
        record Named(String name, boolean isHeldBack, boolean isSlight,
                List<String> started) implements Admission.Waiter {
            @Override
            public boolean isWaiting() {
                return true;
            }

            @Override
            public void start() {
                started.add(name);
            }

            @Override
            public void refuse() {}
        }
        admission.started(ROOM);
        admission.join("a", new Named("held back", true, true, started));
        admission.join("b", new Named("large", false, false, started));
        admission.join("c", new Named("slight", false, true, started));
        admission.startSome();
        assertThat(started).containsExactly("slight");
        admission.finished(ROOM, 0, true);
        admission.startSome();
        assertThat(started).containsExactly("slight", "large");
        assertThat(admission.canStartAny()).isFalse();
        assertThat(admission.hasWaiters()).isTrue();
    }

    /** As {@link Exchange#expectLengths} does. */
    private int parkedCost() {
        return lengths > 1 ? COST : 0;
    }

    private void offer(String caller, int count) {
        offer(caller, caller, count);
    }

    private void offer(Object line, String caller, int count) {
        int arrived = millis;
        for (int i = 0; i < count; i++) {
            admission.join(line, new Admission.Waiter() {
                @Override
                public boolean isWaiting() {
                    return true;
                }

                @Override
                public void start() {
                    admission.started(COST);
                    admission.park(parkedCost());
                    underWay.add(new Started(caller, arrived, millis));
                }

                @Override
                public void refuse() {
                    refused++;
                    longestWaitMillis = Math.max(longestWaitMillis, millis - arrived);
                }
            });
        }
    }

    /** A connection, whose first request alone is in line. Cutting it off costs as much as a refusal. */
    private final class Pipeline implements Admission.Waiter {
        final ArrayDeque<Integer> arrivals = new ArrayDeque<>();

        void add() {
            arrivals.add(millis);
            if (arrivals.size() == 1) admission.join("a", this);
        }

        @Override
        public boolean isWaiting() {
            return true;
        }

        @Override
        public void start() {
            admission.started(COST);
            underWay.add(new Started("a", arrivals.element(), millis));
            end(1);
        }

        @Override
        public void refuse() {
            refused++;
            end(1);
        }

        @Override
        public void cutOff() {
            refused++;
            end(arrivals.size());
        }

        private void end(int requests) {
            longestWaitMillis = Math.max(longestWaitMillis, millis - arrivals.element());
            for (int i = 0; i < requests; i++)
                arrivals.remove();
            if (!arrivals.isEmpty()) admission.join("a", this, MILLISECONDS.toNanos(millis - arrivals.element()));
        }
    }

    /** The ledger finishes at most {@link #PEAK} requests a millisecond, none sooner than its latency. */
    private void run(int duration, int latencyMillis, Runnable eachMillisecond) {
        finished.clear();
        refused = 0;
        for (int end = millis + duration; millis < end; millis++) {
            admission.advance(MILLISECONDS.toNanos(1));
            for (int i = 0; i < PEAK && !underWay.isEmpty()
                    && underWay.element().startedMillis + latencyMillis <= millis; i++) {
                finished.add(underWay.remove());
                admission.park(-parkedCost());
                admission.finished(COST, ANSWER_BYTES, true);
            }
            eachMillisecond.run();
            admission.startSome();
            admission.refuseSome();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10})
    void keepsItsPeakUnderAFloodAndForgetsItWithinASecond(int times) {
        run(3000, 5, () -> offer("a", times * PEAK));
        run(1000, 5, () -> offer("a", times * PEAK));
        assertThat(finished).hasSize(1000 * PEAK)
                .allMatch(request -> request.startedMillis - request.arrivedMillis < 5);
        assertThat(refused).isBetween(950 * (times - 1) * PEAK, 1050 * (times - 1) * PEAK);
        assertThat(underWay).hasSizeLessThan(310 * PEAK);

        run(1000, 5, () -> offer("a", PEAK / 2));
        run(100, 5, () -> offer("a", PEAK / 2));
        assertThat(refused).isZero();
        assertThat(underWay).hasSizeLessThanOrEqualTo(5 * PEAK);
    }

    @Test
    void spendsASixthOfItsTimeOnRefusalsHoweverIdleItIsAndAQuarterOnceTheyAreLate() {
        long refusalNanos = 25_000;
        admission = new Admission(Lane.WRITES, ROOM, ROOM, () -> refused * refusalNanos);
        run(1000, 5, () -> offer("a", 10 * PEAK));
        run(1000, 5, () -> offer("a", 10 * PEAK));
        assertThat(refused * refusalNanos).isBetween(MILLISECONDS.toNanos(162), MILLISECONDS.toNanos(172));
        assertThat(finished).hasSize(1000 * PEAK);
        run(200, 5, () -> offer("a", 10 * PEAK));
        run(400, 5, () -> offer("a", 10 * PEAK));
        assertThat(refused * refusalNanos).isBetween(MILLISECONDS.toNanos(98), MILLISECONDS.toNanos(102));
        assertThat(finished).hasSize(400 * PEAK);
    }

    /** Refusing all of it one by one would take over six seconds, and leave no time to serve. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100, 2000})
    void answersAllOfALargeFloodWithinThreeSeconds(int connections) {
        admission = new Admission(Lane.WRITES, ROOM, ROOM, () -> refused * 25_000L);
        List<Pipeline> pipelines = Stream.generate(Pipeline::new).limit(connections).toList();
        run(3000, 5, () -> IntStream.range(0, 10 * PEAK)
                .forEach(i -> pipelines.get((10 * PEAK * millis + i) % connections).add()));
        assertThat(finished).hasSizeGreaterThan(2990 * PEAK);
        assertThat(refused * 25_000L).isLessThan(MILLISECONDS.toNanos(900));
        run(3000, 5, () -> {});
        assertThat(admission.hasWaiters()).as("requests that still wait").isFalse();
        assertThat(pipelines).allMatch(pipeline -> pipeline.arrivals.isEmpty());
        assertThat(longestWaitMillis).isLessThan(3000);
    }

    @Test
    @KnownIssue(symptom = "requests that got neither an answer nor a refusal")
    void givesEachRequestOfALargeFloodAnAnswerOrARefusalOfItsOwn() {
        admission = new Admission(Lane.WRITES, ROOM, ROOM, () -> refused * 25_000L);
        List<Pipeline> pipelines = Stream.generate(Pipeline::new).limit(100).toList();
        run(6000, 5, () -> {
            if (millis < 3000) pipelines.forEach(Pipeline::add);
        });
        assertThat(admission.hasWaiters()).isFalse();
        assertThat(300_000 - finished.size() - refused).as("requests that got neither an answer nor a refusal")
                .isZero();
    }

    /** Payments make each turn 50 ms long, and a thousand signed events come each second, which take 0.3 ms each to start. */
    @Test
    void refusesNoSignedEventWhilePaymentsMakeEachTurnLong() {
        admission = new Admission(Lane.NOTIFICATIONS, 10L * ROOM, 10L * ROOM, () -> {
            if (!underWay.isEmpty()) admission.lengthen(4);
            return underWay.size() * 300_000L;
        });
        for (; millis < 10_000; millis += 50) {
            admission.advance(MILLISECONDS.toNanos(50));
            for (; !underWay.isEmpty(); underWay.remove())
                admission.finished(COST, 0, true);
            offer("stripe", 50);
            admission.startSome();
            admission.refuseSome();
        }
        assertThat(refused).as("the events that were refused").isZero();
    }

    /** On a cold node that payments saturate, each of an event's four calls takes half a second. */
    @Test
    void refusesNoSignedEventWhilePaymentsMakeEachCallSlow() {
        admission = admission(Lane.NOTIFICATIONS);
        lengths = 4;
        run(20_000, 2000, () -> offer("stripe", 1));
        run(5000, 2000, () -> offer("stripe", 1));
        assertThat(refused).as("the events that were refused").isZero();
    }

    /** A connection has one request in line, so this is the longest line that connections can make. */
    @ParameterizedTest
    @EnumSource(names = {"WRITES", "READS", "LISTS"})
    void answersEveryConnectionWithinThreeSecondsThoughEachAsksAgainAtOnce(Lane lane) {
        admission = new Admission(lane, COST, COST, () -> refused * 25_000L);
        offer("a", 16_384);
        AtomicInteger replaced = new AtomicInteger();
        run(30_000, 5, () -> {
            int answered = finished.size() + refused;
            offer("a", answered - replaced.getAndSet(answered));
            if (millis == 10_000) longestWaitMillis = 0;
        });
        assertThat(longestWaitMillis).isBetween(1500, 3000);
    }

    @Test
    void servesABurstFromIdleInOrderWithNoRefusal() {
        offer("a", 500 * PEAK);
        run(600, 5, () -> {});
        assertThat(finished).hasSize(500 * PEAK);
    }

    @Test
    void servesTheReadsThatAStreamHasSetAsideInOrderHoweverLongTheirLineStays() {
        admission = admission(Lane.READS);
        var aside = new Admission.Bounded("a");
        offer(aside, "a", 500 * PEAK);
        run(3000, 5, () -> offer(aside, "a", PEAK));
        assertThat(refused).isZero();
        assertThat(finished).extracting(Started::arrivedMillis).hasSizeGreaterThan(2900 * PEAK).isSorted();
    }

    @Test
    void refusesNothingWhileTheLedgerStandsStillForNearlyASecond() {
        run(900, 5000, () -> offer("a", PEAK / 2));
        assertThat(refused).isZero();
        run(3000, 5, () -> offer("a", PEAK / 2));
        assertThat(finished).hasSizeGreaterThan(3500 * PEAK / 2);
    }

    @Test
    void doesNotTakeALongerStallForAFlood() {
        run(1000, 5, () -> offer("a", PEAK / 4));
        run(1500, 5000, () -> offer("a", PEAK / 4));
        assertThat(refused).isZero();
        run(1000, 5, () -> offer("a", PEAK / 4));
        assertThat(refused).isZero();
    }

    @Test
    void opensUpAgainAfterALongOutage() {
        run(3000, 50_000, () -> offer("a", PEAK / 2));
        assertThat(refused).isPositive();
        run(1000, 5, () -> offer("a", PEAK / 2));
        run(1000, 5, () -> offer("a", PEAK / 2));
        assertThat(refused).isZero();
        assertThat(finished).allMatch(request -> request.startedMillis == request.arrivedMillis);
    }

    @Test
    void neverRefusesACallerThatWaitsForItsAnswers() {
        admission = new Admission(Lane.WRITES, 4 * COST, 4 * COST, () -> 0);
        offer("a", 48);
        AtomicInteger replaced = new AtomicInteger();
        run(10_000, 120, () -> offer("a", finished.size() - replaced.getAndSet(finished.size())));
        assertThat(refused).isZero();
        assertThat(finished).hasSizeGreaterThan(300);
    }

    @Test
    void keepsTheOrderOfManyCallersThatWaitForTheirAnswersWhileTheWaitIsShort() {
        admission = new Admission(Lane.WRITES, ROOM, ROOM, () -> 0);
        offer("a", 200 * PEAK);
        AtomicInteger replaced = new AtomicInteger();
        run(5000, 5, () -> offer("a", finished.size() - replaced.getAndSet(finished.size())));
        assertThat(refused).isZero();
        assertThat(finished).allMatch(request -> request.startedMillis - request.arrivedMillis < 210);
    }

    @Test
    void makesRoomForWritesThatAreSlowOnlyBecauseTheyTravelFar() {
        run(8000, 200, () -> offer("a", PEAK / 2));
        run(1000, 200, () -> offer("a", PEAK / 2));
        assertThat(refused).isZero();
        assertThat(finished).hasSize(1000 * PEAK / 2);
    }

    @Test
    void aPacedLaneAnswersAtItsRateAndCatchesUpAfterwards() {
        admission = new Admission(Lane.SCANS, 4 * COST, ROOM, () -> 0);
        admission.pace(1_500_000);
        offer("a", 60);
        run(1000, 2, () -> {});
        assertThat(finished.size() * ANSWER_BYTES).isBetween(1_300_000, 1_600_000);
        int rest = 60 - finished.size();
        admission.pace(0);
        run(20, 2, () -> {});
        assertThat(finished).hasSize(rest);
    }

    @Test
    void givesAModestCallerAllThatItAsksBesideAGreedyOne() {
        admission = admission(Lane.READS);
        run(2000, 5, () -> {
            offer("greedy", 10 * PEAK);
            offer("modest", 1);
        });
        assertThat(finished.stream().filter(request -> request.caller.equals("modest"))).hasSizeGreaterThan(1980);
        assertThat(underWay).hasSizeLessThanOrEqualTo(ROOM / COST);
    }

    @Test
    void requestsOfSeveralCallsAreNotRefusedWhileWritesKeepEachCallWaiting() {
        admission = admission(Lane.NOTIFICATIONS);
        lengths = 4;
        run(20_000, 800, () -> offer("a", 1));
        run(5000, 800, () -> offer("a", 1));
        assertThat(refused).isZero();
        assertThat(finished).hasSize(5000);
    }

    @Test
    void onlyATurnWithRequestsOfSeveralCallsHasALongerSlice() {
        admission = new Admission(Lane.NOTIFICATIONS, ROOM, ROOM, () -> {
            if (lengths > 1 && !underWay.isEmpty()) admission.lengthen(lengths);
            return underWay.size() * 300_000L;
        });
        offer("a", 50);
        lengths = 4;
        admission.startSome();
        assertThat(underWay).hasSize(14);
        lengths = 1;
        admission.startSome();
        assertThat(underWay).hasSize(16);
    }
}
