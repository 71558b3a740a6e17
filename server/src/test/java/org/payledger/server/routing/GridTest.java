package org.payledger.server.routing;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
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
import org.payledger.net.CallFailed;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;

final class GridTest {
    private static final int NODES = 100;
    private static final byte[] FRAME = {7, 8};

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final Map<String, Network.Handler> handlers = new ConcurrentHashMap<>();
    private final List<String> hops = new CopyOnWriteArrayList<>();
    private final BlockingQueue<String> probes = new LinkedBlockingQueue<>();
    private final Set<String> broken = ConcurrentHashMap.newKeySet();
    private final Set<String> silent = ConcurrentHashMap.newKeySet();
    private final List<Grid> grids = IntStream.range(0, NODES).mapToObj(this::node).toList();

    @AfterEach
    void stop() {
        timer.shutdownNow();
    }

    @Test
    void aNodeTalksOnlyToItsRowAndColumn() throws Exception {
        for (int to = 0; to < NODES; to++) {
            for (Grid from : grids) {
                assertThat(call(from, to).get(10, SECONDS)).isEqualTo(FRAME);
            }
        }
        assertThat(hops.stream().filter(hop -> hop.startsWith("12>") && !hop.equals("12>12")).distinct()).hasSize(18);
    }

    @Test
    void aRelayThatIsDownOrSilentIsBypassedAndThenAvoided() throws Exception {
        broken.add("12>17");
        silent.add("12>18");
        for (int to : new int[]{47, 48, 47, 48}) {
            assertThat(call(grids.get(12), to).get(10, SECONDS)).isEqualTo(FRAME);
        }
        assertThat(hops).containsExactly("12>17", "12>47", "12>18", "12>48", "12>47", "12>48");
    }

    @Test
    void aReceiverThatOnlyTheRelayCannotReachIsCalledDirectly() throws Exception {
        broken.add("17>47");
        assertThat(call(grids.get(12), 47).get(10, SECONDS)).isEqualTo(FRAME);
        assertThat(hops).containsExactly("12>17", "17>47", "12>47");
    }

    @Test
    void aSlowReceiverIsNotHeldAgainstItsRelay() throws Exception {
        silent.add("17>47");
        var slow = call(grids.get(12), 47);
        for (int probe = 0; probe < 5; probe++)
            assertThat(probes.poll(10, SECONDS)).isEqualTo("12>17");
        assertThat(call(grids.get(12), 57).get(10, SECONDS)).isEqualTo(FRAME);
        assertThat(slow).isNotDone();
        assertThat(hops).containsExactly("12>17", "17>47", "12>17", "17>57");
    }

    private static CompletableFuture<byte[]> call(Grid from, int to) {
        return from.call(to, Lane.FRAMES, FRAME, () -> FRAME, Courier.DEADLINE_MILLIS);
    }

    private Grid node(int self) {
        Network network = new Network() {
            @Override
            public int self() {
                return self;
            }

            @Override
            public void serve(Service service, Handler handler) {
                handlers.put(self + " " + service, handler);
            }

            @Override
            public CompletableFuture<byte[]> call(int node, Service service, Lane lane, byte[] request, long timeout) {
                return deliver(self, node, service, request);
            }
        };
        network.serve(Service.SHARD, (_, request, responder) -> responder.reply(request));
        return new Grid(network, () -> NODES, timer);
    }

    private CompletableFuture<byte[]> deliver(int from, int to, Service service, byte[] request) {
        String hop = from + ">" + to;
        if (request.length == 0) probes.add(hop);
        else if (from == 12 || from == 17) hops.add(hop);
        var answer = new CompletableFuture<byte[]>();
        var responder = new Network.Responder() {
            @Override
            public void reply(byte[] reply) {
                answer.complete(reply);
            }

            @Override
            public void refuse(String why) {
                answer.completeExceptionally(new CallFailed(CallFailed.Reason.UNREACHABLE, why));
            }
        };
        if (broken.contains(hop)) {
            responder.refuse("down");
        } else if (!silent.contains(hop)) {
            Objects.requireNonNull(handlers.get(to + " " + service)).handle(from, request, responder);
        }
        return answer;
    }
}
