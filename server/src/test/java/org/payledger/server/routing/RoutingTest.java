package org.payledger.server.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.payledger.ledger.gateway.ShardPort;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.net.CallFailed;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.server.LocalNetwork;
import org.payledger.server.host.Caller;

/** Ninety nodes' routing, over a network that loses what it is told to. */
@Timeout(60)
final class RoutingTest {
    private static final int NODES = 90;
    private static final int SENDER = 12;
    private static final int SHARD = 20;
    private static final int LEADER = LayoutTest.leaderOf(SHARD);
    private static final byte[] FRAME = {7, 8};

    private record Arrival(int from, int to, int copy) {}

    private final Layout layout = LayoutTest.zoned(NODES);
    private final List<Integer> relays = layout.relays(SENDER, SHARD);
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final Map<LocalNetwork.Endpoint, Network.Handler> handlers = new ConcurrentHashMap<>();
    private final List<Integer> called = new CopyOnWriteArrayList<>();
    private final List<Arrival> arrivals = new CopyOnWriteArrayList<>();
    private final BlockingQueue<Integer> probed = new LinkedBlockingQueue<>();
    private final Set<Integer> down = ConcurrentHashMap.newKeySet();
    private final Set<Integer> silent = ConcurrentHashMap.newKeySet();
    private final Set<Integer> full = ConcurrentHashMap.newKeySet();
    private final Set<Integer> cutOffFromLeaders = ConcurrentHashMap.newKeySet();
    private volatile int successor = Leaders.UNKNOWN;
    private final ShardPort port = IntStream.range(0, NODES).mapToObj(this::node).toList().get(SENDER).portOn(thread);

    @AfterEach
    void stop() {
        thread.shutdownNow();
    }

    @Test
    void onlyTheRelayTalksToTheLeaderUnlessTheSenderHoldsTheShard() {
        assertThat(send(SHARD).join()).isEqualTo(FRAME);
        assertThat(send(SENDER / 3).join()).isEqualTo(FRAME);
        assertThat(arrivals).containsExactly(new Arrival(relays.getFirst(), LEADER, 0),
                new Arrival(SENDER, LayoutTest.leaderOf(SENDER / 3), 0));
    }

    @Test
    void theRelayFindsTheNextLeader() {
        silent.add(LEADER);
        successor = 3 * SHARD;
        assertThat(send(SHARD).join()).isEqualTo(FRAME);
        assertThat(called).containsExactly(relays.getFirst());
        assertThat(arrivals.getLast()).isEqualTo(new Arrival(relays.getFirst(), successor, 0));
    }

    @Test
    void aRelayThatIsDownOrSilentIsPassedOverUntilItAnswers() throws InterruptedException {
        sendToAll();
        down.add(relays.get(0));
        silent.add(relays.get(1));
        assertThat(send(SHARD).join()).isEqualTo(FRAME);
        assertThat(send(SHARD).join()).isEqualTo(FRAME);
        assertThat(called).containsExactly(relays.get(0), relays.get(1), relays.get(2), relays.get(2));
        assertThat(arrivals).extracting(Arrival::copy).containsExactly(2, 0);
        down.clear();
        probed.clear();
        while (!probed.take().equals(relays.getFirst())) {
            // Others are probed too.
        }
        assertThat(send(SHARD).join()).isEqualTo(FRAME);
        assertThat(called.getLast()).isEqualTo(relays.getFirst());
    }

    @Test
    void aSlowLeaderIsNotHeldAgainstItsRelay() throws InterruptedException {
        silent.add(LEADER);
        var slow = send(SHARD);
        for (int probe = 0; probe < 5; probe++) {
            assertThat(probed.take()).isEqualTo(relays.getFirst());
        }
        assertThatThrownBy(slow::join).isInstanceOf(Unavailable.class);
        assertThat(called).containsExactly(relays.getFirst());
    }

