package org.payledger.server.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.server.api.TestNode.ROOT_KEY;
import static org.payledger.server.api.TestNode.bearer;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.MemoryStore;
import org.payledger.ledger.store.Table;
import org.payledger.server.auth.ApiKey;
import org.payledger.server.auth.KeyReview;
import org.payledger.server.auth.KeyTable;
import org.payledger.server.auth.Secrets;
import org.payledger.server.http.Routes;
import org.payledger.server.http.Wire.Answer;

/** After a forced quorum the operator has an admin key that works, and it is none that may have been revoked. */
@Timeout(30)
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class AdminKeyAfterLossTest extends KeyLossRig {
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
    void aNodeLeavesAKeyIfTheSurvivorRanTheReleaseBefore() throws InterruptedException {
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

    @Test
    void anAdminKeyWorksIfOnlyAnotherShardKnewThatRootIsRevoked() throws InterruptedException {
        String admin = anAdminKeyMadeOn(lost);
        revokeAndLoseThat(lost, admin, ROOT_ID, 0);
        loseRegister(KeyTable.REGISTER);
        ledger.force(0);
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

    /** The survivor's table has no admin key but root, and only shard 1 knows that root is revoked. */
    private String loseRootsRevocationAndEveryTraceOfItsReplacement() {
        String admin = anAdminKeyMadeOn(lost);
        revokeAndLoseThat(lost, admin, ROOT_ID, 0);
        loseRegister(KeyTable.REGISTER);
        // No spare key is put back after a second forced quorum.
        ledger.force(0);
        return rescue();
    }

    @Test
    void theNewKeyWorksIfTheReviewFindsTheLastAdminKeyRevoked() {
        String rescue = loseRootsRevocationAndEveryTraceOfItsReplacement();
        assertThat(statusesOnTheSurvivor(rescue, ROOT_KEY)).containsExactly(200, 401);
    }

    @Test
    void theNewKeyWorksAndRootDoesNotWhileTheOnlyShardThatKnowsOfItsRevocationIsDown() {
        String rescue = loseRootsRevocationAndEveryTraceOfItsReplacement();
        ledger.down().add(1);
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(List.of(status(node, rescue), status(node, ROOT_KEY))).containsExactly(200, 401);
            ledger.down().clear();
            assertThat(List.of(status(node, rescue), status(node, ROOT_KEY))).containsExactly(200, 401);
        }
    }

    @Test
    void rootGoesOffWithTheOtherKeysThoughNoOtherAdminKeyIsKnown() {
        revokeAndLoseThat(lost, ROOT_KEY, twoKeysThatTheSurvivorKnows().getFirst().text("id"), 0, 1);
        assertThat(statusesOnTheSurvivor(ROOT_KEY, rescue())).containsExactly(401, 200);
    }

    @Test
    void theRescueKeyTurnsRootOnAgainAndIsNotTrustedAfterTheNextForcedQuorum() {
        ledger.force(0);
        ledger.force(1);
        String rescue = rescue();
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(List.of(status(node, ROOT_KEY), status(node, rescue))).containsExactly(401, 200);
            turnOn(node, ROOT_ID, rescue);
            assertThat(status(node, ROOT_KEY)).isEqualTo(200);
        }
        revokeAndLoseThat(lost, ROOT_KEY, ApiKey.idOf(Secrets.hash(rescue)), 0, 1);
        assertThat(statusesOnTheSurvivor(rescue)).containsExactly(401);
    }

    /** The command of 0.4.0 leaves the file of an earlier force request in place. */
    @Test
    void anOldRescueKeyIsNotTrustedThoughTheSurvivorFindsItsFileAgain() {
        ledger.force(0);
        ledger.force(1);
        String secret = rescue();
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
        rescue();
        assertThat(statusesOnTheSurvivor(admin, ROOT_KEY, dismissed.text("secret"))).containsExactly(200, 401, 401);
    }

    @Test
    void aShardThatIsAddedLaterGivesTheAdminKeyBack() throws InterruptedException {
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
        rescue();
        try (TestNode node = new TestNode(ledger, survivor)) {
            assertThat(status(node, admin)).isEqualTo(200);
            assertThat(node.get("/v1/api_keys").body()).contains(ApiKey.idOf(Secrets.hash(admin)));
        }
    }

    /** Release 0.7.0 named the spare keys' register by the peer secret. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSpareKeyOfTheReleaseBeforeIsPutBack(boolean rotated) throws InterruptedException {
        String admin = anAdminKeyMadeOn(lost);
        MemoryStore other = stores.getLast();
        byte[] own = RowKeys.register("admin_api_keys/" + ledger.keyCluster().id());
        synchronized (ledger) {
            String voucher = Secrets.voucher(TestNode.PEER_SECRET, "admin_api_keys");
            other.put(Table.REGISTERS, RowKeys.register("admin_api_keys/" + ApiKey.idOf(Secrets.hash(voucher))),
                    requireNonNull(other.get(Table.REGISTERS, own)));
            other.delete(Table.REGISTERS, own);
        }
        if (rotated) {
            String next = Secrets.newSecret();
            ledger.usePeerSecrets(TestNode.PEER_SECRET, next);
            try (TestNode _ = new TestNode(ledger, lost)) {
                while (!has(other, own))
                    Thread.sleep(50);
            }
            ledger.usePeerSecrets(next);
        }
        loseRegister(KeyTable.REGISTER);
        ledger.force(0);
        rescue();
        assertThat(statusesOnTheSurvivor(admin)).containsExactly(200);
    }

    private boolean has(MemoryStore store, byte[] register) {
        synchronized (ledger) {
            return store.get(Table.REGISTERS, register) != null;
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
        rescue();
        assertThat(statusesOnTheSurvivor(admin)).containsExactly(401);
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
            assertThat(List.of(status(node, ROOT_KEY), status(node, admin.text("secret")))).containsOnly(401);
        }
    }

    @Test
    void anAdminKeyWorksThoughRootIsRevokedAndEveryShardWasForced() {
        String admin = anAdminKeyMadeOn(survivor);
        revokeAndLoseThat(survivor, admin, ROOT_ID, 0, 1);
        String rescue = rescue();
        assertThat(statusesOnTheSurvivor(ROOT_KEY, admin, rescue)).containsExactly(401, 401, 200);
    }
}
