package org.payledger.server.routing;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Applicant;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.gateway.calls.ShardPort.Access;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.calls.Unavailable.Blame;
import org.payledger.ledger.gateway.calls.Unavailable.Trouble;
import org.payledger.runtime.Loop;
import org.payledger.server.host.log.Caller;
import org.payledger.server.host.log.Caller.Refusal;
import org.payledger.simulator.SimulatedProcess;
import org.payledger.simulator.Simulation;

/** Production routing over the production mesh, in the simulator. Shard S is on nodes 3S to 3S + 2. */
final class RoutingTest {
    private static final int NODES = 96;
    private static final int SHARDS = NODES / 3;

    private final Simulation simulation = new Simulation(1);
    private final Layout layout = zoned(NODES);
    private final int[] leaderOf = IntStream.range(0, SHARDS).map(shard -> 3 * shard).toArray();
    private final List<SimulatedProcess> processes = new ArrayList<>();
    private final List<ShardPort> ports = new ArrayList<>();
    private Duration leaderDelay = ofMillis(2);
    private final Map<Integer, Duration> delays = new HashMap<>();
    private boolean overloaded;
    private final Set<Integer> full = new HashSet<>();
    private int submitted;
    private Duration sweepTime = Duration.ZERO;
    private int swept;
    private int writes;
    private final List<Write> attempts = new ArrayList<>();

    RoutingTest() {
        var chart = new Routing.Chart() {
            @Override
            public List<Integer> holdersOf(int shard) {
                return List.of(3 * shard, 3 * shard + 1, 3 * shard + 2);
            }

            @Override
            public int preferredLeaderOf(int shard) {
                return 3 * shard;
            }

            @Override
            public Layout layout() {
                return layout;
            }

            @Override
            public int sharedFromParts() {
                return 1;
            }
        };
        for (int node = 0; node < NODES; node++) {
            SimulatedProcess process = simulation.machine(node).start(1);
            process.routeBy(layout::grid);
            processes.add(process);
            Loop loop = process.loops().first();
            var echo = new Echo(loop);
            ports.add(new Routing(process.network(), echo, echo, chart, _ -> false).portOn(loop));
            byte[] name = {(byte) node};
            SweepSender.serve(process.network(), _ -> {
                swept++;
                return sweepTime.isZero()
                        ? completedFuture(name)
                        : loop.after(sweepTime.toNanos()).thenApply(_ -> name);
            });
        }
    }

    @Test
    void followsTheLeaderWhenTheOldOneRefusesDiesOrFallsSilent() {
        leaderOf[1] = 4;
        leaderOf[2] = 7;
        leaderOf[3] = 11;
        simulation.machine(6).kill();
        processes.get(9).pause();
        assertThat(IntStream.of(0, 1, 2, 3).map(shard -> await(send(50, shard), ofMillis(250))[0]))
                .containsExactly(0, 4, 7, 11);
    }

    @Test
    void aSlowLeaderIsGivenEachFrameOnce() {
        leaderDelay = ofMillis(2_500);
        assertThat(await(send(50, 0), ofSeconds(3))).containsExactly(0);
        assertThat(submitted).isOne();
    }

    @Test
    void aSlowNetworkCausesNoCopies() {
        assertThat(await(send(50, 0), ofSeconds(1))).containsExactly(0);
        simulation.network().setSteadyDelay(ofMillis(60));
        for (int i = 0; i < 20; i++)
            await(send(50, 0), ofSeconds(3));
        assertThat(submitted).isEqualTo(21);
    }

    @Test
    void aFrameThatAPausedNodeHeldBackIsNotAppliedAfterItsCopy() {
        assertThat(await(send(48, 0), ofSeconds(1))).containsExactly(0);
        processes.get(50).pause();
        assertThat(await(send(48, 0), ofSeconds(1))).containsExactly(0);
        assertThat(simulation.scheduler().nowNanos()).as("node 50 is on the way")
                .isGreaterThan(ofMillis(250).toNanos());
        processes.get(50).resume();
        simulation.scheduler().runFor(ofSeconds(1));
        assertThat(submitted).isEqualTo(2);
    }

    @Test
    void aLeadersOverloadReachesTheSender() {
        overloaded = true;
        assertThatThrownBy(() -> await(send(50, 0), ofMillis(100))).isInstanceOfSatisfying(Unavailable.class,
                refusal -> assertThat(refusal.overloaded()).isTrue());
    }

