package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.payledger.tools.cluster.TestCluster.keyIn;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.payledger.client.LedgerClient;
import org.payledger.client.model.AdminLogEntry;
import org.payledger.client.model.NewAccount;
import org.payledger.client.model.NewPayment;
import org.payledger.client.model.NewTransfer;
import org.payledger.client.model.Transaction;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.Secrets;

/** Actors, scopes, the administrative log and kept heads, on real processes that fail. */
@Timeout(400)
@Isolated
class AccessTest {
    private static final int PAYMENTS_PER_ROUND = 1500;
    private static final NewPayment PAYMENT = new NewPayment("ann", "shop", 10, 1, "USD");
    private static final NewTransfer PAYOUT = new NewTransfer("shop", "funding:USD", 1, "USD").asMuchAsAvailable();

    @TempDir
    private Path dir;

    private static LedgerClient clientOf(TestCluster cluster, String secret) {
        return LedgerClient.builder(cluster.nodes().urls(), secret).timeout(Duration.ofMinutes(2)).build();
    }

    private static String idOf(String secret) {
        return ApiKey.idOf(Secrets.hash(secret));
    }

    private static List<String> log(LedgerClient admin) {
        return admin.adminLog(null).stream().map(entry -> entry.actor() + " " + entry.action() + " " + entry.subject())
                .toList();
    }

    private static Map<String, String> actorsOfPayments(LedgerClient client) {
        Map<String, String> actors = new HashMap<>();
        for (int shard = 0; shard < client.partitions(); shard++) {
            for (var page = client.feed(shard, null); !page.data().isEmpty(); page = client.feed(shard,
                    page.nextCursor())) {
                for (Transaction row : page.data()) {
                    if (row.type().equals("payment")) actors.put(row.id(), String.valueOf(row.actor()));
                }
            }
        }
        return actors;
    }

    private Path keepHeads(TestCluster cluster, String name, Instant after) throws Exception {
        LedgerClient client = cluster.client().build();
        while (client.heads().stream().noneMatch(head -> head.time().isAfter(after)))
            Thread.sleep(100);
        return Files.writeString(dir.resolve(name), cluster.run("heads"));
    }

    private static void assertOnlyPaysOut(LedgerClient job, String key) {
        job.transfer(key, PAYOUT).join().orThrow();
        assertThatThrownBy(
                () -> job.transfer(key + "-mint", new NewTransfer("funding:USD", "shop", 1, "USD")).join().orThrow())
                .hasMessageContaining("scope top_ups");
    }

