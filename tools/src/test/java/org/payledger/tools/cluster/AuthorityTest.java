package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.net.Address;
import org.payledger.net.CallFailed;
import org.payledger.net.Grid;
import org.payledger.net.Lane;
import org.payledger.net.Mesh;
import org.payledger.net.NettyLoops;
import org.payledger.net.NettySockets;
import org.payledger.net.Service;
import org.payledger.net.Tls;
import org.payledger.server.cluster.Member;
import org.payledger.server.process.CertificateExpiry;
import org.payledger.server.process.PeerDirectory;

/** Mutual TLS with the certificates that {@code init} makes. Both ends always hold the peer secret. */
class AuthorityTest {
    private static final String HOST = "127.0.0.1";
    private static final byte[] SECRET = {1, 2, 3};

    @TempDir
    private Path dir;
    private final AtomicInteger handled = new AtomicInteger();

    @Test
    void nodesOfOneAuthorityTalk() throws IOException {
        assertThat(call(identity("ours", HOST), identity("ours", HOST))).containsExactly(42);
    }

    @Test
    void aCallerWithAnotherAuthoritysCertificateOrNoneIsRefused() throws IOException {
        Tls answering = identity("ours", HOST);
        assertRefused(identity("theirs", HOST), answering);
        assertRefused(null, answering);
    }

    @Test
    void aNodeWhoseCertificateNamesAnotherHostIsNotCalled() throws IOException {
        assertRefused(identity("ours", HOST), identity("ours", "elsewhere.example"));
    }

    @Test
    void aNodeThatIsDialledAtAnOverrideNeedsOnlyItsOwnName() throws IOException {
        assertThat(call(identity("ours", HOST), identity("ours", "ledger1.example"), "ledger1.example"))
                .containsExactly(42);
    }

    @Test
    void aNodeSaysWhenItsCertificateExpires() throws IOException, CertificateException {
        identity("ours", HOST);
        Path both = Files.writeString(dir.resolve("both.pem"),
                Files.readString(dir.resolve("node.key")) + Files.readString(dir.resolve("node.pem")));
        var expiry = CertificateExpiry.of(dir.resolve("ours.pem"), both);
        Instant late = Instant.now().plus(Duration.ofDays(3640));
        var registry = new SimpleMeterRegistry();
        CertificateExpiry.addTo(registry, InstantSource.fixed(late), () -> expiry);

        assertThat(registry.get("payledger.certificate.remaining").gauge().value() / 86_400).isBetween(9.0, 10.0);
        assertThat(expiry.problems(late)).isEmpty();
        assertThat(expiry.problems(late.plus(Duration.ofDays(11)))).singleElement().asString().contains("expired");
    }

    @Test
    void whileTheAuthorityIsBeingChangedTheOneWhoseKeyIsHereSigns() throws IOException {
        Tls running = identity("ours", HOST);
        Authority.create(dir.resolve("next.pem"), dir.resolve("next.key"));
        String next = Files.readString(dir.resolve("next.pem"));
        Files.writeString(dir.resolve("ours.pem"), next + Files.readString(dir.resolve("ours.pem")));
        assertThat(call(identity("ours", HOST), running)).containsExactly(42);

        Files.writeString(dir.resolve("ours.pem"), next);
        assertThatThrownBy(() -> identity("ours", HOST)).hasMessageContaining("give --certificates");
    }

    @Test
    void aNodeDoesNotStartWithAKeyThatIsNotItsCertificates() throws Exception {
        LocalCluster.found(dir, 1, LedgerOptions.withShards(1), 0, true);
        Files.writeString(dir.resolve("node-0/node.key"), Files.readString(dir.resolve("ca.key")));
        try (var cluster = new LocalCluster(dir)) {
            assertThat(cluster.start(0).waitFor(Duration.ofMinutes(1))).isTrue();
            assertThat(cluster.log(0)).content().contains("node.key is not the key of");
        }
    }

    private void assertRefused(@Nullable Tls calling, Tls answering) {
        assertThatThrownBy(() -> call(calling, answering)).isInstanceOfSatisfying(CallFailed.class,
                failure -> assertThat(failure.reason()).isEqualTo(CallFailed.Reason.UNREACHABLE));
        assertThat(handled).hasValue(0);
    }

    private byte[] call(@Nullable Tls calling, Tls answering) throws IOException {
        return call(calling, answering, HOST);
    }

    /** The map lists the answering node under a host, and an override leads to where it listens. */
    private byte[] call(@Nullable Tls calling, Tls answering, String listedHost) throws IOException {
        try (var loops = new NettyLoops(1, Duration.ZERO)) {
            var listening = new NettySockets("cluster", 1, SECRET, answering, _ -> null, loops);
            var server = new Mesh(1, listening.process(), loops.loops(), listening, () -> Grid.NONE, Duration.ZERO);
            server.serve(Service.SHARD, (_, request, responder) -> {
                handled.incrementAndGet();
                responder.reply(request);
            });
            int port = listening.listen(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0), server);
            Address listed = new Address(listedHost, port);
            var member = new Member(1, "https://" + listed, listed, "", Member.State.ACTIVE, 0, null);
            var peers = new PeerDirectory(() -> List.of(member, member), Map.of(1, new Address(HOST, port)));
            var dialling = new NettySockets("cluster", 0, SECRET, calling, peers, loops);
            return new Mesh(0, dialling.process(), loops.loops(), dialling, () -> Grid.NONE, Duration.ZERO)
                    .call(1, Service.SHARD, Lane.CONTROL, new byte[]{42}, 30_000).join();
        }
    }

    /** A certificate from the named authority, for a node that trusts only "ours". */
    private Tls identity(String authority, String host) throws IOException {
        Path certificate = dir.resolve(authority + ".pem");
        Path key = dir.resolve(authority + ".key");
        if (!Files.exists(key)) Authority.create(certificate, key);
        var identity = Authority.issue(certificate, key, host);
        return Tls.load(dir.resolve("ours.pem"), Files.writeString(dir.resolve("node.pem"), identity.certificate()),
                Files.writeString(dir.resolve("node.key"), identity.key()));
    }
}