    @Test
    void laterFramesAvoidARelayThatCannotReachTheLeaderUntilItCan() throws InterruptedException {
        cutOffFromLeaders.add(relays.getFirst());
        assertThatThrownBy(send(SHARD)::join).isInstanceOf(Unavailable.class);
        assertThat(send(SHARD).join()).isEqualTo(FRAME);
        assertThat(arrivals).startsWith(new Arrival(relays.get(0), LEADER, 0), new Arrival(relays.get(1), LEADER, 0));
        cutOffFromLeaders.clear();
        do {
            Thread.sleep(50);
            called.clear();
            assertThat(send(SHARD).join()).isEqualTo(FRAME);
        } while (called.contains(relays.get(1)));
    }

    @Test
    void whenAllRelaysAreSilentFewFramesAreCopiedAndNoneGoesDirectly() {
        sendToAll();
        IntStream.range(0, NODES).forEach(silent::add);
        var frames = IntStream.range(10, 30).mapToObj(this::send).toList();
        assertThat(frames).allSatisfy(frame -> assertThatThrownBy(frame::join).isInstanceOf(Unavailable.class));
        assertThat(called).hasSizeLessThan(2 * frames.size());
        assertThat(arrivals).isEmpty();
    }

    @Test
    void aLeadersOverloadReachesTheSender() {
        full.add(LEADER);
        assertThatThrownBy(send(SHARD)::join).isInstanceOfSatisfying(Unavailable.class,
                refusal -> assertThat(refusal.overloaded()).isTrue());
    }

    @Test
    void aSweepGoesThroughARelayAndPastASweeperThatIsDown() {
        List<Integer> sweepers = layout.sweepers(1);
        down.add(sweepers.getFirst());
        assertThat(port.delegate(1, FRAME).join()).containsExactly(sweepers.get(1).byteValue());
        assertThat(called).containsExactly(layout.relays(SENDER, layout.sweeperColumn(1)).getFirst());
        down.addAll(sweepers);
        assertThatThrownBy(port.delegate(1, FRAME)::join).isInstanceOf(Unavailable.class);
    }

    private void sendToAll() {
        IntStream.range(0, NODES / 3).forEach(shard -> send(shard).join());
        called.clear();
        arrivals.clear();
    }

    private CompletableFuture<byte[]> send(int shard) {
        return completedFuture(port).thenComposeAsync(it -> it.send(shard, ShardPort.Access.START, FRAME), thread);
    }

    private Routing node(int self) {
        var node = new Node(self);
        var loop = new Loop(thread);
        new Delegates(node, Service.SWEEP, loop).serve(_ -> completedFuture(new byte[]{(byte) self}));
        return new Routing(node, loop, node, node);
    }

    private final class Node extends LocalNetwork implements Courier, Routing.Chart {
        Node(int self) {
            super(self, handlers);
        }

        @Override
        public CompletableFuture<byte[]> call(int node, Service service, Lane lane, byte[] request, long timeout) {
            if (self() == SENDER) (request.length == 0 ? probed : called).add(node);
            var answer = new CompletableFuture<byte[]>();
            new Loop(thread).after(timeout,
                    () -> answer.completeExceptionally(new CallFailed(CallFailed.Reason.TIMED_OUT, "silent")));
            Handler handler = handlerOf(node, service);
            Responder responder = responder(answer::complete,
                    why -> answer.completeExceptionally(new CallFailed(CallFailed.Reason.UNREACHABLE, why)));
            if (handler == null || down.contains(node)) {
                responder.refuse("down");
            } else if (!silent.contains(node)) {
                handler.handle(self(), request, responder);
            }
            return answer;
        }

        @Override
        public void deliver(int node, Shipment shipment, Caller caller) {
            arrivals.add(new Arrival(self(), node, shipment.copy()));
            if (full.contains(node)) {
                caller.refuse(Caller.Refusal.OVERLOADED);
            } else if (!silent.contains(node) && !cutOffFromLeaders.contains(self())) {
                caller.reply(shipment.frame().calls());
            }
        }

        @Override
        public CompletableFuture<Boolean> whenLeading(int node, int shard) {
            return completedFuture(node == successor);
        }

        @Override
        public List<Integer> holdersOf(int shard) {
            return List.of(3 * shard, 3 * shard + 1, 3 * shard + 2);
        }

        @Override
        public int preferredLeaderOf(int shard) {
            return LayoutTest.leaderOf(shard);
        }

        @Override
        public Layout layout() {
            return layout;
        }
    }
}
