package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.payledger.testkit.KnownIssue;
import org.payledger.tools.chaos.history.Operation.Funds;
import org.payledger.tools.chaos.history.Operation.OpenAccount;
import org.payledger.tools.chaos.history.Operation.Transfer;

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
    @KnownIssue(symptom = "the balance] expected: 200L but was: 100L")
    void aForcedQuorumKeepsWhatOnlyTheLostReplicasHad() {
        script.callers.await(deposit("lost"));
        loseAndForce();
        assertThat(script.balance("shop")).as("the balance").isEqualTo(200);
    }

    @Test
    @KnownIssue(symptom = "what the payout left] expected: 0L but was: 100L")
    void anUpToPayoutThatIsSentAgainAfterALossMovesTheSameAmount() {
        var payout = new Transfer("payout", "shop", "funding:USD", 1000, "USD", Funds.UP_TO);
        script.callers.await(deposit("lost"));
        script.callers.await(payout);
        assertThat(script.balance("shop")).isZero();
        loseAndForce();
        assertThat(script.callers.await(payout).succeeded()).isTrue();
        script.callers.await(deposit("lost"));
        assertThat(script.balance("shop")).as("what the payout left").isZero();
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
