package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.tools.simulation.LedgerTimeScript.assertApplied;
import static org.payledger.tools.simulation.LedgerTimeScript.captureOf;
import static org.payledger.tools.simulation.LedgerTimeScript.held;
import static org.payledger.tools.simulation.LedgerTimeScript.openAccounts;
import static org.payledger.tools.simulation.LedgerTimeScript.runUntil;
import static org.payledger.tools.simulation.LedgerTimeScript.started;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.simulator.Machine;
import org.payledger.simulator.Simulation;

/** Holds on whole nodes under random faults, judged by the simulation's own time. Every fourth seed has five replicas. */
@ParameterizedClass(name = "seed {0}")
@MethodSource("seeds")
final class HoldTimingTest {
    /** What round trips may leave uncertain. */
    private static final long SLACK_NANOS = Duration.ofMillis(250).toNanos();

    private final Simulation simulation;
    private final Diary diary;
    private final Cluster cluster;
    private final RandomGenerator random;
    private final List<String> wrong = new ArrayList<>();
    private final BitSet cutOff = new BitSet();
    private int keys;
    private int judged;

    HoldTimingTest(long seed) {
        simulation = new Simulation(seed);
        diary = new Diary(simulation.scheduler(), _ -> {});
        int nodes = seed % 4 == 0 ? 5 : 3;
        cluster = new Cluster(simulation, Plan.calm(nodes, nodes, 3), diary);
        random = simulation.scheduler().random().split();
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("holds.seeds", 8));
    }

    @AfterEach
    void close() {
        diary.close();
    }

    @Test
    void withRightClocksNoKillPauseOrPartitionOfAMinorityDelaysAHold() {
        startWithFunds(10);
        Operation capture = captureOf(cluster, "captured", 200);
        long captureBy = cluster.scheduler.nowNanos() + Duration.ofSeconds(200).toNanos();
        captureOf(cluster, "expired", 200);
        long end = cluster.scheduler.nowNanos() + Duration.ofSeconds(200).toNanos();
        while (end - cluster.scheduler.nowNanos() > Duration.ofSeconds(40).toNanos()) {
            List<Runnable> cures = random.ints(0, cluster.ids().size()).distinct().limit(cluster.ids().size() / 2)
                    .mapToObj(this::hurt).toList();
            runUpTo(8000);
            cures.forEach(Runnable::run);
            cluster.demand("a cluster that is well", cluster::isWell);
            runUpTo(2000);
        }
        runUntil(cluster, captureBy - SLACK_NANOS);
        assertApplied(cluster, "capture", capture);
        assertThat(held(cluster)).isEqualTo(10);
        runUntil(cluster, end + SLACK_NANOS);
        List<Outcome<Recorded>> firstAnswer = new ArrayList<>();
        send(new Operation.Transfer("ann", "shop", 10, "USD", Metadata.NONE), firstAnswer::add);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(firstAnswer).singleElement().isInstanceOf(Outcome.Applied.class);
    }

    @Test
    void withOneWrongClockNoRestartsEndAHoldEarlyOrLetItBeCapturedLateOrDateItAhead() {
        cluster.machine(1).shiftClock(Duration.ofSeconds(List.of(-3600, -3600, -8, 8, 3600).get(random.nextInt(5))));
        startWithFunds(10_000);
        for (int tenth = 0; tenth < 1500; tenth += 2)
            cluster.scheduler.after(Duration.ofMillis(100L * tenth), this::holdAndCapture);
        long end = cluster.scheduler.nowNanos() + Duration.ofSeconds(150).toNanos();
        while (cluster.scheduler.nowNanos() < end) {
            for (int id : cluster.ids()) {
                cluster.scheduler.after(Duration.ofMillis(random.nextInt(1500)),
                        () -> cluster.scheduler.after(Duration.ofMillis(random.nextInt(1000, 7000)), hurt(id)));
            }
            cluster.scheduler.runFor(Duration.ofSeconds(9));
            runUpTo(6000);
        }
        assertThat(wrong).isEmpty();
        assertThat(judged).isGreaterThan(20);
    }

    /** Node 0 hears what node 2 saw of the outage. Node 1 does not, and may lead before it. */
    @Test
    void anOutageThatOneLeaderLeftOutAgesNoLaterHoldUnderTheNext() {
        cluster.machine(1).shiftClock(Duration.ofHours(-1));
        startWithFunds(10_000);
        List<Integer> freshnessMarkers = cluster.ids().stream().filter(id -> id > cluster.ids().size() / 2).toList();
        List<Integer> blind = cluster.ids().stream().filter(id -> id > 0 && !freshnessMarkers.contains(id)).toList();
        cluster.machine(0).kill();
        holdAndCapture();
        cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(100, 2000)));
        blind.forEach(id -> cluster.machine(id).kill());
        cluster.scheduler.runFor(Duration.ofMillis(2500));
        cluster.start(0);
        cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(200, 1000)));
        freshnessMarkers.forEach(id -> cluster.machine(id).kill());
        blind.forEach(cluster::start);
        for (int step = 0; step < 250; step++)
            cluster.scheduler.after(Duration.ofMillis(40L * step), this::holdAndCapture);
        cluster.scheduler.runFor(Duration.ofSeconds(25));
        assertThat(wrong).isEmpty();
        assertThat(judged).isGreaterThan(20);
    }

    /** The last replica runs throughout. Its word alone bars a capture, and with a second machine's it ends the hold. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void clocksThatGoBackHideNoLongOutageThatAReplicaRanThrough(boolean othersRestart, boolean othersReboot) {
        startWithFunds(10);
        Operation late = captureOf(cluster, "brief", 25);
        Operation timely = captureOf(cluster, "long", 200);
        List<Integer> others = cluster.ids().subList(0, cluster.ids().size() - 1);
        for (int id : others) {
            if (othersReboot) cluster.machine(id).losePower();
            else if (othersRestart) cluster.machine(id).kill();
            else
                setCutOff(id, true);
        }
        cluster.scheduler.runFor(Duration.ofSeconds(70));
        cluster.ids().forEach(id -> cluster.machine(id).shiftClock(Duration.ofSeconds(-70)));
        for (int id : others) {
            if (othersRestart) cluster.start(id);
            else
                setCutOff(id, false);
        }
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        List<Outcome<Recorded>> answers = new ArrayList<>();
        send(cluster.running().getFirst(), "late", late, answers::add);
        assertApplied(cluster, "capture", timely);
        cluster.scheduler.runFor(Duration.ofSeconds(1));
        var ended = new Outcome.Refused<Recorded>(Refusal.of(Refusal.Reason.HOLD_ENDED), false);
        assertThat(answers).isEqualTo(othersReboot ? List.of() : List.of(ended));
        assertThat(held(cluster)).isEqualTo(othersReboot ? 10 : 0);
    }

    private void startWithFunds(long more) {
        openAccounts(started(cluster));
        assertApplied(cluster, "more", new Operation.Transfer("funding:USD", "ann", more, "USD", Metadata.NONE));
    }

    /** Kills, pauses or cuts off a node. Returns the cure. */
    private Runnable hurt(int id) {
        return switch (random.nextInt(3)) {
            case 0 -> {
                cluster.machine(id).kill();
                yield () -> cluster.start(id);
            }
            case 1 -> {
                var process = requireNonNull(cluster.machine(id).process());
                process.pause();
                yield process::resume;
            }
            default -> {
                setCutOff(id, true);
                yield () -> setCutOff(id, false);
            }
        };
    }

    private void setCutOff(int node, boolean isCut) {
        cutOff.set(node, isCut);
        simulation.network().heal();
        cutOff.stream().forEach(id -> cluster.ids().stream().filter(other -> other != id)
                .forEach(other -> simulation.network().cut(id, other)));
    }

    private void holdAndCapture() {
        Duration life = Duration.ofSeconds(random.nextInt(2, 12));
        long earliestEnd = cluster.scheduler.nowNanos() + life.toNanos() - SLACK_NANOS;
        send(new Operation.Hold("ann", "shop", 1, "USD", life.toSeconds(), Metadata.NONE), placed -> {
            Recorded hold = ((Outcome.Applied<Recorded>) placed).value();
            long aheadNanos = (hold.time() - GatewayViews.micros(Machine.START)) * 1000 - cluster.scheduler.nowNanos();
            if (aheadNanos > SLACK_NANOS) wrong.add(hold.id() + " is dated ahead by " + Duration.ofNanos(aheadNanos));
            Duration wait = Duration.ofMillis(random.nextLong(life.toMillis() / 2, life.toMillis() + 2000));
            cluster.scheduler.after(wait, () -> send(new Operation.Capture(hold.id(), 1, 0, Metadata.NONE), answer -> {
                judged++;
                boolean captured = answer instanceof Outcome.Applied;
                if (captured && wait.minus(life).toNanos() > SLACK_NANOS) wrong.add(hold.id() + " was captured late");
                if (!captured && cluster.scheduler.nowNanos() < earliestEnd) wrong.add(hold.id() + " ended early");
            }));
        });
    }

    /** Tries once, through any node that runs. */
    private void send(Operation operation, Consumer<Outcome<Recorded>> whenDecided) {
        String key = "key" + keys++;
        List<NodeProcess> running = cluster.running();
        if (!running.isEmpty()) send(running.get(random.nextInt(running.size())), key, operation, whenDecided);
    }

    private void send(NodeProcess node, String key, Operation operation, Consumer<Outcome<Recorded>> whenDecided) {
        node.enter(random, gateway -> gateway.submit(key, operation)
                .thenAccept(outcome -> cluster.scheduler.after(Duration.ZERO, () -> whenDecided.accept(outcome))));
    }

    private void runUpTo(int millis) {
        cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(millis)));
    }
}
