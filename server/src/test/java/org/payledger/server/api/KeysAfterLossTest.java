package org.payledger.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.ROOT_KEY;
import static org.payledger.server.api.TestNode.bearer;

import io.netty.channel.DefaultEventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.payledger.ledger.gateway.ShardPort.Access;
import org.payledger.ledger.shard.RowKeys;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Table;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.KeyReview;
import org.payledger.server.auth.KeyTable;
import org.payledger.server.auth.Rescue;
import org.payledger.server.auth.Secrets;
import org.payledger.server.config.NodeDirectory;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Routes;
import org.payledger.server.http.Wire.Answer;
import org.payledger.server.routing.BackgroundGateway;

/** A forced quorum loses a revocation that was acknowledged. */
@Timeout(30)
@Execution(ExecutionMode.CONCURRENT)
class KeysAfterLossTest {
    private static final byte[] TABLE = RowKeys.register(KeyTable.REGISTER);
    private static final String ROOT_ID = ApiKey.idOf(Secrets.hash(ROOT_KEY));

    private final List<MemoryStore> stores = Stream.generate(MemoryStore::new).limit(2).toList();
    private final MemoryLedger ledger = new MemoryLedger(2, shard -> List.of(stores.get(shard)));

    @TempDir
    private Path lost;

    @TempDir
    private Path survivor;

    private static Answer create(TestNode node, String role) {
        return node.post("/v1/api_keys", "{'name':'shop','role':'" + role + "'}");
    }

    /** A node answers 503 while it finds out. */
    private static int status(TestNode node, String secret) {
        int status;
        do {
            status = node.call("GET", "/v1/feed", "", bearer(secret)).status();
        } while (status == 503);
        return status;
    }

    private void revokeAndLoseThat(Path directory, String actor, String id, int... shards) {
        byte[] before;
        try (TestNode node = new TestNode(ledger, directory)) {
            synchronized (ledger) {
                before = requireNonNull(stores.getFirst().get(Table.REGISTERS, TABLE));
            }
            assertThat(node.call("DELETE", "/v1/api_keys/" + id, "", bearer(actor)).status()).isEqualTo(200);
        }
        synchronized (ledger) {
            for (int shard : shards) {
                if (shard == 0) stores.getFirst().put(Table.REGISTERS, TABLE, before);
                stores.get(shard).delete(Table.REGISTERS, RowKeys.register("revoked_api_keys"));
                ledger.force(shard);
            }
        }
    }

    private List<Answer> twoKeysThatTheSurvivorKnows() {
        try (TestNode node = new TestNode(ledger, survivor)) {
            return List.of(create(node, "read-write"), create(node, "read-write"));
        }
    }

    private String anAdminKeyMadeOn(Path directory) {
        try (TestNode node = new TestNode(ledger, directory)) {
            return create(node, "admin").text("secret");
        }
    }

    private void loseRegister(String name) {
        synchronized (ledger) {
            stores.getFirst().delete(Table.REGISTERS, RowKeys.register(name));
        }
    }

    /** Does what the command and the survivor do once shard 0 is forced, and returns the command's new key. */
    private String rescueByAnOperatorWith(String key) {
        String secret = order(key, ledger.forcedQuorums(0));
        handOver();
        return secret;
    }

    private String order(String operatorsKey, int forcedQuorums) {
        String secret = Secrets.newApiKey();
        try {
            new Rescue(new ApiKey(Secrets.hash(secret), "rescue", Permission.ADMIN, 1), Secrets.hash(operatorsKey),
                    forcedQuorums).leaveIn(new NodeDirectory(survivor));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return secret;
    }

    private void handOver() {
        Optional<Rescue> rescue = Rescue.read(new NodeDirectory(survivor), ledger.forcedQuorums(0));
        var loop = new DefaultEventLoop();
        new BackgroundGateway(ledger.gateway(loop), loop)
                .call(gateway -> KeyReview.makeDue(gateway, rescue)).join();
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private List<Integer> statusesOnTheSurvivor(String... secrets) {
        try (TestNode node = new TestNode(ledger, survivor)) {
            return Stream.of(secrets).map(secret -> status(node, secret)).toList();
        }
    }

    @Test
    void theKeysAreOffIfNoShardCanSayWhichWereRevoked() {
        List<Answer> keys = twoKeysThatTheSurvivorKnows();
        Answer innocent = keys.getLast();
        revokeAndLoseThat(lost, ROOT_KEY, keys.getFirst().text("id"), 0, 1);
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(keys).map(key -> status(node, key.text("secret"))).containsOnly(401);
            assertThat(node.post("/v1/api_keys/" + innocent.text("id") + "/enable", "").status()).isEqualTo(200);
        }
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(keys).map(key -> status(node, key.text("secret"))).containsExactly(401, 200);
        }
    }

