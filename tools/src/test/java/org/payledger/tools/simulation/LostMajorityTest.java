package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.tools.chaos.history.Operation.Funds;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;
import org.payledger.tools.chaos.history.Reply;

/** Node 2 is down, there is no archive, and the disks of the other two are then lost. */
final class LostMajorityTest {
    private final Script script = new Script(1);

    LostMajorityTest() {
        script.callers.await(new OpenAccount("shop", "merchant", "USD", 0, 0));
        script.callers.await(deposit("kept"));
        script.runFor(2);
        script.kill(2);
    }

    @AfterEach
    void close() {
        script.close();
    }

    @Test
    void aForcedQuorumLosesWhatOnlyTheLostReplicasHadUntilThatIsSentAgain() {
        script.callers.await(deposit("lost"));
        loseAndForce();
        assertThat(script.balance("shop")).as("the balance").isEqualTo(100);
        List.of("kept", "lost", "lost").forEach(key -> script.callers.await(deposit(key)));
        assertThat(script.balance("shop")).as("the balance after sending all again").isEqualTo(200);
    }

    @Test
    void anUpToPayoutThatIsSentAgainAfterALossMovesTheSameAmount() {
        payOut200AndLoseIt();
        script.callers.await(deposit("lost"));
        script.callers.await(deposit("later"));
        Reply resent = script.callers.await(payout(200L));
        assertThat(resent.succeeded()).isTrue();
        assertThat(script.callers.await(payout(200L)).body()).isEqualTo(resent.body());
        assertThat(script.callers.await(payout(null)).body()).isEqualTo(resent.body());
        assertThat(script.balance("shop")).as("what the payout left").isEqualTo(100);
    }

    @Test
    void anUpToPayoutThatIsSentAgainBeforeItsFundsIsRefusedAndNeverMovesLess() {
        payOut200AndLoseIt();
        assertThat(script.callers.await(payout(200L)).status()).isEqualTo(402);
        script.callers.await(deposit("lost"));
        assertThat(script.callers.await(payout(null)).status()).isEqualTo(402);
        assertThat(script.balance("shop")).isEqualTo(200);
        script.callers.await(new Transfer("new key", "shop", "funding:USD", 200, "USD"));
        assertThat(script.balance("shop")).as("what the payout left").isZero();
    }

    @Test
    void aLookUpShowsThatAKeyHasPaidThoughALostSurvivorRefusedIt() {
        var payout = new Transfer("payout", "shop", "funding:USD", 200, "USD");
        script.callers.await(deposit("lost"));
        script.callers.await(payout);
        loseAndForce();
        assertThat(script.callers.await(payout).status()).isEqualTo(402);
        script.kill(2);
        script.cluster.invariants.forgetStates(0, 1);
        script.start(0);
        script.forceWithMap(0, 0);
        assertThat(script.balance("shop")).isZero();
        var found = new CompletableFuture<Optional<Outcome<Tracked>>>();
        script.node(0).enter(script.cluster.scheduler.random(),
                gateway -> gateway.findByKey(payout.key()).thenAccept(found::complete));
        script.cluster.demand("the look-up", found::isDone);
        assertThat(found.join()).containsInstanceOf(Outcome.Applied.class);
    }

    @Test
    void anUpToPayoutThatIsSentAgainUnchangedMovesNoOtherAmount() {
        payOut200AndLoseIt();
        script.callers.await(deposit("lost"));
        script.callers.await(deposit("later"));
        assertThat(once(payout(null)).code()).contains("add `exactly`");
        assertThat(script.balance("shop")).isEqualTo(300);
        assertThat(once(payout(200L)).succeeded()).isTrue();
        assertThat(script.balance("shop")).as("what the payout left").isEqualTo(100);
    }

    @Test
    void aPayoutThatHadSucceededIsNotRefusedForGoodIfItIsSentAgainBeforeItsFunds() {
        payOut200AndLoseIt();
        assertThat(script.balance("shop")).isEqualTo(100);
        Reply early = once(payout(200L));
        assertThat(early.status()).isEqualTo(503);
        assertThat(early.code()).contains("insufficient_funds for shop");
        script.callers.await(deposit("lost"));
        assertThat(once(payout(200L)).succeeded()).isTrue();
        assertThat(script.balance("shop")).isZero();
    }

    @Test
    void aKeyWhoseRefusalWasLostPaysOnceIfItIsSentAgain() {
        var payout = new Transfer("payout", "shop", "funding:USD", 200, "USD");
        assertThat(script.callers.await(payout).status()).isEqualTo(402);
        loseAndForce();
        script.callers.await(deposit("later"));
        assertThat(script.callers.await(payout).succeeded()).isTrue();
        assertThat(script.callers.await(payout).replayed()).isTrue();
        assertThat(script.balance("shop")).isZero();
    }

    /** Unlike a caller that waits, this never has the operator end the resending. */
    private Reply once(Transfer request) {
        var reply = script.callers.once(2, request);
        script.callers.awaitAnswers();
        return reply.join().status() == 0 ? once(request) : reply.join();
    }

    private void payOut200AndLoseIt() {
        script.callers.await(deposit("lost"));
        script.callers.await(payout(null));
        assertThat(script.balance("shop")).isZero();
        loseAndForce();
    }

    private static Transfer payout(@Nullable Long exactly) {
        return new Transfer("payout", "shop", "funding:USD", 1000, "USD", Funds.UP_TO, exactly);
    }

    private void loseAndForce() {
        script.kill(0, 1);
        script.start(2);
        script.forceWithMap(2, 0);
    }

    private static Transfer deposit(String key) {
        return new Transfer(key, "funding:USD", "shop", 100, "USD");
    }
}
