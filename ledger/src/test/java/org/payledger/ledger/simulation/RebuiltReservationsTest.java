package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.shard.state.RuleVersion;

/** The first releases' results do not tell their keys' tags, so each search rebuilds reservations of unknown slots. */
final class RebuiltReservationsTest extends ForcedLedger {
    private final SimulatedShard survivor = world.shards.get(SURVIVOR);

    @Test
    void aRebuiltReservationWhoseResultWasLostDoesNotHideItsRenewal() {
        open(RuleVersion.V0_2);
        String tag = "{" + account("basket", LOSER) + "}";
        applied(tag + "kept", payment);
        int unpaid = survivor.entries();
        applied(tag + "lost", payment);
        world.follow(RuleVersion.LATEST);
        loser.loseAllBut(surviving);
        mend();
        survivor.loseAllBut(unpaid);
        mend();
        TransactionId paid = applied(tag + "lost", payment);
        assertThat(world.requestForce(Map.of(LOSER, 0))).isEmpty();
        mend();
        assertThat(applied(tag + "lost", payment)).isEqualTo(paid);
    }

    @Test
    void aRebuiltReservationThatAMoveBringsDoesNotHideARenewalOnItsTarget() {
        open(RuleVersion.V0_2);
        String tag = "{" + account("basket", LOSER) + "}";
        applied(tag + "kept", payment);
        int unpaid = survivor.entries();
        applied(tag + "lost", payment);
        world.follow(RuleVersion.LATEST);
        assertThat(world.requestForce(Map.of(THIRD, 0))).isEmpty();
        mend();
        survivor.loseAllBut(unpaid);
        mend();
        TransactionId paid = applied(tag + "lost", payment);
        assertThat(world.requestForce(Map.of(THIRD, 0))).isEmpty();
        mend();
        move(SlotMap.slotOf(account("kiosk", THIRD)), LOSER);
        assertThat(applied(tag + "lost", payment)).isEqualTo(paid);
    }
}