    @Test
    void allOfItSurvivesFailoversAndARestore() throws Exception {
        Map<String, String> actors = new HashMap<>();
        List<String> expected = new ArrayList<>();
        String job;
        Path early;
        Path late;
        try (var cluster = TestCluster.start(dir.resolve("old"), 3, 3)) {
            LedgerClient admin = cluster.client().build();
            String root = idOf(cluster.nodes().apiKey());
            admin.createAccount(NewAccount.customer("ann", "USD", 1_000_000)).join().orThrow();
            admin.createAccount(NewAccount.merchant("shop", "USD")).join().orThrow();
            job = keyIn(cluster.run("keys", "create", "payout-job", "--role", "read-only", "--scope", "payouts"));
            expected.add(root + " api_key.create " + idOf(job));
            for (int node : cluster.nodes().nodes()) {
                cluster.run("cluster", "can-stop", "--wait", String.valueOf(node));
                String secret = keyIn(cluster.run("keys", "create", "checkout", "--role", "payments"));
                expected.add(root + " api_key.create " + idOf(secret));
                LedgerClient checkout = clientOf(cluster, secret);
                List<String> keys = IntStream.range(0, PAYMENTS_PER_ROUND).mapToObj(i -> node + "-" + i).toList();
                var paid = keys.stream().map(key -> checkout.payForId(key, PAYMENT)).toList();
                var created = CompletableFuture.supplyAsync(() -> admin.createApiKey("racing", "read-only").id());
                paid.getFirst().join();
                cluster.nodes().kill(node);
                paid.forEach(outcome -> actors.put(outcome.join().orThrow(), idOf(secret)));
                expected.add(root + " api_key.create " + created.join());
                keys.stream().map(key -> admin.payForId(key, PAYMENT)).toList()
                        .forEach(replay -> assertThat(actors).containsKey(replay.join().orThrow()));
                assertOnlyPaysOut(clientOf(cluster, job), "payout-" + node);
                cluster.nodes().start(node);
            }
            String token = admin.post("/v1/cluster/tokens", Map.of(), "id").required("id").asString();
            for (int attempt = 0; attempt < 2; attempt++) {
                cluster.run("cluster", "revoke-token", token);
                cluster.run("cluster", "shards", "4");
            }
            expected.addAll(List.of(root + " join_token.create " + token, root + " join_token.revoke " + token,
                    root + " cluster.set_shards 4"));
            assertThat(log(admin)).isEqualTo(expected);
            assertThat(actorsOfPayments(admin)).isEqualTo(actors);

            early = keepHeads(cluster, "early.json", Instant.EPOCH);
            cluster.run("backup", "--to", dir.resolve("backups").toString());
            assertThat(cluster.run("admin-log").lines().toList().getLast()).contains(root, "backup.take");
            late = keepHeads(cluster, "late.json", admin.adminLog(null).stream().toList().getLast().time());
            cluster.run("verify", "--against", late.toString());
        }

        Path restoredDir = dir.resolve("new");
        assertThat(TestCluster
                .command("restore", "--from", dir.resolve("backups").toString(), "--dir", restoredDir.toString(),
                        "127.0.0.1:" + LocalCluster.freePorts(2))
                .status()).isZero();
        try (var restored = TestCluster.start(restoredDir)) {
            LedgerClient admin = restored.client().build();
            restored.run("verify", "--against", early.toString());
            TestCluster.Run lost = TestCluster.command("verify", "--dir", restoredDir.toString(), "--against",
                    late.toString());
            assertThat(lost.status()).isEqualTo(1);
            assertThat(lost.out()).containsPattern("head +0 +the head of");
            assertThat(actorsOfPayments(admin)).isEqualTo(actors);
            assertThat(log(admin)).isEqualTo(expected);

            restored.run("keys", "enable", idOf(job));
            restored.run("cluster", "end-resending");
            restored.run("cluster", "advance-time");
            assertThat(restored.run("keys", "list")).containsPattern(idOf(job) + " +read-only +payouts");
            assertOnlyPaysOut(clientOf(restored, job), "payout-after");
            assertThat(admin.adminLog(null).stream().skip(expected.size()).map(AdminLogEntry::action))
                    .containsExactly("api_key.enable", "cluster.end_resending", "cluster.advance_time");
        }
    }

    @Test
    void aForcedQuorumKeepsWhatItsSurvivorHadAndAKeptHeadShowsWhatItLost() throws Exception {
        try (var cluster = TestCluster.start(dir.resolve("cluster"), 3, 1)) {
            LocalCluster nodes = cluster.nodes();
            LedgerClient admin = cluster.client().build();
            // An archive would give the survivor what it has missed.
            cluster.run("cluster", "archive", "none");
            admin.createAccount(NewAccount.customer("ann", "USD", 1_000)).join().orThrow();
            admin.createAccount(NewAccount.merchant("shop", "USD")).join().orThrow();
            String paid = admin.payForId("k", PAYMENT).join().orThrow();
            String job = keyIn(cluster.run("keys", "create", "job", "--role", "read-only", "--scope", "payouts"));
            List<String> kept = log(admin);
            assertThat(kept.getFirst()).contains("archive.turn_off");
            Path early = keepHeads(cluster, "early.json", Instant.EPOCH);
            cluster.run("verify");
            nodes.kill(2);
            Path late = keepHeads(cluster, "late.json",
                    admin.pay("lost", PAYMENT).join().orThrow().created());
            admin.createApiKey("lost", "admin");
            nodes.kill(0);
            nodes.kill(1);
            cluster.restartUntilItListens(2);
            cluster.turnRootOn(keyIn(TestCluster.command("cluster", "force-quorum", "--dir",
                    nodes.directory(2).root().toString(), "--accept-data-loss", "--archive=none", "0").out()));

            assertThat(log(admin)).startsWith(kept.toArray(String[]::new)).hasSize(kept.size() + 1).last().asString()
                    .endsWith("api_key.enable " + idOf(nodes.apiKey()));
            assertThat(actorsOfPayments(admin)).isEqualTo(Map.of(paid, idOf(nodes.apiKey())));
            cluster.run("keys", "enable", idOf(job));
            cluster.run("cluster", "end-resending");
            // A client believes a 403 only once two of its nodes have given it.
            assertOnlyPaysOut(LedgerClient.builder(List.of(nodes.urls().get(2)), job).build(), "payout");
            String root = nodes.root().toString();
            assertThat(TestCluster.command("verify", "--dir", root, "--against", early.toString()).out())
                    .contains("Heads that match: 1.");
            assertThat(TestCluster.command("verify", "--dir", root, "--against", late.toString()).status())
                    .isEqualTo(1);
        }
    }
}
