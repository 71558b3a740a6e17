package org.payledger.server.routing;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.net.Lane;
import org.payledger.net.Message;
import org.payledger.net.Service;
import org.payledger.runtime.Loop;
import org.payledger.simulator.SimulatedProcess;
import org.payledger.simulator.Simulation;

/** Node 3S leads shard S of eight, and node 3S + 1 is its gateway. A round trip takes 2 ms. */
final class ShortcutsTest {
    private static final List<Integer> LEADERS = IntStream.range(0, 8).mapToObj(shard -> 3 * shard).toList();
    private static final List<Integer> FOLLOWERS = LEADERS.stream().map(node -> node + 2).toList();
    private static final int GATEWAY = 22;
    private static final int CALLER = 23;

    private final Simulation simulation = new Simulation(1);
    private final List<SimulatedProcess> processes = new ArrayList<>();
    private final List<Message> relayed = new ArrayList<>();
    private final List<Integer> served = new ArrayList<>();
    private int calls;

    @Test
    void aQuietNodeCallsEveryLeaderInOneRoundTrip() {
        start(24, true);
        for (int round = 0; round < 20; round++) {
            List<CompletableFuture<byte[]>> answers = LEADERS.stream().flatMap(node -> IntStream.range(0, 2)
                    .mapToObj(_ -> call(CALLER, node))).toList();
            simulation.scheduler().runFor(ofNanos(2_500_000));
            assertThat(answers).allMatch(CompletableFuture::isDone);
            runFor(20);
        }
        assertThat(relayed).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"24, false", "129, true"})
    void anEarlierVersionOrAVeryLargeClusterKeepsToTheGrid(int nodes, boolean knowsShortcuts) {
        start(nodes, knowsShortcuts);
        call(CALLER, 0);
        runFor(10);
        assertThat(relayed).hasSize(1);
    }

    @Test
    void manyQuietCallersOfOneLeaderUseRelaysUntilItHasRoomAgain() {
        start(24, true);
        Runnable load = () -> FOLLOWERS.forEach(node -> call(node, 0));
        repeat(load, 20, 5);
        relayed.clear();
        repeat(load, 200, 5);
        runFor(700);
        assertThat(relayed).hasSizeGreaterThanOrEqualTo(200 * FOLLOWERS.size());
        repeat(load, 1, 50);
        relayed.clear();
        repeat(load, 10, 50);
        assertThat(relayed).isEmpty();
    }

    @Test
    void aBusyCallerOfQuietLeadersFillsItsPackets() {
        start(24, true);
        Runnable load = () -> LEADERS.forEach(node -> call(CALLER, node));
        repeat(load, 50, 4);
        long before = simulation.network().writesOf(CALLER);
        repeat(load, 250, 4);
        assertThat(simulation.network().writesOf(CALLER) - before).isLessThanOrEqualTo(260);
    }

    @Test
    void aBusyGatewayMostlyWaitsForEachLeadersAnswerBeforeItWritesAgain() {
        start(24, true);
        for (int leader : LEADERS) {
            Loop loop = processes.get(leader).loops().first();
            // The calls of one log entry are answered together.
            processes.get(leader).network().serve(Service.SHARD, (_, request, responder) -> loop
                    .scheduleRound(ofMillis(15).toNanos(), () -> responder.reply(request)));
        }
        Runnable load = () -> LEADERS.forEach(node -> call(GATEWAY, node));
        repeat(load, 200, 1);
        long before = simulation.network().writesOf(GATEWAY);
        repeat(load, 1_000, 1);
        assertThat(simulation.network().writesOf(GATEWAY) - before).isLessThanOrEqualTo(700);
    }

    @Test
    void aLeaderThatStallsIsSentOnlyAFewCallsDirectly() {
        start(24, true);
        processes.getFirst().pause();
        repeat(() -> call(CALLER, 0), 20, 5);
        runFor(30);
        assertThat(relayed).hasSize(12);
    }

    @Test
    void aCallWhoseShortcutIsCutGoesThroughARelayAndRunsOnce() {
        start(24, true);
        simulation.network().cut(CALLER, 0);
        CompletableFuture<byte[]> lost = call(CALLER, 0);
        runFor(700);
        CompletableFuture<byte[]> next = call(CALLER, 0);
        runFor(10);
        assertThat(List.of(lost, next)).allSatisfy(call -> assertThat(call).isCompleted());
        simulation.network().heal();
        runFor(1_000);
        assertThat(served).hasSize(calls).doesNotHaveDuplicates();
    }

    @Test
    void anInquiryDoesNotOvertakeASlowAnswerByAShortcut() {
        start(24, true);
        // The ninth call goes through the relay, and the answers to the other eight allow further shortcuts.
        processes.get(3).network().serve(Service.SHARD, (_, request, responder) -> {
            served.add(ByteBuffer.wrap(request).getInt());
            responder.reply(request);
            simulation.network().setDistances((from, to) -> from == 3 && to == 22 ? ofMillis(400).toNanos() : 0);
        });
        IntStream.range(0, 9).forEach(_ -> call(CALLER, 3));
        runFor(2_000);
        assertThat(relayed).hasSize(1);
        assertThat(served).hasSize(calls).doesNotHaveDuplicates();
    }

    /** Ends when every follower has heard from every leader. */
    private void start(int nodes, boolean knowsShortcuts) {
        var layout = new Layout(
                IntStream.range(0, nodes).mapToObj(node -> new Layout.Node(node, "zone-" + node % 3, node / 3))
                        .toList(),
                LEADERS.stream().map(node -> List.of(node, node + 1, node + 2)).toList(),
                LEADERS.stream().map(node -> List.of(node + 1)).toList(), knowsShortcuts);
        for (int node = 0; node < nodes; node++) {
            simulation.machine(node).setTurnDelay(ofNanos(1_000));
            SimulatedProcess process = simulation.machine(node).start(1);
            process.routeBy(layout::grid);
            process.network().serve(Service.SHARD, (_, request, responder) -> {
                served.add(ByteBuffer.wrap(request).getInt());
                responder.reply(request);
            });
            processes.add(process);
        }
        simulation.network().setSteadyDelay(ofMillis(1));
        simulation.network().lose(message -> {
            if (message.kind() == Message.Kind.REQUEST && message.service() == Service.SHARD.ordinal()
                    && message.via().length == 1)
                relayed.add(message);
            return false;
        });
        repeat(() -> FOLLOWERS.forEach(from -> LEADERS.forEach(to -> call(from, to))), 1, 1_000);
        relayed.clear();
    }

    private CompletableFuture<byte[]> call(int from, int to) {
        return processes.get(from).network().call(to, Service.SHARD, Lane.ROUTED,
                ByteBuffer.allocate(Integer.BYTES).putInt(calls++).array(), 3_000);
    }

    private void repeat(Runnable step, int times, int millisApart) {
        for (int i = 0; i < times; i++) {
            step.run();
            runFor(millisApart);
        }
    }

    private void runFor(int millis) {
        simulation.scheduler().runFor(ofMillis(millis));
    }
}