    @Test
    void givesUpWithoutALeaderAndRecoversWithOne() {
        leaderOf[0] = -1;
        assertThatThrownBy(() -> await(send(50, 0), ofSeconds(4))).isInstanceOfSatisfying(Unavailable.class,
                refusal -> assertThat(refusal.overloaded()).isFalse());
        leaderOf[0] = 2;
        assertThat(await(send(50, 0), ofMillis(300))).containsExactly(2);
    }

    @Test
    void muchWorkForAShardThatIsOutOfReachIsRefusedAtOnceUntilItIsBack() {
        Supplier<CompletableFuture<byte[]>> many = () -> completedFuture(new byte[10_000])
                .thenComposeAsync(frame -> ports.get(50).send(0, ShardPort.Access.START, frame),
                        processes.get(50).loops().first());
        leaderOf[0] = -1;
        assertThatThrownBy(() -> await(many.get(), ofSeconds(4))).isInstanceOf(Unavailable.class);
        for (int i = 0; i < 50; i++) {
            CompletableFuture<byte[]> refused = many.get();
            simulation.scheduler().runFor(ofMillis(10));
            assertThat(refused).isCompletedExceptionally();
            simulation.scheduler().runFor(ofMillis(190));
        }
        leaderOf[0] = 2;
        assertThatThrownBy(() -> await(many.get(), ofMillis(10))).isInstanceOf(Unavailable.class);
        simulation.scheduler().runFor(ofMillis(300));
        assertThat(await(many.get(), ofMillis(100))).containsExactly(2);
    }

    @Test
    void aShardThatIsSlowBesideAPromptOneIsGivenLittleWorkUntilItIsPromptAgain() {
        delays.put(0, ofMillis(1500));
        assertThat(refusalsOfShard0(ofMillis(950))).isZero();
        refusalsOfShard0(ofSeconds(2));
        assertThat(refusalsOfShard0(ofSeconds(3))).as("of 300").isBetween(260, 295);
        delays.clear();
        refusalsOfShard0(ofSeconds(2));
        assertThat(refusalsOfShard0(ofSeconds(1))).isZero();
    }

