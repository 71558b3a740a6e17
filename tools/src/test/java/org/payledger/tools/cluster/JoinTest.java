package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.server.config.ConfigFiles;
import org.payledger.server.config.NodeDirectory;
import org.payledger.tools.cluster.TestCluster.Run;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Real processes join over TLS, with nothing but a token's file. */
@Timeout(300)
@Isolated
class JoinTest {
    @TempDir
    private Path dir;

    @Test
    void aNodeJoinsAClusterOfUpOnlyWhereItFindsTheSameArchive(@TempDir Path outside) throws Exception {
        Path root = outside.resolve("up");
        try (var cluster = TestCluster.start(root, 1, 1)) {
            cluster.run("cluster", "token", file("token"));
            String url = cluster.nodes().urls().getFirst().toString();
            String address = "127.0.0.1:" + LocalCluster.freePorts(2);
            assertThat(join(url, "token", outside.resolve("node"), "--address", address).err())
                    .contains("to beside the others");
            Path moved = Files.move(outside.resolve("node"), root.resolve("node-1"));
            assertThat(join(url, "token", moved, "--address", address).out()).contains("Joined as node 1",
                    "Start it within 10 minutes");
        }
    }

    @Test
    void aMachineAtADeadNodesAddressTakesItsReplicasUnderLoadAndAnotherOnlyTakesCallers() throws Exception {
        int port = LocalCluster.freePorts(8);
        Path root = init("cluster", "127.0.0.1:" + port + "@a", "127.0.0.1:" + (port + 2) + "@b",
                "127.0.0.1:" + (port + 4) + "@c");
        try (var cluster = TestCluster.start(root)) {
            var shoppers = new Shoppers(cluster.client().build());
            cluster.run("cluster", "token", "--host", "127.0.0.1", file("heir"), file("front"));
            Files.delete(root.resolve("ca.key"));
            String urls = "https://127.0.0.1:" + (port + 4) + ",https://127.0.0.1:" + port;
            String[] heir = {"--zone", "c", "--address", "127.0.0.1:" + (port + 4)};
            assertThat(join(urls, "heir", root.resolve("node-3"), heir).err())
                    .contains("node 2 already has the address");
            assertThat(cluster.run("cluster", "can-stop", "--zone", "c", "--wait")).contains("[2] can stop");

            cluster.nodes().kill(2);
            Run refusal = TestCluster.command("cluster", "can-stop", "1", "--dir", root.toString());
            assertThat(refusal.status()).isOne();
            assertThat(refusal.out()).contains("cannot stop");
            assertThat(join(urls, "heir", root.resolve("node-3"), heir).out()).contains("Joined as node 3");
            assertThat(join(urls, "front", root.resolve("node-4"), "--zone", "c", "--no-replicas", "--address",
                    "127.0.0.1:" + (port + 6)).out()).contains("Joined as node 4");
            cluster.nodes().start(3);
            cluster.nodes().start(4);
            JsonNode status = cluster
                    .awaitStatus(now -> now.path("problems").isEmpty() && now.path("settled").asBoolean());
            assertThat(status.path("shards").valueStream()).allSatisfy(shard -> assertThat(
                    shard.path("replicas").valueStream().map(JsonNode::asInt)).containsExactlyInAnyOrder(0, 1, 3));

            cluster.run("cluster", "can-stop", "1", "--wait");
            assertThat(cluster.client().build().get("/v1/cluster/can-stop?nodes=0,1").path("reasons")).hasSize(2);
            assertThat(cluster.client().build().get("/v1/cluster/can-stop?nodes=4").path("safe").asBoolean()).isTrue();
            cluster.nodes().kill(1);
            shoppers.awaitProgress();
            shoppers.stop();
            shoppers.verify(cluster.client().build());
            assertThat(cluster.run("show", "shop", "--url", "https://127.0.0.1:" + (port + 6))).contains("merchant");
        }
    }

