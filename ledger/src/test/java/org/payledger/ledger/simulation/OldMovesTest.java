package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RuleVersion;

/** Moves from before cluster version 6 have no names, and of those of 0.3.0 only the time of each arrival is kept. */
final class OldMovesTest extends ForcedLedger {
    private final SimulatedShard survivor = world.shards.get(SURVIVOR);

    @Test
    void copiesThatBothLackTheMovesThroughAThirdShardAreDeclined() {
        open(RuleVersion.V0_3);
        int unmoved = survivor.entries();
        int slot = SlotMap.slotOf(shop);
        OldMover.move(world, slot, slot + 1, THIRD);
        OldMover.move(world, slot, slot + 1, SURVIVOR);
        loser.goBackTo(surviving);
        survivor.goBackTo(unmoved);
        assertThat(world.requestForce(Map.of(LOSER, surviving, SURVIVOR, unmoved)).orElseThrow())
                .contains("a later move of slots, which shard " + THIRD + " remembers");
    }

    @Test
    void aCopyThatLacksBothTheArrivalOfSlotsAndTheirHandoverIsDeclined() {
        open(RuleVersion.V0_5);
        int unmoved = survivor.entries();
        int slot = SlotMap.slotOf(shop);
        move(slot, SURVIVOR);
        Move onward = ((Reply.Moving) world.send(SURVIVOR, new Command.BeginMove(slot, slot + 1, THIRD))).move();
        var page = (Reply.Parcels) world.send(SURVIVOR, new Command.Pack(onward, new byte[0]));
        world.send(THIRD, new Command.Unpack(onward, page.parcels(), null));
        loser.goBackTo(surviving);
        survivor.goBackTo(unmoved);
        assertThat(world.requestForce(Map.of(LOSER, surviving, SURVIVOR, unmoved)).orElseThrow())
                .contains("lacks the handover", "which shard " + THIRD + " remembers");
    }

    @Test
    void aCopyThatIsLaterThanEveryOldArrivalIsObeyed() {
        open(RuleVersion.V0_3);
        int slot = SlotMap.slotOf(shop);
        OldMover.move(world, slot, slot + 1, THIRD);
        world.send(SURVIVOR, new Command.Tick());
        upgrade();
        assertThat(world.requestForce(Map.of(SURVIVOR, survivor.entries() - 1))).isEmpty();
        mend();
        applied(key, payment);
        assertThat(balance(shop)).isEqualTo(100);
    }
}