    @Test
    void shardsThatAreAllSlowAreGivenAllTheirWork() {
        leaderDelay = ofMillis(900);
        assertThat(refusalsOfShard0(ofSeconds(5))).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWriteThatNeedsASlowShardIsRefusedBeforeItsFirstStepOrNotAtAll(boolean secondIsSlow) {
        delays.put(0, ofMillis(1500));
        offerFor(ofSeconds(8), () -> new Write(++writes, secondIsSlow ? 1 : 0, secondIsSlow ? 0 : 1, 64));
        simulation.scheduler().runFor(ofSeconds(4));
        List<Write> refused = attempts.stream().filter(write -> write.outcome.isCompletedExceptionally()).toList();
        assertThat(refused).hasSizeGreaterThan(1000).noneMatch(write -> write.begun).allSatisfy(
                write -> assertThat(write.blame()).isEqualTo(new Blame(0, Trouble.SLOW)));
        assertThat(attempts).allMatch(write -> write.outcome.isDone());
    }

    /** The shards serve under half of what comes, so by chance alone many of the first writes would still wait at the end. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void retriesForSlowShardsAreServedOldestFirst(int slowShards) {
        IntStream.range(0, slowShards).forEach(shard -> delays.put(2 * shard, ofMillis(1500)));
        offerFor(ofSeconds(14), () -> {
            int id = ++writes;
            sendUntilServed(id, 0, slowShards == 1 || id % 2 == 0 ? 1 : 2);
        });
        List<Long> served = attempts.stream().filter(write -> write.outcome.state() == Future.State.SUCCESS)
                .map(write -> write.id).filter(id -> id > 0).toList();
        assertThat(served.size()).isBetween(3000, writes / 2);
        assertThat(served).containsAll(LongStream.rangeClosed(1, served.size() * 3L / 4).boxed().toList());
    }

    @Test
    void aShardThatIsLateButKeepsUpIsSoonGivenAllItsWork() {
        delays.put(0, ofMillis(600));
        offerFor(ofSeconds(5), () -> new Write(++writes, 1, 0, 64));
        assertThat(ports.get(50).hasTroubledShard()).isTrue();
        attempts.clear();
        offerFor(ofSeconds(5), () -> new Write(++writes, 1, 0, 64));
        assertThat(attempts).allMatch(write -> write.begun)
                .noneMatch(write -> write.outcome.isCompletedExceptionally());
        simulation.scheduler().runFor(ofSeconds(4));
        assertThat(ports.get(50).hasTroubledShard()).isFalse();
    }

    @Test
    void aLeaderThatTakesNoNewWorkIsGivenFewSecondSteps() {
        full.add(0);
        offerFor(ofSeconds(3), () -> {
            new Write(-++writes, 0, 0, 64);
            new Write(++writes, 1, 0, 64);
        });
        List<Write> payments = attempts.stream().filter(write -> write.id > 0).toList();
        assertThat(payments.stream().filter(write -> write.outcome.isCompletedExceptionally())).hasSizeGreaterThan(5000)
                .noneMatch(write -> write.begun).allMatch(write -> write.blame().shard() == 0)
                .anyMatch(write -> write.blame().trouble() == Trouble.FULL);
        full.clear();
        offerFor(ofMillis(100), () -> new Write(++writes, 1, 0, 64));
        attempts.clear();
        offerFor(ofSeconds(1), () -> new Write(++writes, 1, 0, 64));
        assertThat(attempts).noneMatch(write -> write.outcome.isCompletedExceptionally());
    }

    @Test
    void fewWritesBeginWhileTheirSecondShardIsOutOfReachAndAllDoOnceItIsBack() {
        leaderOf[0] = -1;
        offerFor(ofSeconds(4), () -> new Write(++writes, 1, 0, 16));
        attempts.clear();
        offerFor(ofSeconds(3), () -> new Write(++writes, 1, 0, 16));
        assertThat(attempts.stream().filter(write -> write.begun)).hasSizeBetween(1, writes / 10);
        leaderOf[0] = 2;
        offerFor(ofMillis(400), () -> new Write(++writes, 1, 0, 16));
        attempts.clear();
        offerFor(ofSeconds(1), () -> new Write(++writes, 1, 0, 16));
        assertThat(attempts).allMatch(write -> write.begun);
    }

    /** Runs a task on node 50 twenty times every 10 ms, while shard 5 is given a little work that it does promptly. */
    private void offerFor(Duration time, Runnable write) {
        for (int i = 0; i < time.toMillis() / 10; i++) {
            processes.get(50).loops().first().execute(() -> {
                IntStream.range(0, 20).forEach(_ -> write.run());
                new Write(0, 5, 6, 64);
            });
            simulation.scheduler().runFor(ofMillis(10));
        }
    }

    private void sendUntilServed(int id, int shard, int other) {
        Loop loop = processes.get(50).loops().first();
        new Write(id, shard, other, 64).outcome.whenComplete((_, failure) -> {
            if (failure == null) return;
            loop.schedule(ofMillis(loop.random().nextInt(1000, 2000)).toNanos(),
                    () -> sendUntilServed(id, shard, other));
        });
    }

    /** An attempt at a request on node 50, which takes a step on each of its shards. */
    private final class Write implements Applicant {
        final long id;
        final CompletableFuture<byte[]> outcome = new CompletableFuture<>();
        boolean begun;
        private final int shard;
        private final int other;
        private final byte[] frame;

        Write(long id, int shard, int other, int bytes) {
            this.id = id;
            this.shard = shard;
            this.other = other;
            frame = new byte[bytes];
            attempts.add(this);
            Ticket ticket = ports.get(50).admit(shard, other, bytes, this);
            if (ticket != null) begin(ticket);
        }

        @Override
        public long identity() {
            return id;
        }

        @Override
        public void begin(Ticket ticket) {
            begun = true;
            ShardPort port = ports.get(50);
            port.send(shard, Access.START, frame)
                    .thenCompose(
                            reply -> shard == other ? completedFuture(reply) : port.send(other, Access.FINISH, frame))
                    .whenComplete((reply, failure) -> {
                        ticket.giveBack(failure == null);
                        if (failure == null) outcome.complete(reply);
                        else
                            fail(failure);
                    });
        }

        @Override
        public void fail(Throwable failure) {
            outcome.completeExceptionally(failure);
        }

        Blame blame() {
            return requireNonNull(assertThrows(Unavailable.class, outcome::join).blame());
        }
    }

    /** Offers shards 0 and 1 a write of 4 KB every 10 ms. */
    private int refusalsOfShard0(Duration time) {
        Loop loop = processes.get(50).loops().first();
        List<CompletableFuture<byte[]>> frames = new ArrayList<>();
        for (int i = 0; i < time.toMillis() / 10; i++) {
            loop.execute(() -> {
                frames.add(new Write(-++writes, 0, 0, 4096).outcome);
                new Write(-++writes, 1, 1, 4096);
            });
            simulation.scheduler().runFor(ofMillis(10));
        }
        return (int) frames.stream().filter(CompletableFuture::isCompletedExceptionally).count();
    }

    @ParameterizedTest
    @ValueSource(strings = {"kill", "power", "pause", "cut"})
    void nodesThatFailStopNoFrameWhoseLeaderIsUp(String fault) {
        List<Integer> victims = List.of(1, 44, 92);
        Consumer<Integer> strike = node -> {
            switch (fault) {
                case "kill" -> simulation.machine(node).kill();
                case "power" -> simulation.machine(node).losePower();
                case "pause" -> processes.get(node).pause();
                default -> IntStream.range(0, NODES).forEach(other -> simulation.network().cut(node, other));
            }
        };
        simulation.scheduler().after(ofMillis(200), () -> victims.forEach(strike));
        assertThat(longestWait(victims, 2, 1_200)).isLessThan(ofMillis(700));
        assertThat(longestWait(victims, 2, 300)).isLessThan(ofMillis(100));
    }

    @Test
    void whenEveryOtherNodeIsSilentFramesFailAndAreNotMultiplied() {
        IntStream.range(10, 30).forEach(shard -> await(send(50, shard), ofSeconds(1)));
        List<SimulatedProcess> others = new ArrayList<>(processes);
        others.remove(50);
        others.forEach(SimulatedProcess::pause);
        submitted = 0;
        var frames = IntStream.range(10, 30).mapToObj(shard -> send(50, shard)).toList();
        assertThat(frames).allSatisfy(
                frame -> assertThatThrownBy(() -> await(frame, ofSeconds(4))).isInstanceOf(Unavailable.class));
        others.forEach(SimulatedProcess::resume);
        simulation.scheduler().runFor(ofSeconds(5));
        assertThat(submitted).isLessThan(2 * frames.size());
        assertThat(longestWait(List.of(), 2, 100)).isLessThan(ofMillis(100));
    }

    @Test
    void aFrameGoesRoundALinkThatIsCut() {
        simulation.network().cut(1, 0);
        assertThat(await(send(1, 0), ofSeconds(1))).containsExactly(0);
    }

    @Test
    void writesGrowWithNeighboursAndNotWithTheLoad() {
        IntStream.range(0, NODES).forEach(node -> simulation.machine(node).setTurnDelay(ofMillis(5)));
        longestWait(List.of(), 50, 300);
        long writes = IntStream.range(0, NODES).mapToLong(simulation.network()::writesOf).sum();
        assertThat(writes).as("a frame and its reply would be two writes if they went directly")
                .isLessThan(50L * 300 * 4);
        assertThat(layout.grid().columns()).isEqualTo(5);
    }

    @Test
    void aReadGoesPastANodeThatIsDownOrSilentInItsTurnToSweep() {
        assertThat(sweep(_ -> {}, ofMillis(100))).isZero();
        assertThat(sweep(nodes -> processes.get(nodes.getFirst()).pause(), ofMillis(400))).isOne();
        assertThat(sweep(nodes -> nodes.subList(0, 2).forEach(node -> simulation.machine(node).kill()), ofMillis(700)))
                .isEqualTo(2);
        assertThatThrownBy(() -> sweep(nodes -> nodes.forEach(node -> simulation.machine(node).kill()), ofSeconds(5)))
                .isInstanceOf(Unavailable.class);
    }

    @Test
    void aHundredReadsGoPastASilentSweeperButOnlyOneGoesPastThoseThatAreAllBehind() {
        assertThat(sweep(100, nodes -> processes.get(nodes.getFirst()).pause(), ofMillis(500))).isOne();
        swept = 0;
        sweepTime = ofSeconds(2);
        assertThat(sweep(100, _ -> {}, ofSeconds(3))).isZero();
        assertThat(swept).isBetween(100, 110);
    }

    @Test
    void everyNodeThatLeadsNothingTakesItsTurnToSweepAndNoZoneOrCellHoldsAllTheChoices() {
        Layout large = zoned(999);
        List<List<Integer>> turns = IntStream.range(0, 666)
                .mapToObj(turn -> large.sweepers(0, turn * Layout.TURN_MICROS)).toList();
        assertThat(turns.stream().map(List::getFirst)).doesNotHaveDuplicates().noneMatch(RoutingTest::leads);
        assertThat(turns).allMatch(nodes -> nodes.stream().map(node -> node / 3).distinct().count() > 1
                && nodes.stream().map(node -> node % 3).distinct().count() > 1);
    }

    private static Layout zoned(int nodes) {
        List<List<Integer>> goals = IntStream.range(0, nodes / 3).mapToObj(
                shard -> IntStream.range(0, 3).mapToObj(place -> 3 * shard + (shard + place) % 3).toList()).toList();
        return new Layout(
                IntStream.range(0, nodes).mapToObj(node -> new Layout.Node(node, "zone-" + node % 3, node / 3))
                        .toList(),
                goals, goals.stream().map(goal -> goal.subList(1, 2)).toList(), true);
    }

    private static boolean leads(int node) {
        return node % 3 == node / 3 % 3;
    }

    /** Sends frames between random nodes that are well, and returns the longest time that one took. */
    private Duration longestWait(List<Integer> victims, int perMilli, int millis) {
        var scheduler = simulation.scheduler();
        List<CompletableFuture<Long>> waits = new ArrayList<>();
        for (int i = 0; i < perMilli * millis; i++) {
            int node = scheduler.random().nextInt(NODES);
            long start = scheduler.nowNanos();
            if (!victims.contains(node)) {
                waits.add(send(node, scheduler.random().nextInt(SHARDS)).thenApply(_ -> scheduler.nowNanos() - start));
            }
            scheduler.runFor(ofMillis(1).dividedBy(perMilli));
        }
        return Duration.ofNanos(waits.stream().mapToLong(wait -> await(wait, ofSeconds(4))).max().orElseThrow());
    }

    /** Strikes the nodes that are to sweep in a new turn, and returns which of them answers a read. */
    private int sweep(Consumer<List<Integer>> fault, Duration limit) {
        return sweep(1, fault, limit);
    }

    private int sweep(int reads, Consumer<List<Integer>> fault, Duration limit) {
        Loop loop = processes.get(48).loops().first();
        simulation.scheduler()
                .runFor(Duration.ofNanos(1000 * (4 * Layout.TURN_MICROS - loop.wallMicros() % Layout.TURN_MICROS)));
        List<Integer> nodes = layout.sweepers(0, loop.wallMicros());
        fault.accept(nodes);
        List<byte[]> answers = simulation.await(loop, limit,
                () -> Futures.all(Collections.nCopies(reads, new byte[1]), read -> ports.get(48).delegate(0, read)));
        return nodes.indexOf((int) answers.getLast()[0]);
    }

    private CompletableFuture<byte[]> send(int node, int shard) {
        return completedFuture(ports.get(node)).thenComposeAsync(port -> port.send(shard, Access.START, new byte[1]),
                processes.get(node).loops().first());
    }

    private <T> T await(CompletableFuture<T> outcome, Duration limit) {
        assertThat(simulation.scheduler().runUntil(outcome::isDone, limit)).as("done within %s", limit).isTrue();
        return outcome.join();
    }

    /** Replicas whose leader answers with its node's number. */
    private final class Echo implements Replicas {
        private final Loop loop;

        Echo(Loop loop) {
            this.loop = loop;
        }

        @Override
        public void submit(int node, ShardRequest.Submit request, Caller caller) {
            if (leaderOf[request.shard()] != node || overloaded) {
                caller.refuse(overloaded ? Refusal.OVERLOADED : Refusal.NOT_LEADER);
                return;
            }
            if (request.access() == Access.START && full.contains(request.shard())) {
                caller.refuse(Refusal.OVERLOADED);
                return;
            }
            submitted++;
            loop.schedule(delays.getOrDefault(request.shard(), leaderDelay).toNanos(),
                    () -> caller.reply(new byte[]{(byte) node}));
        }

        @Override
        public CompletableFuture<Boolean> whenLeading(int node, int shard) {
            return completedFuture(leaderOf[shard] == node);
        }
    }
}
