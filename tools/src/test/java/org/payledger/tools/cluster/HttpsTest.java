package org.payledger.tools.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.ShardPort;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.net.NettyLoops;
import org.payledger.server.http.HttpServer;
import org.payledger.server.http.Limits;
import org.payledger.server.http.Logged;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/** The API's server behind TLS, with the certificates that {@code init} makes. */
@Timeout(60)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HttpsTest {
    private final NettyLoops loops = new NettyLoops(1, Duration.ZERO);
    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private HttpServer server;
    private SSLSocketFactory sockets;

    @BeforeAll
    void start(@TempDir Path dir) throws IOException {
        Path authority = dir.resolve("ca.pem");
        Authority.create(authority, dir.resolve("ca.key"));
        var identity = Authority.issue(authority, dir.resolve("ca.key"), "127.0.0.1");
        var tls = SslContextBuilder.forServer(Files.writeString(dir.resolve("pem"), identity.certificate()).toFile(),
                Files.writeString(dir.resolve("key"), identity.key()).toFile()).build();
        sockets = ((JdkSslContext) SslContextBuilder.forClient().sslProvider(SslProvider.JDK)
                .trustManager(authority.toFile()).build()).context().getSocketFactory();
        var noShards = (ShardPort) Proxy.newProxyInstance(getClass().getClassLoader(),
                new Class<?>[]{ShardPort.class}, InvocationHandler::invokeDefault);
        server = new HttpServer(
                new HttpServer.Listener(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        loops.forCallers(), () -> tls, Limits.DEFAULT),
                new Routes().postLarge("/echo", Permission.PUBLIC, Logged.NO,
                        request -> new Response(200, "text/plain", request.body()).now()),
                _ -> new Gateway(noShards, LedgerRules.defaults(1), () -> SlotMap.even(1)), _ -> Permission.PUBLIC,
                registry);
    }

    @AfterEach
    void leavesNothingBehind() throws InterruptedException {
        while (registry.get("payledger.http.connections").gauge().value() > 0
                || registry.get("payledger.http.in.flight").gauge().value() > 0) {
            Thread.sleep(5);
        }
    }

    @AfterAll
    void stop() {
        server.close();
        loops.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
    void carriesMoreThanTheSocketsHoldAndEndsCleanly(String protocol) throws IOException {
        String large = new Random(1).longs(100_000).mapToObj(Long::toString).collect(Collectors.joining());
        try (SSLSocket socket = connect(protocol)) {
            send(socket, echo("first", "") + echo(large, "Connection: close\r\n"));
            assertThat(readAll(socket)).contains("\r\n\r\nfirstHTTP/1.1 200").endsWith("\r\n\r\n" + large);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.3", "TLSv1.2"})
    void readsRecordsThatArriveAByteAtATime(String protocol) throws IOException {
        InetSocketAddress address = server.address();
        Socket dribbling = new Socket(address.getAddress(), address.getPort()) {
            @Override
            public OutputStream getOutputStream() throws IOException {
                return new FilterOutputStream(super.getOutputStream()) {
                    @Override
                    public void write(int next) throws IOException {
                        out.write(next);
                        LockSupport.parkNanos(50_000);
                    }
                };
            }
        };
        dribbling.setTcpNoDelay(true);
        try (var socket = (SSLSocket) sockets.createSocket(dribbling, "127.0.0.1", address.getPort(), true)) {
            socket.setEnabledProtocols(new String[]{protocol});
            send(socket, echo("first", ""));
            send(socket, echo("second", "Connection: close\r\n"));
            assertThat(readAll(socket)).contains("first").endsWith("second");
        }
    }

    @Test
    void waitsForAReaderThatIsSlowToTakeALargeAnswer() throws IOException, InterruptedException {
        String large = new Random(2).longs(150_000).mapToObj(Long::toString).collect(Collectors.joining());
        try (SSLSocket socket = connect("TLSv1.3")) {
            socket.setReceiveBufferSize(64 << 10);
            send(socket, echo(large, "") + echo("last", "Connection: close\r\n"));
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            Thread.sleep(200);
            assertThat(registry.get("payledger.http.in.flight").gauge().value()).isGreaterThan(1e6);
            assertThat(readAll(socket)).contains("\r\n\r\n" + large + "HTTP/1.1 200").endsWith("last");
        }
    }

    @Test
    void followsAChangeOfKeysAndAnswersACallerThatHasSaidGoodbye() throws IOException {
        try (SSLSocket socket = connect("TLSv1.3")) {
            send(socket, echo("before", ""));
            socket.startHandshake();
            send(socket, echo("after", ""));
            socket.shutdownOutput();
            assertThat(readAll(socket)).contains("before").endsWith("after");
        }
    }

    @Test
    void doesNotNegotiateASessionAgain() throws IOException {
        try (SSLSocket socket = connect("TLSv1.2")) {
            send(socket, echo("", ""));
            assertThatThrownBy(() -> {
                socket.startHandshake();
                readAll(socket);
                send(socket, echo("", ""));
            }).isInstanceOf(IOException.class);
        }
    }

    @Test
    void closesOnPlainText() throws IOException {
        try (Socket socket = new Socket(server.address().getAddress(), server.address().getPort())) {
            send(socket, echo("secret", ""));
            assertThat(readAll(socket)).doesNotContain("HTTP");
        }
    }

    private SSLSocket connect(String protocol) throws IOException {
        var socket = (SSLSocket) sockets.createSocket(server.address().getAddress(), server.address().getPort());
        socket.setEnabledProtocols(new String[]{protocol});
        return socket;
    }

    private static String echo(String body, String header) {
        return "POST /echo HTTP/1.1\r\nHost: t\r\n" + header + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    private static String readAll(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
}