    /** A cluster that an earlier release forced and repaired has no record of a review either. */
    @ParameterizedTest
    @CsvSource({"false, 401", "true, 200"})
    void aQuorumThatLostTheFirstReviewIsReviewedUnlessItHasBeenRepaired(boolean repaired, int expected) {
        List<Answer> keys = twoKeysThatTheSurvivorKnows();
        revokeAndLoseThat(lost, ROOT_KEY, keys.getFirst().text("id"), 0, 1);
        loseRegister(KeyReview.REGISTER);
        if (repaired) ledger.repair();
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(status(node, keys.getLast().text("secret"))).isEqualTo(expected);
        }
    }

    @Test
    void aRevokedKeyStaysOffThoughTheQuorumWasRepairedBeforeAnyReview() {
        Answer revoked = twoKeysThatTheSurvivorKnows().getFirst();
        revokeAndLoseThat(lost, ROOT_KEY, revoked.text("id"), 0, 1);
        loseRegister(KeyReview.REGISTER);
        rescueByAnOperatorWith(ROOT_KEY);
        ledger.repair();
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(status(node, revoked.text("secret"))).isEqualTo(401);
        }
    }

    @Test
    void theRootKeyStaysRevokedThoughTheSurvivorNeverHeardOfThat() {
        revokeAndLoseThat(lost, anAdminKeyMadeOn(survivor), ROOT_ID, 0, 1);
        assertThat(statusesOnTheSurvivor(ROOT_KEY, rescueByAnOperatorWith(ROOT_KEY))).containsExactly(401, 200);
    }

    /** A survivor of 0.4.0 hands over no key, so a node leaves one. That must work, and the others must not. */
    private void onlyTheKeyThatANodeLeavesWorks(String... others) throws InterruptedException {
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(others).allMatch(secret -> status(node, secret) == 401);
            while (ledger.keysLeft().isEmpty() || status(node, ledger.keysLeft().getFirst()) != 200)
                Thread.sleep(50);
            assertThat(node.call("GET", "/v1/api_keys", "", bearer(ledger.keysLeft().getFirst())).status())
                    .isEqualTo(200);
            assertThat(others).allMatch(secret -> status(node, secret) == 401);
        }
        assertThat(statusesOnTheSurvivor(ledger.keysLeft().getFirst())).containsExactly(200);
        assertThat(ledger.keysLeft()).hasSize(1);
    }

    @Test
    void alsoIfTheSurvivorRanTheReleaseBefore() throws InterruptedException {
        String admin = anAdminKeyMadeOn(survivor);
        revokeAndLoseThat(lost, admin, ROOT_ID, 0, 1);
        onlyTheKeyThatANodeLeavesWorks(ROOT_KEY, admin);
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(node.call("GET", "/v1/feed", "", bearer(admin)).body()).contains(KeyReview.LEFT_IN);
        }
    }

    @Test
    void anAdminKeyWorksIfThatSurvivorKnewThatRootIsRevoked() throws InterruptedException {
        String admin = anAdminKeyMadeOn(survivor);
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(node.call("DELETE", "/v1/api_keys/" + ROOT_ID, "", bearer(admin)).status()).isEqualTo(200);
        }
        ledger.force(0);
        ledger.force(1);
        onlyTheKeyThatANodeLeavesWorks(ROOT_KEY, admin);
    }

    /** The nodes get a new root key one at a time, and it is the only admin key. */
    @Test
    void noNodeMakesAKeyUnlessAQuorumWasForced() throws InterruptedException {
        String admin = anAdminKeyMadeOn(survivor);
        String next = Secrets.newApiKey();
        try (TestNode old = new TestNode(ledger, survivor);
                TestNode changed = new TestNode(ledger, lost, new Routes(), next)) {
            assertThat(old.call("DELETE", "/v1/api_keys/" + ROOT_ID, "", bearer(admin)).status()).isEqualTo(200);
            assertThat(changed.call("DELETE", "/v1/api_keys/" + ApiKey.idOf(Secrets.hash(admin)), "", bearer(next))
                    .status())
                    .isEqualTo(200);
            // The revocation has taken two of the old node's polls, and this is a third.
            Thread.sleep(1100);
            assertThat(ledger.keysLeft()).isEmpty();
        }
    }

    @Test
    void orIfOnlyAnotherShardKnew() throws InterruptedException {
        String admin = anAdminKeyMadeOn(lost);
        revokeAndLoseThat(lost, admin, ROOT_ID, 0);
        loseRegister(KeyTable.REGISTER);
        ledger.force(0);
        onlyTheKeyThatANodeLeavesWorks(ROOT_KEY, admin);
    }

    @Test
    @ExpectedToFail(value = "a review would turn off the keys of a working cluster at its upgrade", withExceptions = AssertionError.class)
    void aKeyThatTheReleaseBeforeBroughtBackOnItsOwnIsTurnedOffByTheUpgrade() {
        revokeAndLoseThat(lost, anAdminKeyMadeOn(survivor), ROOT_ID, 0, 1);
        loseRegister(KeyReview.REGISTER);
        ledger.repair();
        assertThat(statusesOnTheSurvivor(ROOT_KEY)).containsExactly(401);
    }

    @Test
    void aNodeThatIsPausedInItsReviewDoesNotTurnOffAKeyThatHasBeenTurnedOnSince() {
        Answer key = twoKeysThatTheSurvivorKnows().getFirst();
        ledger.force(0);
        ledger.force(1);
        var paused = new CompletableFuture<Boolean>();
        var resumed = new CompletableFuture<Boolean>();
        MemoryLedger view = new MemoryLedger(2) {
            @Override
            synchronized byte[] handle(int number, Access access, byte[] frame) {
                if (new String(frame, ISO_8859_1).contains(Rescue.REGISTER) && paused.complete(true)) resumed.join();
                return ledger.handle(number, access, frame);
            }
        };
        try (TestNode late = new TestNode(view, lost)) {
            paused.join();
            try (TestNode node = new TestNode(ledger, survivor)) {
                assertThat(status(node, key.text("secret"))).isEqualTo(401);
                assertThat(node.post("/v1/api_keys/" + key.text("id") + "/enable", "").status()).isEqualTo(200);
            } finally {
                resumed.complete(true);
            }
            assertThat(status(late, key.text("secret"))).isEqualTo(200);
        }
    }

    /** The survivor's table has no admin key but root, and only shard 1 knows that root is revoked. */
    private String loseRootsRevocationAndEveryTraceOfItsReplacement() {
        String admin = anAdminKeyMadeOn(lost);
        revokeAndLoseThat(lost, admin, ROOT_ID, 0);
        loseRegister(KeyTable.REGISTER);
        // No spare key is put back after a second forced quorum.
        ledger.force(0);
        return rescueByAnOperatorWith(ROOT_KEY);
    }

    @Test
    void theNewKeyWorksIfTheReviewFindsTheLastAdminKeyRevoked() {
        String rescue = loseRootsRevocationAndEveryTraceOfItsReplacement();
        assertThat(statusesOnTheSurvivor(rescue, ROOT_KEY)).containsExactly(200, 401);
    }

    @Test
    void andIfThatIsFoundOnlyAfterTheReview() throws InterruptedException {
        String rescue = loseRootsRevocationAndEveryTraceOfItsReplacement();
        ledger.down().add(1);
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(status(node, rescue)).isEqualTo(401);
            ledger.down().clear();
            while (status(node, rescue) != 200)
                Thread.sleep(50);
            assertThat(status(node, ROOT_KEY)).isEqualTo(401);
        }
    }

    private String replaceRootAndLoseBothSteps() {
        String admin = anAdminKeyMadeOn(lost);
        revokeAndLoseThat(lost, admin, ROOT_ID, 0, 1);
        loseRegister(KeyTable.REGISTER);
        return admin;
    }

    @Test
    void norDoesItReturnIfTheSurvivorNeverHeardOfTheOperatorsKeyEither() {
        String admin = replaceRootAndLoseBothSteps();
        String rescue = rescueByAnOperatorWith(admin);
        assertThat(statusesOnTheSurvivor(ROOT_KEY, admin, rescue)).containsExactly(401, 401, 200);
    }

    @Test
    void norIfTheOrderIsGivenAgainJustAfterItWasObeyed() {
        String admin = replaceRootAndLoseBothSteps();
        String obeyed = order(admin, 1);
        String declined = order(admin, 2);
        handOver();
        assertThat(statusesOnTheSurvivor(ROOT_KEY, obeyed, declined)).containsExactly(401, 200, 401);
    }

    @Test
    void norIfTwoOrdersThatExpectedOneCountAreBothObeyed() {
        String rescue = order(replaceRootAndLoseBothSteps(), 1);
        ledger.force(0);
        handOver();
        assertThat(statusesOnTheSurvivor(ROOT_KEY, rescue)).containsExactly(401, 200);
    }

    @Test
    @ExpectedToFail(value = "all that survives is as if root had never been revoked", withExceptions = AssertionError.class)
    void norIfTheOperatorThenGivesTheCommandTheRevokedKey() {
        replaceRootAndLoseBothSteps();
        rescueByAnOperatorWith(ROOT_KEY);
        assertThat(statusesOnTheSurvivor(ROOT_KEY)).containsExactly(401);
    }

    @Test
    void rootGoesOnIfItIsTheOnlyAdminKeyAndTheOperatorsAndThenNoKeyIsAdded() {
        revokeAndLoseThat(lost, ROOT_KEY, twoKeysThatTheSurvivorKnows().getFirst().text("id"), 0, 1);
        assertThat(statusesOnTheSurvivor(ROOT_KEY, rescueByAnOperatorWith(ROOT_KEY))).containsExactly(200, 401);
    }

    @Test
    void theRescueKeyTurnsRootOnAgainAndIsNotTrustedAfterTheNextForcedQuorum() {
        ledger.force(0);
        ledger.force(1);
        String rescue = rescueByAnOperatorWith("no key");
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(List.of(status(node, ROOT_KEY), status(node, rescue))).containsExactly(401, 200);
            assertThat(node.call("POST", "/v1/api_keys/" + ROOT_ID + "/enable", "", bearer(rescue)).status())
                    .isEqualTo(200);
            assertThat(status(node, ROOT_KEY)).isEqualTo(200);
        }
        revokeAndLoseThat(lost, ROOT_KEY, ApiKey.idOf(Secrets.hash(rescue)), 0, 1);
        assertThat(statusesOnTheSurvivor(rescue)).containsExactly(401);
    }

    /** The command of 0.4.0 leaves the file of an earlier order in place. */
    @Test
    void norIsItIfTheSurvivorFindsItsFileAgain() {
        ledger.force(0);
        ledger.force(1);
        String secret = rescueByAnOperatorWith("no key");
        String admin;
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(status(node, secret)).isEqualTo(200);
            admin = node.call("POST", "/v1/api_keys", "{'name':'ops','role':'admin'}", bearer(secret)).text("secret");
        }
        revokeAndLoseThat(lost, admin, ApiKey.idOf(Secrets.hash(secret)), 0, 1);
        handOver();
        assertThat(statusesOnTheSurvivor(secret)).containsExactly(401);
    }

    @Test
    void theOtherKeysGoOnIfEnoughShardsHaveLostNothing() throws InterruptedException {
        List<Answer> keys = twoKeysThatTheSurvivorKnows();
        revokeAndLoseThat(lost, ROOT_KEY, keys.getFirst().text("id"), 0);
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(keys).map(key -> status(node, key.text("secret"))).containsExactly(401, 200);
            while (node.get("/v1/api_keys").body().contains(keys.getFirst().text("id")))
                Thread.sleep(50);
            ledger.down().add(1);
            // Any lease from shard 1 has ended by then.
            Thread.sleep(2100);
            assertThat(keys).map(key -> status(node, key.text("secret"))).containsExactly(401, 200);
        }
    }

    @Test
    void aListThatHasLostARevocationVouchesForNoKeyWhileShardZeroIsAway() {
        String secret = twoKeysThatTheSurvivorKnows().getFirst().text("secret");
        revokeAndLoseThat(lost, ROOT_KEY, ApiKey.idOf(Secrets.hash(secret)), 1);
        ledger.down().add(0);
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(node.call("GET", "/v1/feed", "", bearer(secret)).status()).isEqualTo(503);
            ledger.down().clear();
            assertThat(status(node, secret)).isEqualTo(401);
        }
    }

    @Test
    void theRootKeyStaysRevokedAndANewOneLetsTheOperatorBackIn() throws InterruptedException {
        String admin = anAdminKeyMadeOn(survivor);
        revokeAndLoseThat(survivor, admin, ROOT_ID, 0, 1);
        try (TestNode node = new TestNode(ledger, survivor); TestNode emptied = new TestNode(ledger, lost)) {
            assertThat(status(node, ROOT_KEY)).isEqualTo(401);
            while (status(emptied, ROOT_KEY) != 401)
                Thread.sleep(50);
        }
        String next = Secrets.newApiKey();
        try (TestNode node = new TestNode(ledger, survivor, new Routes(), next)) {
            assertThat(List.of(status(node, next), status(node, ROOT_KEY))).containsExactly(200, 401);
            String enable = "/v1/api_keys/" + ApiKey.idOf(Secrets.hash(admin)) + "/enable";
            assertThat(node.call("POST", enable, "", bearer(next)).status()).isEqualTo(200);
            assertThat(status(node, admin)).isEqualTo(200);
        }
    }

    @Test
    void anAdminKeyWorksAfterTheReplacementOfRootIsLost() {
        String admin;
        Answer dismissed;
        try (TestNode node = new TestNode(ledger, lost)) {
            admin = create(node, "admin").text("secret");
            dismissed = create(node, "admin");
            assertThat(node.call("DELETE", "/v1/api_keys/" + dismissed.text("id"), "", bearer(admin)).status())
                    .isEqualTo(200);
        }
        revokeAndLoseThat(lost, admin, ROOT_ID, 0);
        loseRegister(KeyTable.REGISTER);
        assertThat(statusesOnTheSurvivor(admin, ROOT_KEY, dismissed.text("secret"))).containsExactly(200, 401, 401);
    }

    @Test
    void aShardThatIsAddedLaterGivesTheAdminKeyBackToo() throws InterruptedException {
        ledger.grownFrom(1, 1);
        String admin;
        try (TestNode node = new TestNode(ledger, lost)) {
            admin = create(node, "admin").text("secret");
            ledger.grownFrom(1, 2);
            while (!hasList(1)) {
                status(node, admin);
                Thread.sleep(50);
            }
        }
        synchronized (ledger) {
            stores.getFirst().delete(Table.REGISTERS, TABLE);
            ledger.force(0);
        }
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(status(node, admin)).isEqualTo(200);
            assertThat(node.get("/v1/api_keys").body()).contains(ApiKey.idOf(Secrets.hash(admin)));
        }
    }

    @Test
    void noSpareKeyIsPutBackOnceAnEarlierForcedQuorumMayHaveLostItsRevocation() {
        String admin = anAdminKeyMadeOn(lost);
        loseRegister(KeyTable.REGISTER);
        // Had shard 1 missed a revocation, it would now be lost everywhere. Shards that are added later would not have it either.
        ledger.force(0);
        ledger.down().add(1);
        assertThat(statusesOnTheSurvivor(admin)).containsExactly(401);
        ledger.down().clear();
        ledger.force(0);
        assertThat(statusesOnTheSurvivor(admin)).containsExactly(401);
    }

    /** Both survivors count one forced quorum, and only the first one's table has the keys turned off. */
    @Test
    void aShardThatWasAddedAfterALossVouchesForNoKeyOfARivalSurvivor() throws Exception {
        Answer key = twoKeysThatTheSurvivorKnows().getFirst();
        revokeAndLoseThat(lost, ROOT_KEY, key.text("id"), 0);
        byte[] rivals;
        synchronized (ledger) {
            rivals = requireNonNull(stores.getFirst().get(Table.REGISTERS, TABLE));
            stores.getLast().delete(Table.REGISTERS, RowKeys.register("revoked_api_keys"));
        }
        ledger.grownFrom(1, 1);
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(status(node, key.text("secret"))).isEqualTo(401);
            ledger.grownFrom(1, 2);
            while (!hasList(1))
                Thread.sleep(50);
        }
        synchronized (ledger) {
            stores.getFirst().put(Table.REGISTERS, TABLE, rivals);
        }
        loseRegister(KeyReview.REGISTER);
        try (TestNode node = new TestNode(ledger, Files.createDirectory(lost.resolve("rival")))) {
            assertThat(status(node, key.text("secret"))).isEqualTo(401);
        }
    }

    private boolean hasList(int shard) {
        synchronized (ledger) {
            return stores.get(shard).get(Table.REGISTERS, RowKeys.register("revoked_api_keys")) != null;
        }
    }

    @Test
    void noLostAdminKeyIsPutBackIfItsRevocationMayBeLostToo() {
        Answer admin;
        try (TestNode node = new TestNode(ledger, lost)) {
            admin = create(node, "admin");
        }
        revokeAndLoseThat(lost, ROOT_KEY, admin.text("id"), 0, 1);
        loseRegister(KeyTable.REGISTER);
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(List.of(status(node, ROOT_KEY), status(node, admin.text("secret")))).containsExactly(200, 401);
        }
    }

    @Test
    void anAdminKeyWorksThoughRootIsRevokedAndEveryShardWasForced() {
        String admin = anAdminKeyMadeOn(survivor);
        revokeAndLoseThat(survivor, admin, ROOT_ID, 0, 1);
        String rescue = rescueByAnOperatorWith(admin);
        assertThat(statusesOnTheSurvivor(ROOT_KEY, admin, rescue)).containsExactly(401, 401, 200);
    }
}