    @Test
    void aTokenGoesOnlyToItsOwnClusterAndAdmitsOneNodeHoweverOftenThatRetries() throws Exception {
        int port = LocalCluster.freePorts(6);
        Path root = init("cluster", "127.0.0.1:" + port);
        Path other = init("other", "127.0.0.1:" + (port + 2));
        String url = "https://127.0.0.1:" + port;
        String[] address = {"--address", "127.0.0.1:" + (port + 4)};
        var node = new NodeDirectory(dir.resolve("new"));
        try (var cluster = TestCluster.start(root)) {
            assertThat(TestCluster.command("cluster", "token", file("t"), "--dir", root.toString()).err())
                    .contains("give --host");
            cluster.run("cluster", "token", "--host", "127.0.0.1", file("t"), file("revoked"));
            assertThat(Files.readString(dir.resolve("t"))).doesNotContain("PRIVATE KEY");
            cluster.run("cluster", "revoke-token", TokenFile.read(dir.resolve("revoked")).id());
            edit("misled", "authority", Files.readString(other.resolve("ca.pem")));
            edit("forged", "token", TokenFile.read(dir.resolve("t")).token() + "0");

            assertThat(join(url, "revoked", node.root(), address).err()).contains("has been revoked");
            assertThat(join(url, "misled", node.root(), address).err()).contains("was not sent the token");
            assertThat(join(url, "forged", node.root(), address).err()).contains("not one of this cluster's");
            assertThat(join(url.replace("https", "http"), "t", node.root(), address).err()).contains("https://HOST");
            assertThat(join(url, "t", node.root(), "--address", "localhost").err()).contains("is for 127.0.0.1");

            String attempt = Files.readString(node.joinAttempt());
            assertThat(join(url, "t", node.root(), address).out()).contains("Joined as node 1");
            assertThat(join(url, "gone", node.root(), address).out()).contains("holds node 1 already");
            assertThat(join(url, "t", dir.resolve("rival"), address).err()).contains("has been used, by node 1");

            // This is what a crash just before the last write leaves.
            Files.delete(node.config());
            Files.writeString(node.joinAttempt(), attempt);
            assertThat(join(url, "t", node.root(), address).out()).contains("Joined as node 1");
            assertThat(TestCluster.command("cluster", "directory", "2", "--dir", root.toString()).err())
                    .contains("has no node 2");
            cluster.run("cluster", "directory", "1", "--map", node.firstMap().toString());
            assertThat(cluster.nodes().directory(1).readConfig()).isEqualTo(node.readConfig());
            assertThat(node.readConfig().peerSecret())
                    .isEqualTo(cluster.nodes().directory(0).readConfig().peerSecret());
        }
    }

    @Test
    void aWildcardNamesEachHostOfItsDomainAndNoOther() {
        var identity = new TokenFile.SealedIdentity("*.ledger.example", "", "");
        assertThat(Stream.of("n7.ledger.example", "N8.Ledger.example", "ledger.example", "a.n7.ledger.example")
                .map(identity::names)).containsExactly(true, true, false, false);
    }

    private Path init(String name, String... sites) {
        Path root = dir.resolve(name);
        assertThat(run(List.of("init", "--dir", root.toString(), "--tls", "--shards", "2"), sites).status()).isZero();
        return root;
    }

    private Run join(String urls, String token, Path into, String... options) {
        return run(
                List.of("node", "--join-only", "--join", urls, "--token-file", file(token), "--dir", into.toString()),
                options);
    }

    private static Run run(List<String> first, String... rest) {
        return TestCluster.command(Stream.concat(first.stream(), Stream.of(rest)).toArray(String[]::new));
    }

    /** Copies the first token's file, with one field changed. */
    private void edit(String name, String field, String value) throws IOException {
        ObjectNode token = ConfigFiles.MAPPER.valueToTree(TokenFile.read(dir.resolve("t")));
        ConfigFiles.write(dir.resolve(name), token.put(field, value));
    }

    private String file(String name) {
        return dir.resolve(name).toString();
    }
}
