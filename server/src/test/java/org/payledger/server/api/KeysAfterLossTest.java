package org.payledger.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.ROOT_KEY;
import static org.payledger.server.api.TestNode.bearer;

import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.payledger.ledger.gateway.ShardPort.Access;
import org.payledger.ledger.shard.RowKeys;
import org.payledger.ledger.store.Table;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.KeyReview;
import org.payledger.server.auth.KeyTable;
import org.payledger.server.auth.Rescue;
import org.payledger.server.auth.Secrets;
import org.payledger.server.http.Wire.Answer;

/** A forced quorum loses a revocation that was acknowledged. */
@Timeout(30)
@Execution(ExecutionMode.CONCURRENT)
class KeysAfterLossTest extends KeyLossRig {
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
}
