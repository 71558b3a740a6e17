package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.shard.RuleVersion;

/** The quorum is forced before an upgrade from 0.4.0 has been finalized. */
final class MendingAtVersion4Test extends ForcedLedger {
    @Test
    void atVersion4SuchAClaimIsNamedAndWaitsForTheUpgrade() {
        open(RuleVersion.V0_4);
        TransactionId paid = applied(key, payment);
        loser.deposeAfter(surviving, SECOND, _ -> true);
        mend();
        assertUnavailable(gateway.submit(key, payment));
        assertThat(world.await(gateway.anomalies(true, null, 10)).toString()).contains("cluster finalize");
        world.follow(RuleVersion.V0_5);
        mend();
        assertThat(applied(key, payment)).isEqualTo(paid);
    }

    @Test
    void aHeldBackStepPaysNothingThoughTheLostClocksWereAheadAtVersion4() {
        holdBackAStepOfLaterClocks(RuleVersion.V0_4);
    }

    @Test
    void aHeldBackPageOfALostMoveReplacesNoHomeAtVersion4() {
        holdBackAPageOfAMove(RuleVersion.V0_4);
    }

    /** The order finalizes, as {@code ForcedAtVersion4Test.butOneWhoseSurvivorMissedAMoveDoes} shows. This is the mending that follows. */
    @Test
    void anAccountThatMovedBeforeItsOpeningWasLostCanBeOpenedAgain() {
        openAMovedAccountAgain();
    }

    @Test
    @ExpectedToFail(value = "version 4 fences by time alone", withExceptions = AssertionError.class)
    void nothingPaysTwiceIfTheReleaseBeforeObeyedTheOrder() {
        ordersFinalize = false;
        holdBackAStepOfLaterClocks(RuleVersion.V0_4);
    }

    @Test
    @ExpectedToFail(value = "version 4 does not fence a move's pages", withExceptions = AssertionError.class)
    void norIsAHomeReplaced() {
        ordersFinalize = false;
        holdBackAPageOfAMove(RuleVersion.V0_4);
    }

    @Test
    @ExpectedToFail(value = "version 4 has no command that opens an account again", withExceptions = AssertionError.class)
    void norAnOpeningBalanceLost() {
        ordersFinalize = false;
        openAMovedAccountAgain();
    }

    private void openAMovedAccountAgain() {
        open(RuleVersion.V0_4);
        world.await(gateway.createAccount(bob));
        move(SlotMap.slotOf(bob.id()), THIRD);
        loser.loseAllBut(surviving);
        mendAndFinalize();
        world.await(gateway.createAccount(bob));
        assertThat(balance(bob.id())).isEqualTo(50);
    }
}
