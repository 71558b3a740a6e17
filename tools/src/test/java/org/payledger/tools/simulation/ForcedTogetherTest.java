package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.consensus.ForceRequest;
import org.payledger.ledger.model.SlotMap;
import org.payledger.storage.files.Disk;
import org.payledger.testkit.KnownIssue;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Pay;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Reply;

/** Shard 0 on the nodes 0, 1 and 2, and shard 1 on the nodes 3, 4 and 5, lose their quorums together. */
final class ForcedTogetherTest {
    private final Script script = new Script(1);
    private final Cluster cluster = script.cluster;
    private final String ann;
    private final String shop;
    private final Pay payment;
    private final Reply paid;

    ForcedTogetherTest() {
        script.growToTwoCells();
        SlotMap slots = cluster.map().slots();
        ann = Script.accountIn("ann", slot -> slots.shardOf(slot) == 0);
        shop = Script.accountIn("shop", slot -> slots.shardOf(slot) == 1);
        script.callers.await(new OpenAccount(ann, "customer", "USD", 1000, 0));
        script.callers.await(new OpenAccount(shop, "merchant", "USD", 0, 0));
        payment = new Pay("{" + shop + "}order", ann, shop, 100, 0, "USD", null);
        paid = script.callers.await(payment);
        script.runFor(2);
    }

    @AfterEach
    void close() {
        script.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theFirstForceRequestWaitsForTheSecondAndBothAreObeyed(int first) {
        int second = 1 - first;
        script.kill(1, 2, 4, 5);
        script.requestForceWithMap(3 * first, first);
        script.runFor(30);
        assertThat(cluster.leadersOf(first)).isEmpty();
        assertThat(script.problem(3 * first, first)).contains(ForceRequest.WAITS,
                "the shards [" + second + "] have no leader");

        script.forceWithMap(3 * second, second);
        script.assertObeyed(3 * first, first);
        assertKept();
    }

    @Test
    void aForceRequestIsDeclinedAtOnceWhileNoReplicaOfAnotherShardAnswers() {
        script.kill(0, 1, 2, 4, 5);
        script.requestForceWithMap(3, 1);
        script.assertDeclined(3, 1, "no replica of shard 0");

        script.start(0, 1, 2);
        script.forceWithMap(3, 1);
        assertKept();
    }

    @Test
    void aCopyThatMissedAForcedQuorumIsDeclined() {
        script.kill(1, 2, 4, 5);
        script.requestForceWithMap(0, 0);
        script.forceWithMap(3, 1);
        script.assertObeyed(0, 0);
        script.kill(3);
        script.start(4);
        script.requestForceWithMap(4, 1);
        script.assertDeclined(4, 1, "lacks an earlier forced quorum");

        script.kill(4);
        script.start(3);
        script.forceWithMap(3, 1);
        assertKept();
    }

    /** What follows when one copy has recorded the other's forcing, and the other's node dies before it obeys. */
    enum Sequel {
        THAT_COPY_IS_ASKED_TO_FORCE_AGAIN, ITS_QUORUM_RETURNS
    }

    @ParameterizedTest
    @EnumSource
    void aForcingThatWasRecordedButNotMadeHoldsUpNoLaterForceRequest(Sequel sequel) {
        script.kill(1, 2, 4, 5);
        script.requestForceWithMap(0, 0);
        script.requestForceWithMap(3, 1);
        cluster.demand("one forced quorum", () -> wasForced(0) || wasForced(1));
        int late = wasForced(0) ? 1 : 0;
        script.kill(3 * late);
        script.start(3 * late);
        script.runFor(8);
        assertThat(wasForced(late)).isFalse();
        if (sequel == Sequel.THAT_COPY_IS_ASKED_TO_FORCE_AGAIN) script.forceWithMap(3 * late, late);
        script.start(1, 2, 4, 5);
        script.awaitWell();
        assertKept();

        script.kill(0, 1, 3, 4);
        script.requestForceWithMap(2, 0);
        script.forceWithMap(5, 1);
        script.assertObeyed(2, 0);
        assertKept();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatADeposedLeaderLoggedIsSetAsideIfItsKeyPaidAnotherBody(boolean bothAreForced) throws IOException {
        script.callers.await(new Transfer("{" + shop + "}first", "funding:USD", shop, 5, "USD"));
        var deposit = new Transfer("{" + shop + "}second", "funding:USD", shop, 5, "USD");
        var otherBody = new Pay(deposit.key(), ann, shop, 100, 0, "USD", null);
        int survivor = cluster.leadersOf(1).getFirst();
        script.logAlone(survivor, deposit);
        Reply acknowledged = script.callers.await(otherBody);
        script.runFor(1);

        IntStream.of(3, 4, 5).filter(id -> id != survivor).forEach(script::kill);
        script.start(survivor);
        if (bothAreForced) {
            script.kill(1, 2);
            script.requestForceWithMap(0, 0);
        }
        script.forceWithMap(survivor, 1);
        assertThat(script.balance(shop)).isEqualTo(100 + 5 + 100);
        assertThat(script.callers.await(otherBody).body()).isEqualTo(acknowledged.body());
        assertThat(script.callers.await(deposit).status()).isEqualTo(422);
        assertThat(Disk.list(consensusOf(survivor).resolve("set-aside")))
                .anyMatch(file -> file.toString().contains("group-1-entry-"));
    }

    @Test
    @KnownIssue(symptom = "the force request is obeyed.*lacks an earlier forced quorum")
    void theLastCopyCanBeForcedThoughItMissedAForcedQuorum() {
        script.kill(4, 5);
        script.forceWithMap(3, 1);
        assertKept();
        script.kill(3);
        script.start(4);
        script.forceWithMap(4, 1);
    }

    private boolean wasForced(int shard) {
        return Files.exists(consensusOf(3 * shard).resolve("group-" + shard + "/lineage"));
    }

    private Path consensusOf(int node) {
        return NodeProcess.directoryOn(cluster.machine(node).disk()).consensus();
    }

    private void assertKept() {
        assertThat(script.callers.await(payment).body()).isEqualTo(paid.body());
        assertThat(script.balance(shop)).isEqualTo(100);
    }
}
