package org.payledger.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.runtime.Loop;

/** Ten nodes call node 0, which may answer twice a millisecond. */
class PacingTest {
    private static final int CALLERS = 10;

    private final Simulation simulation = new Simulation(1);
    private final Scheduler scheduler = simulation.scheduler();
    private final List<SimulatedProcess> processes = IntStream.rangeClosed(0, CALLERS)
            .mapToObj(node -> simulation.machine(node).start(1)).toList();
    private final List<Network> nodes = processes.stream().<Network>map(SimulatedProcess::network).toList();
    private final List<CompletableFuture<Long>> waits = new ArrayList<>();

    PacingTest() {
        simulation.network().setSteadyDelay(ofMillis(1).dividedBy(10));
        nodes.forEach(node -> simulation.machine(node.self()).setTurnDelay(ofMillis(1).dividedBy(100)));
        nodes.getFirst().serve(Service.SHARD, (_, request, responder) -> responder.reply(request));
        nodes.forEach(from -> nodes.forEach(to -> from.send(to.self(), Service.RAFT, new byte[1])));
        scheduler.runFor(ofSeconds(1));
    }

    @Test
    void callsAfterAQuietSpellAreNotHeld() {
        for (int i = 0; i < 4; i++) {
            call(1);
            scheduler.runUntil(waits.getLast()::isDone, ofSeconds(1));
        }
        assertThat(waits.stream().mapToLong(CompletableFuture::join).sum()).isLessThan(ofMillis(3).toNanos());
    }

    @Test
    void aBusyNodeIsNotFloodedByIdleNeighboursAndServesThemAll() {
        flood(() -> {});
        assertThat(simulation.network().writesOf(0)).as("answers, at half the price").isLessThan(2_100);
        assertNotFloodedAndServedWithin(15);
    }

    @Test
    void aBusyNodeThatAlsoMakesCallsWritesOnceAMillisecond() {
        nodes.forEach(node -> node.serve(Service.SHARD, (from, request, responder) -> {
            if (node.self() == 0) node.call(from, Service.SHARD, Lane.ROUTED, request, 1_000);
            responder.reply(request);
        }));
        flood(() -> {});
        assertNotFloodedAndServedWithin(30);
        assertThat(simulation.network().writesOf(0)).isLessThan(1_050);
    }

    @Test
    void replicationPassesTheLine() {
        List<Long> delays = new ArrayList<>();
        long[] sentNanos = {0};
        nodes.get(1).receive(Service.RAFT, (_, _) -> delays.add(scheduler.nowNanos() - sentNanos[0]));
        flood(() -> {
            sentNanos[0] = scheduler.nowNanos();
            nodes.getFirst().send(1, Service.RAFT, new byte[1]);
        });
        assertThat(delays).hasSize(200).allMatch(delay -> delay < ofMillis(2).toNanos());
    }

    @Test
    void heavyReplicationDoesNotHoldUpAnswers() {
        flood(() -> {
            for (int i = 0; i < 10; i++)
                loopOf(0).schedule(i * 500_000L, () -> nodes.getFirst().send(1, Service.RAFT, new byte[1]));
        });
        assertThat(waits).allMatch(wait -> wait.getNow(Long.MAX_VALUE) < ofMillis(30).toNanos());
    }

    @Test
    void callsThatCameInOnePacketAreAnsweredInOne() {
        answerAfterTheRequestedMillis();
        long before = simulation.network().writesOf(0);
        loopOf(1).execute(() -> IntStream.of(1, 3).forEach(millis -> call(1, millis)));
        scheduler.runFor(ofMillis(5));
        assertThat(waits).hasSize(2).allMatch(CompletableFuture::isDone);
        assertThat(simulation.network().writesOf(0) - before).isEqualTo(1);
    }

    @Test
    void aSlowCallHoldsTheAnswersOfItsPacketOnlyBriefly() {
        answerAfterTheRequestedMillis();
        loopOf(1).execute(() -> IntStream.of(1, 100).forEach(millis -> call(1, millis)));
        scheduler.runFor(ofMillis(7));
        assertThat(waits).map(CompletableFuture::isDone).containsExactly(true, false);
    }

    @Test
    void aNodeSaysThatPacketsAreScarceOnlyWhileItIsBusy() {
        List<Long> allowed = new ArrayList<>();
        flood(() -> allowed.add(nodes.getFirst().scarcePacketNanos()));
        assertThat(allowed.getFirst()).isZero();
        assertThat(allowed.subList(20, 200)).allMatch(nanos -> nanos > 0);
        scheduler.runFor(ofMillis(100));
        assertThat(nodes.getFirst().scarcePacketNanos()).isZero();
    }

    @Test
    void aTaskThatWaitsForItsLinksTurnRunsEvenIfThePeerDies() {
        answerAfterTheRequestedMillis();
        for (int i = 0; i < 2; i++) {
            call(1, 100);
            scheduler.runFor(ofMillis(1));
        }
        var ran = new CompletableFuture<Boolean>();
        loopOf(1).execute(() -> nodes.get(1).whenWritable(0, () -> ran.complete(true)));
        scheduler.runFor(ofMillis(1));
        assertThat(ran).isNotDone();
        simulation.machine(0).kill();
        scheduler.runFor(ofMillis(20));
        assertThat(ran).isDone();
    }

    private void assertNotFloodedAndServedWithin(int millis) {
        long received = IntStream.rangeClosed(1, CALLERS).mapToLong(simulation.network()::writesOf).sum();
        assertThat(received).as("each could afford a thousand").isLessThan(3_500);
        assertThat(waits).allMatch(wait -> wait.getNow(Long.MAX_VALUE) < ofMillis(millis).toNanos());
    }

    private void answerAfterTheRequestedMillis() {
        nodes.getFirst().serve(Service.SHARD, (_, request, responder) -> loopOf(0)
                .schedule(ofMillis(request[0]).toNanos(), () -> responder.reply(request)));
    }

    private Loop loopOf(int node) {
        return processes.get(node).loops().first();
    }

    /** Every caller makes a thousand calls in one second. */
    private void flood(Runnable everyFifthMilli) {
        for (int milli = 0; milli < 1_000; milli++) {
            IntStream.rangeClosed(1, CALLERS).forEach(this::call);
            if (milli % 5 == 0) everyFifthMilli.run();
            scheduler.runFor(ofMillis(1));
        }
        scheduler.runFor(ofMillis(100));
    }

    private void call(int from) {
        call(from, 0);
    }

    private void call(int from, int millis) {
        long start = scheduler.nowNanos();
        waits.add(nodes.get(from).call(0, Service.SHARD, Lane.ROUTED, new byte[]{(byte) millis}, 1_000)
                .thenApply(_ -> scheduler.nowNanos() - start));
    }
}
