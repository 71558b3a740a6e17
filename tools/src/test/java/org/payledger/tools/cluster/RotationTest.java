package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.client.LedgerClient;
import org.payledger.client.WebhookSigner;
import org.payledger.server.auth.Secrets;
import org.payledger.server.config.ConfigFiles;
import org.payledger.tools.cli.HttpClients;
import tools.jackson.databind.node.ObjectNode;

/** Real nodes take new secrets and certificates from their files while they serve. */
@Timeout(180)
class RotationTest {
    private static final String REREAD = "Read its changed files";
    private static final String CLOSED = "since it had proved a former secret";

    @TempDir
    Path dir;

    @Test
    void thePeerSecretAndTheAuthorityChangeUnderLoadWithNoStop() throws IOException, InterruptedException {
        Path root = dir.resolve("cluster");
        LocalCluster.found(root, 3, LedgerOptions.withShards(3), 0, true);
        Path former = Files.copy(root.resolve("ca.pem"), dir.resolve("former.pem"));
        Authority.create(dir.resolve("ca.pem"), dir.resolve("ca.key"));
        String authority = Files.readString(dir.resolve("ca.pem"));
        String both = Files.readString(former) + authority;
        Files.writeString(root.resolve("ca.pem"), both);
        try (TestCluster cluster = TestCluster.start(root)) {
            LocalCluster nodes = cluster.nodes();
            LedgerClient client = cluster.client().build();
            var shoppers = new Shoppers(client);
            String old = nodes.directory(0).readConfig().peerSecret();
            String next = Secrets.newSecret();
            for (String token : List.of("early", "late"))
                cluster.run("cluster", "token", "--host", "127.0.0.1", dir.resolve(token).toString());

            inTurn(nodes, shoppers, node -> edit(nodes, node, json -> json.putArray("other_peer_secrets").add(next)));
            inTurn(nodes, shoppers, node -> edit(nodes, node,
                    json -> json.put("peer_secret", next).putArray("other_peer_secrets").add(old)));
            assertThat(join(nodes, "early").err()).isEmpty();
            inTurn(nodes, shoppers, node -> write(nodes, node, "ca.pem", both));
            inTurn(nodes, shoppers, node -> {
                var identity = Authority.issue(dir.resolve("ca.pem"), dir.resolve("ca.key"), "127.0.0.1");
                write(nodes, node, "node.key", identity.key());
                write(nodes, node, "node.pem", identity.certificate());
            });
            inTurn(nodes, shoppers, node -> write(nodes, node, "ca.pem", authority));
            // Every connection between the nodes is now made anew, with the new certificates too.
            inTurn(nodes, shoppers, node -> edit(nodes, node, json -> json.remove("other_peer_secrets")));
            // Either end closes the connections of each of the three pairs.
            while (count(nodes, 0, CLOSED) + count(nodes, 1, CLOSED) + count(nodes, 2, CLOSED) < 3)
                Thread.sleep(50);
            shoppers.awaitProgress();

            assertThat(join(nodes, "late").err()).contains("not one of this cluster's");
            for (URI node : nodes.urls()) {
                HttpRequest.Builder health = HttpRequest.newBuilder(node.resolve("/metrics"));
                assertThat(send(dir.resolve("ca.pem"), health)).isEqualTo(200);
                assertThatThrownBy(() -> send(former, health)).isInstanceOf(SSLException.class);
            }
            nodes.stop(2);
            shoppers.awaitProgress();
            shoppers.stop();
            shoppers.verify(client);
            assertThat(count(nodes, 0, "does not hold this cluster's peer secret")).isZero();
        }
    }

    @Test
    void webhookSecretsChangeAndWrongFilesChangeNothing() throws IOException, InterruptedException {
        LocalCluster.found(dir, 1, LedgerOptions.withShards(1), 0, true);
        StripeStandIn.serve(dir);
        try (TestCluster cluster = TestCluster.start(dir)) {
            LocalCluster nodes = cluster.nodes();
            String next = Secrets.newWebhookSecret();
            assertThat(List.of(notify(nodes, next), notifyAsStripe(nodes, next))).containsOnly(401);
            edit(nodes, 0, json -> {
                json.putArray("webhook_secrets").add(next);
                json.withObjectProperty("stripe").putArray("webhook_secrets").add(next);
            });
            awaitLines(nodes, 0, REREAD, 1);
            assertThat(List.of(notify(nodes, next), notifyAsStripe(nodes, next))).doesNotContain(401);
            assertThat(List.of(notify(nodes, nodes.webhookSecret()), notifyAsStripe(nodes, nodes.webhookSecret())))
                    .containsOnly(401);

            String key = Files.readString(nodes.directory(0).root().resolve("node.key"));
            write(nodes, 0, "node.key", Files.readString(dir.resolve("ca.key")));
            cluster.awaitStatus(status -> status.toString().contains("keeps its earlier secrets"));
            edit(nodes, 0, json -> json.putArray("webhook_secrets").add("whsec_hush!"));
            write(nodes, 0, "node.key", key);
            cluster.awaitStatus(status -> status.toString().contains("one of webhook_secrets is malformed"));
            assertThat(notify(nodes, next)).isNotEqualTo(401);
            edit(nodes, 0, json -> json.putArray("webhook_secrets").add(next));
            cluster.awaitStatus(status -> !status.toString().contains("keeps its earlier secrets"));
            assertThat(nodes.log(0)).content().doesNotContain("hush");
        }
    }

