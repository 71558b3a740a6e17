package org.payledger.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.ROOT_KEY;
import static org.payledger.server.api.TestNode.bearer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Table;
import org.payledger.server.auth.ApiKeys;
import org.payledger.server.auth.KeyTable;
import org.payledger.server.auth.Secrets;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Problem;
import org.payledger.server.http.Route;
import org.payledger.server.http.Routes;
import org.payledger.server.http.Wire.Answer;

@Timeout(30)
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class ApiKeysTest {
    private final MemoryLedger ledger = new MemoryLedger(2);

    @TempDir
    private Path here;

    @TempDir
    private Path there;

    private static Answer create(TestNode node, String role) {
        return node.post("/v1/api_keys", "{'name':'shop','role':'" + role + "'}");
    }

    private static int status(TestNode node, String key) {
        return node.call("GET", "/v1/feed", "", bearer(key)).status();
    }

    @Test
    void aRequestThatBringsItsSecretMakesOneKeyHoweverOftenItIsSent() {
        try (TestNode node = new TestNode(ledger, here)) {
            String secret = Secrets.newApiKey();
            String request = "{'name':'shop','role':'read-only','secret':'" + secret + "'}";
            Answer first = node.post("/v1/api_keys", request);
            assertThat(node.post("/v1/api_keys", request).json()).isEqualTo(first.json());
            assertThat(node.get("/v1/api_keys").json().path("data")).hasSize(2);
            assertThat(status(node, secret)).isEqualTo(200);
            assertThat(node.post("/v1/api_keys", request.replace(secret, "plk_short")).status()).isEqualTo(400);
            assertThat(node.post("/v1/api_keys", request.replace("read-only", "admin")).text("code"))
                    .isEqualTo("api_key_exists");
            assertThat(node.post("/v1/api_keys", request.replace(secret, TestNode.ROOT_KEY)).text("code"))
                    .isEqualTo("api_key_exists");

            node.call("DELETE", "/v1/api_keys/" + first.text("id"), "", bearer(TestNode.ROOT_KEY));
            assertThat(node.post("/v1/api_keys", request).text("code")).isEqualTo("api_key_exists");
            assertThat(status(node, secret)).isEqualTo(401);
        }
    }

    @Test
    void eachRoleGrantsItsOwnRoutesAndNoMore() {
        try (TestNode node = new TestNode(ledger, here)) {
            String reader = create(node, "read-only").text("secret");
            String writer = create(node, "read-write").text("secret");
            assertThat(node.routes.all().stream().filter(route -> route.permission() == Permission.PUBLIC))
                    .map(Route::path).containsExactlyInAnyOrder("/health", "/metrics", "/openapi.yaml",
                            "/v1/notifications", "/v1/notifications/batch");
            for (Route route : node.routes.all()) {
                if (route.permission() == Permission.PUBLIC) continue;
                if (route.path().equals("/v1/stream")) {
                    // An open stream takes its connection with it, and each of its calls is checked as a request is.
                    assertThat(route.permission()).isEqualTo(Permission.READ);
                    continue;
                }
                String method = route.method().name();
                String path = route.path().replaceAll("\\{\\w+}", "0");
                boolean admin = path.startsWith("/v1/api_keys") || path.equals("/v1/admin_log");
                boolean writes = !method.equals("GET") && !path.equals("/v1/snapshots");
                assertThat(node.call(method, path, "", bearer("wrong")).status()).as(path).isEqualTo(401);
                assertThat(node.call(method, path, "", bearer(reader)).status() == 403).as(path)
                        .isEqualTo(admin || writes);
                assertThat(node.call(method, path, "", bearer(writer)).status() == 403).as(path).isEqualTo(admin);
            }
            assertThat(node.call("POST", "/v1/stream", "", bearer("wrong")).status()).isEqualTo(401);
        }
    }

    @Test
    void everyReadRefusesAParameterThatItDoesNotKnow() {
        try (TestNode node = new TestNode(ledger, here)) {
            assertThat(node.routes.all()).filteredOn(route -> route.toString().startsWith("GET /v1/")).isNotEmpty()
                    .allSatisfy(route -> assertThat(
                            node.get(route.path().replaceAll("\\{\\w+}", "0") + "?bogus=1").text("detail"))
                            .as(route.path()).contains("'bogus'"));
        }
    }

    @Test
    void aNewKeyWorksEverywhereAtOnceAndARevokedOneNowhere() {
        try (TestNode first = new TestNode(ledger, here); TestNode second = new TestNode(ledger, there)) {
            assertThat(status(second, Secrets.newApiKey())).isEqualTo(401);
            Answer key = create(first, "read-only");
            assertThat(status(second, key.text("secret"))).isEqualTo(200);
            assertThat(second.get("/v1/api_keys").body()).contains(key.text("id")).doesNotContain(key.text("secret"));
            assertThat(status(second, key.text("secret"))).isEqualTo(200);
            first.call("DELETE", "/v1/api_keys/" + key.text("id"), "", bearer(ROOT_KEY));
            assertThat(status(first, key.text("secret"))).isEqualTo(401);
            assertThat(status(second, key.text("secret"))).isEqualTo(401);
        }
    }

    @Test
    void aNodeThatWasAwayChecksBeforeItTrustsItsKeysAndNeedsNoParticularShardForThat() {
        MemoryLedger distant = ledger.seenFromElsewhere();
        Routes routes = new Routes();
        for (String path : List.of("/v1/status", "/v1/cluster")) {
            routes.get(path, Permission.READ, _ -> {
                throw Problem.invalid("it was reached");
            });
        }
        try (TestNode near = new TestNode(ledger, here); TestNode away = new TestNode(distant, there, routes)) {
            Answer key = create(near.withAccounts(), "admin");
            String secret = key.text("secret");
            assertThat(status(away, secret)).isEqualTo(200);
            distant.down().addAll(List.of(0, 1));
            assertThat(near.call("DELETE", "/v1/api_keys/" + key.text("id"), "", bearer(ROOT_KEY)).status())
                    .isEqualTo(200);
            assertThat(status(away, secret)).isEqualTo(503);
            assertThat(away.get("/v1/status").text("detail")).isEqualTo("it was reached");
            assertThat(away.call("GET", "/v1/status", "", bearer(secret)).status()).isEqualTo(503);
            assertThat(List.of(secret, ROOT_KEY)).map(any -> away.call("GET", "/v1/cluster", "", bearer(any)).status())
                    .containsOnly(503);
            String vouched = "/v1/status?voucher=" + Secrets.voucher(TestNode.PEER_SECRET, secret);
            assertThat(away.call("GET", vouched + "0", "", bearer(secret)).status()).isEqualTo(503);
            assertThat(away.call("GET", vouched, "", bearer(secret)).text("detail")).isEqualTo("it was reached");
            distant.down().remove(1);
            assertThat(List.of(status(away, secret), status(away, ROOT_KEY))).containsExactly(401, 200);
        }
    }

    /** The far node is cut off together with the shard that misses the revocation, which is up and could take payments. */
    @ParameterizedTest
    @CsvSource({"3, 1", "3, 2", "5, 1 3", "40, 7 8 39"})
    void aRevocationSucceedsAndBindsWhileOtherShardsAreDown(int shards, String missing) {
        List<Integer> cutOff = Stream.of(missing.split(" ")).map(Integer::valueOf).toList();
        MemoryLedger whole = new MemoryLedger(shards);
        MemoryLedger distant = whole.seenFromElsewhere();
        try (TestNode near = new TestNode(whole, here); TestNode far = new TestNode(distant, there)) {
            Answer key = create(near, "read-write");
            String path = "/v1/api_keys/" + key.text("id");
            assertThat(statusOfAnInvalidWrite(far, key.text("secret"))).isEqualTo(400);
            whole.down().addAll(cutOff);
            IntStream.range(0, shards).filter(shard -> !cutOff.contains(shard)).forEach(distant.down()::add);

            assertThat(near.call("DELETE", path, "", bearer(ROOT_KEY)).status()).isEqualTo(200);
            assertThat(statusOfAnInvalidWrite(far, key.text("secret"))).isEqualTo(503);
            distant.down().retainAll(List.of(0));
            assertThat(statusOfAnInvalidWrite(far, key.text("secret"))).isEqualTo(401);
            assertThat(statusOfAnInvalidWrite(far, ROOT_KEY)).as("with only shard 0 down").isEqualTo(400);
        }
    }

    /** Half of the shards go on taking payments without shard 0, so the rest cannot promise what they do. */
    @Test
    void aRevocationThatHalfOfTheShardsMissSaysSoAndFinishesByItself() throws InterruptedException {
        MemoryLedger distant = ledger.seenFromElsewhere();
        try (TestNode near = new TestNode(ledger, here); TestNode far = new TestNode(distant, there)) {
            Answer key = create(near, "read-write");
            assertThat(statusOfAnInvalidWrite(far, key.text("secret"))).isEqualTo(400);
            ledger.down().add(1);
            distant.down().add(0);
            Answer unsure = near.call("DELETE", "/v1/api_keys/" + key.text("id"), "", bearer(ROOT_KEY));
            assertThat(unsure.status()).isEqualTo(503);
            assertThat(unsure.text("detail")).contains("the key is revoked", "shards [1]");
            ledger.down().clear();
            while (statusOfAnInvalidWrite(far, key.text("secret")) != 401)
                Thread.sleep(50);
        }
    }

    @Test
    void aRevocationCountsShardsThatItsNodeHadNotHeardOf() {
        MemoryLedger grown = new MemoryLedger(8).grownFrom(3, 3);
        grown.down().addAll(List.of(4, 5, 6, 7));
        try (TestNode node = new TestNode(grown, here)) {
            Answer unsure = node.call("DELETE", "/v1/api_keys/" + create(node, "admin").text("id"), "",
                    bearer(ROOT_KEY));
            assertThat(unsure.status()).isEqualTo(503);
            assertThat(unsure.text("detail")).contains("shards [4, 5, 6, 7]");
        }
    }

    @Test
    void aShardThatIsAddedAfterARevocationGivesNoLeaseUntilItKnowsOfIt() throws InterruptedException {
        MemoryStore added = new MemoryStore();
        MemoryLedger whole = new MemoryLedger(2, shard -> List.of(shard == 1 ? added : new MemoryStore())).grownFrom(1,
                2);
        Answer key;
        try (TestNode far = new TestNode(whole, there)) {
            key = create(far, "read-write");
        }
        try (TestNode near = new TestNode(whole, here)) {
            assertThat(near.call("DELETE", "/v1/api_keys/" + key.text("id"), "", bearer(ROOT_KEY)).status())
                    .isEqualTo(200);
        }
        synchronized (whole) {
            added.delete(Table.REGISTERS, RowKeys.register("revoked_api_keys"));
        }
        MemoryLedger distant = whole.seenFromElsewhere().grownFrom(1, 2);
        distant.down().add(0);
        try (TestNode far = new TestNode(distant, there)) {
            assertThat(statusOfAnInvalidWrite(far, key.text("secret"))).isEqualTo(503);
            try (TestNode _ = new TestNode(whole, here)) {
                while (statusOfAnInvalidWrite(far, ROOT_KEY) != 400)
                    Thread.sleep(50);
            }
            assertThat(statusOfAnInvalidWrite(far, key.text("secret"))).isEqualTo(401);
        }
    }

    @Test
    void theRootKeysRevocationIsNotDoneUntilEveryNodeHasSavedIt() throws InterruptedException {
        try (TestNode node = new TestNode(ledger, here)) {
            String root = "/v1/api_keys/" + node.get("/v1/api_keys").json().at("/data/0/id").asString();
            String admin = create(node, "admin").text("secret");
            assertThat(node.server().hasSavedRootRevocation()).isFalse();
            ledger.nodesWithRoot().add(2);
            Answer unsure = node.call("DELETE", root, "", bearer(admin));
            assertThat(unsure.status()).isEqualTo(503);
            assertThat(unsure.text("detail")).contains("nodes [2]", "may show it their status");
            assertThat(status(node, ROOT_KEY)).isEqualTo(401);
            while (!node.server().hasSavedRootRevocation())
                Thread.sleep(50);
            ledger.nodesWithRoot().clear();
            assertThat(node.call("DELETE", root, "", bearer(admin)).status()).isEqualTo(200);
        }
    }

    @Test
    void aRevocationThatCouldNotBeSavedIsSavedOnceTheDiskWorks() throws IOException, InterruptedException {
        Path obstacle = Files.createDirectory(here.resolve("keys.draft"));
        try (TestNode node = new TestNode(ledger, here)) {
            String root = "/v1/api_keys/" + node.get("/v1/api_keys").json().at("/data/0/id").asString();
            node.call("DELETE", root, "", bearer(create(node, "admin").text("secret")));
            // Long enough for the last change of the keys to have been tried.
            Thread.sleep(3000);
            assertThat(node.server().hasSavedRootRevocation()).isFalse();
            Files.delete(obstacle);
            while (!node.server().hasSavedRootRevocation())
                Thread.sleep(50);
        }
    }

    @Test
    void aKeyThatRevokedItselfLearnsWhetherThatBindsEveryNode() {
        try (TestNode node = new TestNode(ledger, here)) {
            Answer key = create(node, "admin");
            Supplier<Answer> revoke = () -> node.call("DELETE", "/v1/api_keys/" + key.text("id"), "",
                    bearer(key.text("secret")));
            ledger.down().add(1);
            assertThat(List.of(revoke.get().status(), revoke.get().status())).containsOnly(503);
            assertThat(node.call("DELETE", "/v1/api_keys/other", "", bearer(key.text("secret"))).text("detail"))
                    .isEqualTo(ApiKeys.REVOKED);
            ledger.down().clear();
            Answer done = revoke.get();
            assertThat(done.status()).isEqualTo(401);
            assertThat(done.text("detail")).endsWith(ApiKeys.EVERYWHERE);
        }
    }

    /** It is 400 if the key is accepted, and needs no shard for that. */
    private static int statusOfAnInvalidWrite(TestNode node, String key) {
        return node.call("POST", "/v1/payments", "{}", bearer(key)).status();
    }

    /** The other node's lease has not run out, as the revocation is not acknowledged while a shard is down. */
    @Test
    void aChangeToTheKeysIsAuthorizedWhereItCommits() {
        MemoryLedger partial = ledger.seenFromElsewhere();
        try (TestNode first = new TestNode(partial, here); TestNode second = new TestNode(ledger, there)) {
            Answer key = create(first, "admin");
            assertThat(status(second, key.text("secret"))).isEqualTo(200);
            partial.down().add(1);
            assertThat(first.call("DELETE", "/v1/api_keys/" + key.text("id"), "", bearer(ROOT_KEY)).status())
                    .isEqualTo(503);
            assertThat(second.call("POST", "/v1/api_keys", "{'name':'x','role':'admin'}", bearer(key.text("secret")))
                    .status()).isEqualTo(401);
            assertThat(second.get("/v1/api_keys").json().path("data")).hasSize(1);
        }
    }

    @Test
    void keysSurviveARestartWhileTheirShardIsDownAndUnknownOnesAreNotGuessedAt() throws IOException {
        String secret;
        try (TestNode node = new TestNode(ledger, here)) {
            secret = create(node, "read-write").text("secret");
        }
        assertThat(Files.readString(here.resolve("keys"), ISO_8859_1)).doesNotContain(secret);
        ledger.down().add(0);
        try (TestNode restarted = new TestNode(ledger, here); TestNode emptied = new TestNode(ledger, there)) {
            assertThat(List.of(status(restarted, secret), status(restarted, ROOT_KEY), status(restarted, "wrong"),
                    status(restarted, Secrets.newApiKey()), status(emptied, ROOT_KEY)))
                    .containsExactly(200, 200, 401, 503, 503);
            assertThat(emptied.call("GET", "/health", "").status()).isEqualTo(503);
            assertThat(emptied.get("/v1/feed").text("detail")).endsWith(TestNode.TROUBLE);
            assertThat(emptied.call("GET", "/v1/feed", "", bearer(Secrets.newApiKey())).text("detail"))
                    .doesNotContain(TestNode.TROUBLE);
        }
    }

    /** Release 0.3.0 kept its revocations on shard 0 alone. */
    @Test
    void aCopyThatAnEarlierReleaseSavedIsNotTrustedUntilShardZeroHasBeenRead() throws IOException {
        String secret;
        try (TestNode node = new TestNode(ledger, here)) {
            secret = create(node, "read-write").text("secret");
        }
        Files.copy(here.resolve("keys"), there.resolve("keys"));
        ledger.down().add(0);
        try (TestNode upgraded = new TestNode(ledger, there)) {
            assertThat(status(upgraded, secret)).isEqualTo(503);
            ledger.down().clear();
            assertThat(status(upgraded, secret)).isEqualTo(200);
        }
        ledger.down().add(0);
        try (TestNode restarted = new TestNode(ledger, there)) {
            assertThat(status(restarted, secret)).isEqualTo(200);
        }
    }

    @Test
    void aNodeFollowsTheRegisterEvenIfAForcedQuorumHasTakenItBack() {
        String lost;
        try (TestNode node = new TestNode(ledger, here)) {
            lost = create(node, "admin").text("secret");
            create(node, "read-only");
            create(node, "read-only");
        }
        try (TestNode node = new TestNode(new MemoryLedger(2), here)) {
            Answer key = create(node, "read-only");
            assertThat(status(node, key.text("secret"))).isEqualTo(200);
            node.call("DELETE", "/v1/api_keys/" + key.text("id"), "", bearer(ROOT_KEY));
            assertThat(List.of(status(node, key.text("secret")), status(node, lost))).containsOnly(401);
        }
    }

    @Test
    void aRevocationThatShardZeroLosesIsRepeatedFromAnotherShard() throws InterruptedException {
        MemoryStore first = new MemoryStore();
        MemoryLedger forced = new MemoryLedger(2, shard -> List.of(shard == 0 ? first : new MemoryStore()));
        byte[] table = RowKeys.register(KeyTable.REGISTER);
        Answer key;
        try (TestNode node = new TestNode(forced, here)) {
            key = create(node, "admin");
            byte[] before;
            synchronized (forced) {
                before = Objects.requireNonNull(first.get(Table.REGISTERS, table));
            }
            node.call("DELETE", "/v1/api_keys/" + key.text("id"), "", bearer(ROOT_KEY));
            synchronized (forced) {
                first.put(Table.REGISTERS, table, before);
                first.delete(Table.REGISTERS, RowKeys.register("revoked_api_keys"));
            }
        }
        try (TestNode emptied = new TestNode(forced, there)) {
            assertThat(status(emptied, key.text("secret"))).isEqualTo(401);
            while (emptied.get("/v1/api_keys").body().contains(key.text("id")))
                Thread.sleep(50);
        }
    }

    @Test
    void theRootKeyCanBeRevokedButNotTheLastAdmin() {
        try (TestNode node = new TestNode(ledger, here)) {
            String root = "/v1/api_keys/" + node.get("/v1/api_keys").json().at("/data/0/id").asString();
            assertThat(node.call("DELETE", root, "", bearer(ROOT_KEY)).text("code")).isEqualTo("last_admin_key");
            String admin = create(node, "admin").text("secret");
            Answer first = node.call("DELETE", root, "", bearer(admin));
            assertThat(first.status()).isEqualTo(200);
            assertThat(node.call("DELETE", root, "", bearer(admin)).json()).as("a retry").isEqualTo(first.json());
            assertThat(node.call("POST", root + "/enable", "", bearer(admin)).status()).isEqualTo(404);
            assertThat(node.call("DELETE", root + "0", "", bearer(admin)).status()).isEqualTo(404);
        }
        try (TestNode emptied = new TestNode(ledger, there)) {
            assertThat(status(emptied, ROOT_KEY)).isEqualTo(401);
        }
    }
}
