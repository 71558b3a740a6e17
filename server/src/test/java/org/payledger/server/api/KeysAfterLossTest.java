package org.payledger.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.ROOT_KEY;
import static org.payledger.server.api.TestNode.bearer;

import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.payledger.codec.Codec;
import org.payledger.ledger.gateway.calls.ShardPort.Access;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Table;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.KeyTable;
import org.payledger.server.auth.Rescue;
import org.payledger.server.auth.Secrets;
import org.payledger.server.http.Wire.Answer;

/** A forced quorum loses a revocation that was acknowledged. */
@Timeout(30)
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class KeysAfterLossTest extends KeyLossRig {
    @Test
    void theKeysAreOffIfNoShardCanSayWhichWereRevoked() {
        List<Answer> keys = twoKeysThatTheSurvivorKnows();
        Answer innocent = keys.getLast();
        revokeAndLoseThat(lost, ROOT_KEY, keys.getFirst().text("id"), 0, 1);
        String rescue = rescue();
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(keys).map(key -> status(node, key.text("secret"))).containsOnly(401);
            turnOn(node, innocent.text("id"), rescue);
        }
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(keys).map(key -> status(node, key.text("secret"))).containsExactly(401, 200);
        }
    }

    @Test
    void theRootKeyStaysRevokedThoughTheSurvivorNeverHeardOfThat() {
        revokeAndLoseThat(lost, anAdminKeyMadeOn(survivor), ROOT_ID, 0, 1);
        assertThat(statusesOnTheSurvivor(ROOT_KEY, rescue())).containsExactly(401, 200);
    }

    /** Such a release hands over no rescue. 0.5.0 may have passed its forced quorum over since, and noted that in a register. */
    @Test
    void aKeyThatAReleaseBefore050BroughtBackIsTurnedOffByTheUpgrade() {
        revokeAndLoseThat(lost, anAdminKeyMadeOn(survivor), ROOT_ID, 0, 1);
        synchronized (ledger) {
            stores.getFirst().put(Table.REGISTERS, RowKeys.register("api_keys_reviewed"),
                    Codec.of(Register.class).encode(new Register(1, Codec.of(Integer.class).encode(1))));
        }
        assertThat(statusesOnTheSurvivor(ROOT_KEY)).containsExactly(401);
    }

    @Test
    void listsThatWereBegunAfterAnOldReleasesForcedQuorumVouchForNoKey() {
        Answer revoked = twoKeysThatTheSurvivorKnows().getFirst();
        revokeAndLoseThat(lost, ROOT_KEY, revoked.text("id"), 0);
        synchronized (ledger) {
            stores.getLast().delete(Table.REGISTERS, RowKeys.register("revoked_api_keys"));
        }
        assertThat(statusesOnTheSurvivor(revoked.text("secret"))).containsExactly(401);
    }

    @Test
    void aNodeThatIsPausedInItsReviewDoesNotTurnOffAKeyThatHasBeenTurnedOnSince() {
        Answer key = twoKeysThatTheSurvivorKnows().getFirst();
        ledger.force(0);
        ledger.force(1);
        String rescue = rescue();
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
                turnOn(node, key.text("id"), rescue);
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
    void rootIsOffThoughTheSurvivorHeardOfNeitherItsReplacementNorItsRevocation() {
        String admin = replaceRootAndLoseBothSteps();
        String rescue = rescue();
        assertThat(statusesOnTheSurvivor(ROOT_KEY, admin, rescue)).containsExactly(401, 401, 200);
    }

    @Test
    void theFirstForceRequestsKeyWorksIfTheForceRequestIsGivenAgainJustAfterItWasObeyed() {
        replaceRootAndLoseBothSteps();
        String obeyed = requestForce(1);
        String declined = requestForce(2);
        handOver();
        assertThat(statusesOnTheSurvivor(ROOT_KEY, obeyed, declined)).containsExactly(401, 200, 401);
    }

    @Test
    void theRescueKeyWorksIfTwoForceRequestsThatExpectedOneCountAreBothObeyed() {
        replaceRootAndLoseBothSteps();
        String rescue = requestForce(1);
        ledger.force(0);
        handOver();
        assertThat(statusesOnTheSurvivor(ROOT_KEY, rescue)).containsExactly(401, 200);
    }

    @Test
    void theOtherKeysGoOnIfEnoughShardsHaveLostNothing() throws InterruptedException {
        List<Answer> keys = twoKeysThatTheSurvivorKnows();
        revokeAndLoseThat(lost, ROOT_KEY, keys.getFirst().text("id"), 0);
        String rescue = rescue();
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(keys).map(key -> status(node, key.text("secret"))).containsExactly(401, 200);
            assertThat(List.of(status(node, ROOT_KEY), status(node, rescue))).containsExactly(200, 401);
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
        try (TestNode node = new TestNode(ledger, Files.createDirectory(lost.resolve("rival")))) {
            assertThat(status(node, key.text("secret"))).isEqualTo(401);
        }
    }
}