    @Test
    void aCertificateThatPeersWouldRefuseIsNotTakenAndIsReportedAtAStart() throws IOException, InterruptedException {
        Path root = dir.resolve("cluster");
        LocalCluster.found(root, 3, LedgerOptions.withShards(1), 0, true);
        Authority.create(dir.resolve("ca.pem"), dir.resolve("ca.key"));
        try (TestCluster cluster = TestCluster.start(root)) {
            LocalCluster nodes = cluster.nodes();
            var identities = List.of(Authority.issue(dir.resolve("ca.pem"), dir.resolve("ca.key"), "127.0.0.1"),
                    Authority.issue(root.resolve("ca.pem"), root.resolve("ca.key"), "elsewhere.example"));
            for (int node = 0; node < 2; node++) {
                write(nodes, node, "node.key", identities.get(node).key());
                write(nodes, node, "node.pem", identities.get(node).certificate());
                while (count(nodes, node, REREAD) + count(nodes, node, "peers would refuse") == 0)
                    Thread.sleep(50);
                assertThat(count(nodes, node, REREAD)).isZero();
            }
            cluster.awaitStatus(status -> status.toString().contains("peers would refuse"));

            nodes.kill(1);
            nodes.start(1);
            awaitLines(nodes, 1, "Its peers refuse its certificate", 1);
        }
    }

    private interface Change {
        void make(int node) throws IOException;
    }

    private static void inTurn(LocalCluster nodes, Shoppers shoppers, Change change)
            throws IOException, InterruptedException {
        for (int node = 0; node < 3; node++) {
            long before = count(nodes, node, REREAD);
            change.make(node);
            awaitLines(nodes, node, REREAD, before + 1);
            shoppers.awaitProgress();
        }
    }

    private TestCluster.Run join(LocalCluster nodes, String token) throws IOException {
        return TestCluster.command("node", "--dir", nodes.root().resolve(token).toString(), "--join",
                nodes.urls().getFirst().toString(), "--token-file", dir.resolve(token).toString(), "--address",
                "127.0.0.1:" + LocalCluster.freePorts(2), "--no-replicas", "--join-only");
    }

    private int notify(LocalCluster nodes, String secret) throws IOException, InterruptedException {
        var request = HttpRequest.newBuilder(nodes.urls().getFirst().resolve("/v1/notifications"))
                .POST(HttpRequest.BodyPublishers.noBody());
        new WebhookSigner(secret).headers("evt", Instant.now().getEpochSecond(), new byte[0]).forEach(request::header);
        return send(dir.resolve("ca.pem"), request);
    }

    private int notifyAsStripe(LocalCluster nodes, String secret) throws IOException, InterruptedException {
        return send(dir.resolve("ca.pem"), TestCluster.fromStripe(nodes.urls().getFirst(), secret, ""));
    }

    private static int send(Path authority, HttpRequest.Builder request) throws IOException, InterruptedException {
        try (HttpClient http = HttpClients.direct(authority)) {
            return http.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }

    private static void edit(LocalCluster nodes, int node, Consumer<ObjectNode> edit) throws IOException {
        nodes.directory(node).editConfig(edit);
    }

    private static void write(LocalCluster nodes, int node, String file, String text) throws IOException {
        ConfigFiles.writePrivately(nodes.directory(node).root().resolve(file), text);
    }

    private static void awaitLines(LocalCluster nodes, int node, String text, long lines)
            throws IOException, InterruptedException {
        while (count(nodes, node, text) < lines)
            Thread.sleep(50);
    }

    private static long count(LocalCluster nodes, int node, String text) throws IOException {
        return Files.readAllLines(nodes.log(node)).stream().filter(line -> line.contains(text)).count();
    }
}
