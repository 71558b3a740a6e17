package org.payledger.tools.clients;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.payledger.tools.cluster.LocalCluster;
import org.payledger.tools.everyday.Programs;

/** The scenarios in which a balancer, a proxy or a poor network stands between the clients and the nodes. */
class NetworkScenariosTest extends Scenarios {
    private static final int SHORT_ATTEMPT_MILLIS = 500;

    @ParameterizedTest
    @EnumSource
    void aClientBehindABalancerLeavesANodeThatIsCutOff(Language language) throws Exception {
        try (var cut = new CutOffNode();
                var balancer = new Balancer(cut.port(), (in, out) -> in.transferTo(out));
                Driver client = client(language, Map.of("urls", List.of(balancer.url())))) {
            settleOn(cut, client);
            assertThat(verdict(client.start(BRIEFLY, "partitions").join())).startsWith("unknown");
            balancer.sendNewConnectionsTo(firstPort());
            assertThat(client.value("partitions").intValue()).isPositive();
            payWaves(client, 1);
            assertEachPaidOnce();
            while (cut.openStreams() > 0)
                client.value("account", merchant);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientBehindABalancerPaysThoughItsNodeServesOnlyOtherCalls(Language language) throws Exception {
        try (var cut = new CutOffNode();
                var balancer = new Balancer(cut.port(), (in, out) -> in.transferTo(out));
                Driver client = client(language, Map.of("urls", List.of(balancer.url())))) {
            settleOn(cut, client);
            balancer.sendNewConnectionsTo(firstPort());
            var payment = client.start("pay", key("far"), order(5));
            while (!payment.isDone())
                assertThat(verdict(client.call("account", CutOffNode.NEARBY))).isEqualTo("absent");
            assertThat(verdict(payment.join())).isEqualTo("applied");
        }
    }

    /** The call ends before its first attempt would. */
    @ParameterizedTest
    @EnumSource(names = {"TYPESCRIPT", "PYTHON"})
    void aClientBehindABalancerCopiesACallPastASilentNode(Language language) throws Exception {
        payPastASilentNode(language, 1);
    }

    @ParameterizedTest
    @EnumSource
    void aLargeBurstIsCopiedPastASilentNodeToo(Language language) throws Exception {
        payPastASilentNode(language, 1000);
    }

    /** Copies of it would fill a slow line. */
    @ParameterizedTest
    @EnumSource(names = {"TYPESCRIPT", "PYTHON"})
    void aLargeBurstIsNotCopiedWhileNewConnectionsAreSilentToo(Language language) throws Exception {
        var line = new AtomicReference<>(CompletableFuture.completedFuture(true));
        var sent = new ByteArrayOutputStream();
        try (var balancer = new Balancer(firstPort(), watching(sent::writeBytes),
                watching(_ -> line.get().join()));
                Driver client = client(language,
                        Map.of("urls", List.of(balancer.url()), "attempt_timeout_ms", 16_000))) {
            payWaves(client, 2);
            line.set(new CompletableFuture<>());
            var burst = IntStream.range(0, 1000).mapToObj(i -> client.start("pay", key("held" + i), order(5))).toList();
            Thread.sleep(Duration.ofSeconds(4));
            int calls = sent.toString(US_ASCII).split("-held", -1).length - 1;
            line.get().complete(true);
            assertApplied(burst);
            assertThat(calls).isLessThan(1500);
        }
    }

    private static Balancer.Relay watching(Consumer<byte[]> watcher) {
        return (in, out) -> {
            byte[] piece = new byte[8192];
            for (int count = in.read(piece); count > 0; count = in.read(piece)) {
                watcher.accept(Arrays.copyOf(piece, count));
                out.write(piece, 0, count);
            }
        };
    }

    @Test
    void theJavaClientCopiesACallThoughAllItsStreamsAreSilent() throws Exception {
        payPastASilentNode(Language.JAVA, 1);
    }

    /** Its first calls use no stream. The call ends before its first attempt would. */
    @Test
    void aNewJavaClientCopiesItsFirstCallPastASilentNode() throws Exception {
        var connections = new AtomicInteger();
        try (var balancer = new Balancer(firstPort(), (in, out) -> {
            if (connections.incrementAndGet() <= 2) Thread.sleep(Duration.ofMinutes(1));
            in.transferTo(out);
        });
                Driver client = client(Language.JAVA,
                        Map.of("urls", List.of(balancer.url()), "attempt_timeout_ms", 32_000))) {
            assertThat(verdict(client.start(Duration.ofSeconds(30), "pay", key("first"), order(5)).join()))
                    .isEqualTo("applied");
        }
    }

    /** The JDK keeps connections, and each that leads to the silent node would take an attempt twice as long as the last. */
    @Test
    void theJavaClientRetriesAListOnANewConnection() throws Exception {
        var pauses = new AtomicInteger();
        var lost = new AtomicInteger();
        var opened = new CountDownLatch(3);
        try (var balancer = new Balancer(firstPort(), (in, out) -> {
            int before = pauses.get();
            opened.countDown();
            opened.await();
            byte[] piece = new byte[8192];
            int count = in.read(piece);
            for (; count > 0 && pauses.get() == before; count = in.read(piece))
                out.write(piece, 0, count);
            if (count > 0) lost.incrementAndGet();
            in.transferTo(OutputStream.nullOutputStream());
        }); Driver client = client(Language.JAVA, Map.of("urls", List.of(balancer.url())))) {
            assertThat(IntStream.range(0, 3).mapToObj(_ -> client.start("partitions")).toList())
                    .allMatch(read -> verdict(read.join()).equals("found"));
            pauses.incrementAndGet();
            assertThat(client.value("partitions").intValue()).isPositive();
            assertThat(lost).hasValue(1);
        }
    }

    private void payPastASilentNode(Language language, int calls) throws Exception {
        var pauses = new AtomicInteger();
        try (var balancer = new Balancer(firstPort(), (in, out) -> {
            int before = pauses.get();
            byte[] piece = new byte[8192];
            for (int count = in.read(piece); count > 0; count = in.read(piece)) {
                if (pauses.get() == before) out.write(piece, 0, count);
            }
        });
                Driver client = client(language,
                        Map.of("urls", List.of(balancer.url()), "attempt_timeout_ms", 32_000))) {
            payWaves(client, 2);
            pauses.incrementAndGet();
            IntStream.range(0, calls)
                    .mapToObj(i -> client.start(Duration.ofSeconds(20), "pay", key("past" + i), order(5))).toList()
                    .forEach(payment -> assertThat(verdict(payment.join())).isEqualTo("applied"));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"TYPESCRIPT", "PYTHON"})
    void aCallGetsPastASilentNodeThatIsAlsoGivenTheNextConnections(Language language) throws Exception {
        var pauses = new AtomicInteger();
        var misdirected = new AtomicInteger();
        try (var balancer = new Balancer(firstPort(), (in, out) -> {
            int before = pauses.get();
            if (before > 0 && misdirected.incrementAndGet() <= 2) Thread.sleep(Duration.ofMinutes(1));
            byte[] piece = new byte[8192];
            for (int count = in.read(piece); count > 0; count = in.read(piece)) {
                if (pauses.get() == before) out.write(piece, 0, count);
            }
        });
                Driver client = client(language,
                        Map.of("urls", List.of(balancer.url()), "attempt_timeout_ms", 32_000))) {
            payWaves(client, 2);
            pauses.incrementAndGet();
            assertThat(verdict(client.start(Duration.ofSeconds(30), "pay", key("beyond"), order(5)).join()))
                    .isEqualTo("applied");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientPaysOnceBehindNginxWithItsDefaults(Language language, @TempDir Path prefix) throws Exception {
        String address = "127.0.0.1:" + LocalCluster.freePorts(1);
        Path settings = Files.writeString(prefix.resolve("nginx.conf"), """
                daemon off; master_process off; pid pid; error_log log; events {}
                http {
                    access_log off; client_body_temp_path tmp; proxy_temp_path tmp;
                    fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
                    server { listen %s; location / { proxy_pass http://127.0.0.1:%d; } }
                }""".formatted(address, firstPort()));
        Process nginx = new ProcessBuilder(Programs.find("nginx").toString(), "-p", prefix.toString(), "-c",
                settings.toString(), "-e", "log").start();
        try (Driver client = client(language, Map.of("urls", List.of("http://" + address)))) {
            payWaves(client, 3);
            assertEachPaidOnce();
            // Together these are many times what nginx takes in one request.
            var large = order(1).withMetadata(fullMetadata("😀"));
            assertApplied(
                    IntStream.range(0, 300).mapToObj(i -> client.start("payForId", key("large" + i), large)).toList());
            assertThat(client.rows(Map.of(), "paymentsTo", merchant)).hasSize(payments.size() + 300);
            assertThat(prefix.resolve("log")).content().doesNotContain("too large");
        } finally {
            nginx.destroyForcibly().waitFor();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientPassesOverAGatewaysInterimAnswers(Language language) throws Exception {
        try (var gateway = new Balancer(firstPort(), (in, out) -> {
            int first = in.read();
            out.write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII));
            out.write(first);
            in.transferTo(out);
        }); Driver client = client(language, Map.of("urls", List.of(gateway.url())))) {
            payWaves(client, 2);
            assertEachPaidOnce();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aClientGetsAnAnswerThatTakesLongerThanItsFirstAttempt(Language language) throws Exception {
        try (var gateway = new Balancer(firstPort(), (in, out) -> {
            Thread.sleep(SHORT_ATTEMPT_MILLIS * 3 / 2);
            in.transferTo(out);
        }); Driver client = impatientClient(language, gateway)) {
            client.value("pay", key("slow"), order(5));
            assertThat(balance(merchant)).isEqualTo(5);
        }
    }

    /** Java reads a page in a plain request, which must end within its attempt. */
    @ParameterizedTest
    @EnumSource(names = {"TYPESCRIPT", "PYTHON"})
    void aClientReadsAPageThatTakesLongerThanAnyAttemptToArrive(Language language) throws Exception {
        for (int i = 0; i < 3; i++)
            books.pay(key(i), order(1).withMetadata(fullMetadata("x"))).join().orThrow();
        try (var gateway = new Balancer(firstPort(), (in, out) -> {
            byte[] piece = new byte[200];
            for (int count = in.read(piece); count > 0; count = in.read(piece)) {
                out.write(piece, 0, count);
                Thread.sleep(20);
            }
        }); Driver client = impatientClient(language, gateway)) {
            assertThat(client.rows(Map.of(), "paymentsTo", merchant)).hasSize(3);
        }
    }

    /** Closing the driver checks that it ends. */
    @ParameterizedTest
    @EnumSource
    void aProgramEndsThoughOneOfItsNodesDropsPackets(Language language) throws Exception {
        List<SocketChannel> backlog = new ArrayList<>();
        try (var full = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            // The kernel drops the packets of any connection beyond these.
            for (int i = 0; i < 4; i++) {
                backlog.add(SocketChannel.open());
                backlog.getLast().configureBlocking(false);
                backlog.getLast().connect(full.getLocalSocketAddress());
            }
            try (Driver client = client(language, Map.of("urls",
                    List.of("http://127.0.0.1:" + full.getLocalPort(), cluster.nodes().urls().getFirst())))) {
                payWaves(client, 1);
                assertEachPaidOnce();
            }
        } finally {
            for (SocketChannel waiting : backlog)
                waiting.close();
        }
    }

    private static void settleOn(CutOffNode node, Driver client) throws InterruptedException {
        for (int calls = 0; calls < 20 || node.openStreams() == 0; calls++) {
            assertThat(verdict(client.call("account", CutOffNode.NEARBY))).isEqualTo("absent");
            Thread.sleep(10);
        }
    }

    private Driver impatientClient(Language language, Balancer gateway) throws IOException, InterruptedException {
        return client(language, Map.of("urls", List.of(gateway.url()), "attempt_timeout_ms", SHORT_ATTEMPT_MILLIS));
    }

    private int firstPort() {
        return cluster.nodes().urls().getFirst().getPort();
    }
}
