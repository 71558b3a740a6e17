package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.state.RuleVersion;

/** An account leaves its first shard and returns to it, all in the time that a forced quorum loses. */
final class ReturningHomeTest extends ForcedLedger {
    @Test
    void anAccountWhoseHomeReturnedCanBeOpenedAgainThoughItsOnlyOtherSubAccountIsLost() {
        open(RuleVersion.V0_5);
        var bob = new AccountDefinition(account("bob", LOSER), AccountKind.CUSTOMER, USD, 50, 0);
        world.await(gateway.createAccount(bob));
        SimulatedShard third = world.shards.get(THIRD);
        world.pass(SECOND);
        world.await(gateway.tick(THIRD));
        int beforeTheMoves = third.entries();
        move(SlotMap.slotOf(bob.id()), THIRD);
        move(SlotMap.slotOf(bob.id()), LOSER);
        loser.loseAllBut(surviving);
        endDoubtOnly();
        third.loseAllBut(beforeTheMoves);
        mend();
        assertThat(world.await(gateway.createAccount(bob))).isEqualTo(new Outcome.Applied<>(bob, false));
        assertThat(balance(bob.id())).isEqualTo(50);
    }
}
