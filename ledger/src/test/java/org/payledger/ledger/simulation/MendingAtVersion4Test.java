package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.shard.state.RuleVersion;

/** Release 0.4.0 obeyed the force request, and this one mends the shard. */
final class MendingAtVersion4Test extends ForcedLedger {
    @Test
    void aDeposedLeadersLaterReservationGivesWayToTheOneThatPaid() {
        open(RuleVersion.V0_4);
        TransactionId paid = applied(key, payment);
        loser.deposeAfter(surviving, SECOND, _ -> true);
        mend();
        assertThat(applied(key, payment)).isEqualTo(paid);
    }

    @Test
    void aHeldBackStepPaysNothingThoughTheLostClocksWereAhead() {
        holdBackAStepOfLaterClocks(RuleVersion.V0_4);
    }

    @Test
    void aHeldBackPageOfALostMoveReplacesNoHome() {
        holdBackAPageOfAMove(RuleVersion.V0_4);
    }

    @Test
    void anAccountThatMovedBeforeItsOpeningWasLostCanBeOpenedAgain() {
        open(RuleVersion.V0_4);
        world.await(gateway.createAccount(bob));
        move(SlotMap.slotOf(bob.id()), THIRD);
        loser.loseAllBut(surviving);
        mend();
        world.await(gateway.createAccount(bob));
        assertThat(balance(bob.id())).isEqualTo(50);
    }

    /** Only a search with a password takes the reservations of results that do not tell their tags. */
    @Test
    void aSearchThatBeganWithNoPasswordStartsAgain() {
        String tagged = "{" + account("basket", LOSER) + "}order";
        open(RuleVersion.V0_2);
        TransactionId paid = applied(tagged, payment);
        world.follow(RuleVersion.V0_4);
        loser.loseAllBut(surviving);
        mend();
        assertThat(applied(tagged, payment).position()).isEqualTo(paid.position());
    }

    @Test
    void theSearchWaitsForEveryShardToLeaveVersion4() {
        open(RuleVersion.V0_4);
        TransactionId paid = applied(key, payment);
        loser.loseAllBut(surviving);
        loser.version = RuleVersion.LATEST;
        Janitor janitor = new Janitor(gateway, LOSER);
        loser.inform(janitor);
        tend(List.of(janitor));
        assertUnavailable(gateway.findByKey(key));
        mend();
        assertThat(applied(key, payment)).isEqualTo(paid);
    }
}
