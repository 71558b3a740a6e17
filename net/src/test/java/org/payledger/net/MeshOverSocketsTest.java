package org.payledger.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.net.CallFailed.Reason;
import org.payledger.runtime.Descriptors;

@Timeout(60)
class MeshOverSocketsTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final int LOOPS = 2;
    private static final long PATIENT = 30_000;

    private final Map<Integer, Address> addresses = new ConcurrentHashMap<>();
    private final List<NettyLoops> started = new ArrayList<>();
    private final List<byte[]> handled = new CopyOnWriteArrayList<>();
    /** That of the nodes which are started from now on. */
    private String cluster = "cluster";

    @AfterEach
    void stop() {
        started.forEach(NettyLoops::close);
    }

    @Test
    void deliversRequestsInOrderAndMatchesReplies() throws IOException {
        var caller = start(0, "secret");
        start(1, "secret");
        var replies = IntStream.range(0, 5_000).mapToObj(i -> call(caller, 1, ByteBuffer.allocate(4).putInt(i).array()))
                .toList();
        for (int i = 0; i < replies.size(); i++) {
            assertThat(ByteBuffer.wrap(replies.get(i).join()).getInt()).isEqualTo(i);
            assertThat(ByteBuffer.wrap(handled.get(i)).getInt()).isEqualTo(i);
        }
    }

    @Test
    void eachLoopTalksToThePeersLoopOfTheSameNumber() throws IOException {
        var caller = start(0, "secret");
        var peer = start(1, "secret");
        peer.serve(Service.SHARD,
                (_, _, responder) -> responder.reply(Thread.currentThread().getName().getBytes(UTF_8)));
        for (int loop = 0; loop < LOOPS; loop++) {
            var threads = CompletableFuture.completedFuture(new byte[1]).thenComposeAsync(
                    request -> call(caller, 1, request)
                            .thenApply(reply -> List.of(new String(reply, UTF_8), Thread.currentThread().getName())),
                    started.getFirst().all().get(loop));
            assertThat(threads.join()).containsOnly("loop-" + loop);
        }
    }

    @Test
    void aDialThatGetsNoSocketFailsOnItsLoop() {
        var loops = new NettyLoops(LOOPS, Duration.ZERO);
        started.add(loops);
        var sockets = new NettySockets(cluster, 0, new byte[1], null, _ -> new Address(LOOPBACK.getHostAddress(), 1),
                loops,
                () -> {
                    throw new IllegalStateException("Too many open files");
                });
        var thread = CompletableFuture.completedFuture(1).thenComposeAsync(
                node -> sockets.dial(1, node, false).handle((_, _) -> Thread.currentThread().getName()),
                loops.all().get(1));
        assertThat(thread.join()).isEqualTo("loop-1");
    }

    @Test
    void aConnectionThatHasGreetedOrGoneLeavesRoomForTheNext() throws IOException {
        start(0, "secret", 1);
        new Socket(LOOPBACK, Objects.requireNonNull(addresses.get(0)).port()).close();
        for (byte node = 1; node <= 3; node++) {
            assertThat(call(start(node, "secret"), 0, new byte[]{node}).join()).containsExactly(node);
        }
    }

    @Test
    void refusesACopyOfANodeAtAnotherAddress() throws IOException {
        var peer = start(0, "secret");
        start(1, "secret");
        Address original = addresses.get(1);
        var copy = start(1, "secret");
        addresses.put(1, original);

        assertFails(call(copy, 0, new byte[]{1}), Reason.UNREACHABLE, "It may be a copy");
        assertThat(call(peer, 1, new byte[]{2}).join()).containsExactly(2);
        assertThat(handled).containsExactly(new byte[]{2});
    }

    @Test
    void carriesTheLargestPayloadAndRefusesALargerOne() throws IOException {
        var caller = start(0, "secret");
        start(1, "secret");
        byte[] largest = new byte[Network.MAX_PAYLOAD_BYTES];
        new Random(1).nextBytes(largest);
        assertThat(ByteBuffer.wrap(call(caller, 1, largest).join())).isEqualTo(ByteBuffer.wrap(largest));
        assertFails(call(caller, 1, new byte[largest.length + 1]), Reason.REFUSED, "too large");
    }

    @Test
    void callsItselfWithoutAnAddress() throws IOException {
        var caller = start(0, "secret");
        addresses.clear();
        assertThat(call(caller, 0, new byte[]{7}).join()).containsExactly(7);
    }

    @Test
    void handlesNothingFromAPeerWithAnotherSecret() throws IOException {
        var caller = start(0, "secret");
        start(1, "another");
        assertFails(call(caller, 1, new byte[1]), Reason.UNREACHABLE, "peer secret");
        assertThat(handled).isEmpty();
    }

    @Test
    void handlesNothingFromANodeOfAnotherClusterThatHasItsSecret() throws IOException {
        var caller = start(0, "secret");
        cluster = "another";
        start(1, "secret");
        assertFails(call(caller, 1, new byte[1]), Reason.UNREACHABLE, "another cluster");
        assertThat(handled).isEmpty();
    }

    @Test
    void sendsNothingToTheWrongNode() throws IOException {
        var caller = start(0, "secret");
        start(1, "secret");
        addresses.put(2, addresses.remove(1));
        assertFails(call(caller, 2, new byte[1]), Reason.UNREACHABLE, "answered by node 1");
        assertThat(handled).isEmpty();
    }

    @Test
    void namesAnUnknownVersion() throws IOException {
        var caller = start(0, "secret");
        try (var server = listenAsNode1()) {
            var reply = call(caller, 1, new byte[1]);
            try (var socket = server.accept()) {
                socket.getOutputStream().write(ByteBuffer.allocate(64).putInt(Handshake.MAGIC).putInt(99).array());
                assertFails(reply, Reason.UNREACHABLE, "version 99");
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"4, 4, true", "4, 3, false", "6, 2, true", "6, 1, false", "6, 0, false", "7, 1, true", "7, 0, false",
            "8, 0, true"})
    void anEarlierReleaseThatTakesNoPartIsHeardOnlyAboutTheCluster(int protocol, int mostBehind, boolean takesPart)
            throws Exception {
        var network = (Mesh) start(0, "secret");
        network.workWithEarlierReleasesWhile(behind -> behind <= mostBehind);
        var gossiped = new CompletableFuture<Integer>();
        network.serve(Service.CLUSTER, (from, _, _) -> gossiped.complete(from));
        try (var socket = new Socket(LOOPBACK, Objects.requireNonNull(addresses.get(0)).port())) {
            greetAsNode7(socket, protocol);
            ByteBuf calls = Unpooled.buffer();
            for (Service service : List.of(Service.SHARD, Service.CLUSTER))
                new Message(Message.Kind.REQUEST, service.ordinal(), false, Message.NO_HOPS, 7, 0, 1, new byte[1])
                        .writeTo(calls);
            calls.readBytes(socket.getOutputStream(), calls.readableBytes());
            assertThat(gossiped.join()).isEqualTo(7);
        }
        assertThat(handled).hasSize(takesPart ? 1 : 0);
    }

    private void greetAsNode7(Socket socket, int newestProtocol) throws Exception {
        byte[] greeting = ByteBuffer.allocate(40).putInt(Handshake.MAGIC).putInt(4).putInt(newestProtocol).putInt(7)
                .array();
        socket.getOutputStream().write(0);
        socket.getOutputStream().write(greeting);
        var proof = Mac.getInstance("HmacSHA256");
        proof.init(new SecretKeySpec("secret".getBytes(UTF_8), "HmacSHA256"));
        proof.update((byte) 1);
        proof.update(greeting);
        proof.update(socket.getInputStream().readNBytes(greeting.length));
        socket.getOutputStream().write(proof.doFinal((newestProtocol < 8 ? "" : cluster).getBytes(UTF_8)));
    }

    @Test
    void boundsWhatWaitsForASilentPeerAndThenDropsTheLink() throws IOException {
        var caller = start(0, "secret");
        try (var _ = listenAsNode1()) {
            byte[] large = new byte[30 << 20];
            var first = call(caller, 1, large);
            call(caller, 1, large);
            assertFails(call(caller, 1, large), Reason.QUEUE_FULL, "node 1");
            assertFails(caller.call(1, Service.SHARD, Lane.CONTROL, new byte[1], 20), Reason.TIMED_OUT, "node 1");
            assertFails(first, Reason.UNREACHABLE, "node 1");
        }
    }

    @Test
    void failsWaitingCallsWhenThePeerGoesAndReconnectsWhenItReturns() throws Exception {
        var caller = start(0, "secret");
        var peer = start(1, "secret");
        var arrived = new CompletableFuture<Integer>();
        peer.serve(Service.SHARD, (from, _, _) -> arrived.complete(from));
        var unanswered = call(caller, 1, new byte[1]);
        assertThat(arrived.join()).isZero();
        started.getLast().close();
        assertFails(unanswered, Reason.UNREACHABLE, "node 1");
        while (!CompletableFuture.supplyAsync(() -> caller.isDown(1), started.getFirst().loops().first()).join())
            Thread.sleep(5);
        start(1, "secret");
        Thread.sleep(50);
        assertThat(call(caller, 1, new byte[]{3}).join()).containsExactly(3);
    }

    @Test
    void passesOnRefusals() throws IOException {
        var caller = start(0, "secret");
        start(1, "secret").serve(Service.SHARD, (_, _, responder) -> responder.refuse("not today"));
        assertFails(call(caller, 1, new byte[1]), Reason.REFUSED, "not today");
        assertFails(caller.call(1, Service.RAFT, Lane.CONTROL, new byte[1], PATIENT), Reason.REFUSED, "not running");
    }

    private ServerSocket listenAsNode1() throws IOException {
        var server = new ServerSocket(0, 10, LOOPBACK);
        addresses.put(1, new Address(LOOPBACK.getHostAddress(), server.getLocalPort()));
        return server;
    }

    private Network start(int node, String secret) throws IOException {
        return start(node, secret, Descriptors.FOR_STRANGERS);
    }

    private Network start(int node, String secret, long mostStrangers) throws IOException {
        var loops = new NettyLoops(LOOPS, Duration.ZERO);
        started.add(loops);
        var sockets = new NettySockets(cluster, node, secret.getBytes(UTF_8), null, addresses::get, loops);
        var network = new Mesh(node, sockets.process(), loops.loops(), sockets, () -> Grid.NONE, Duration.ZERO);
        network.serve(Service.SHARD, (_, request, responder) -> {
            handled.add(request);
            responder.reply(request);
        });
        addresses.put(node, new Address(LOOPBACK.getHostAddress(),
                sockets.listen(new InetSocketAddress(LOOPBACK, 0), network, mostStrangers)));
        return network;
    }

    private static CompletableFuture<byte[]> call(Network from, int to, byte[] request) {
        return from.call(to, Service.SHARD, Lane.CONTROL, request, PATIENT);
    }

    private static void assertFails(CompletableFuture<byte[]> call, Reason reason, String text) {
        assertThatThrownBy(call::join).hasMessageContaining(text).isInstanceOfSatisfying(CallFailed.class,
                failed -> assertThat(failed.reason()).isEqualTo(reason));
    }
}
