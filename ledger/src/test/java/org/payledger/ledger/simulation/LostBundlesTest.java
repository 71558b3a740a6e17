package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Consignment;
import org.payledger.ledger.protocol.LateReservations;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RuleVersion;

/** A source is forced after its target has taken a copy of a waiting notice. */
final class LostBundlesTest extends ForcedLedger {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theTargetEndsWithWhatTheSurvivorHad(boolean survives) {
        open(RuleVersion.LATEST);
        String tagged = "{" + shop + "}order";
        int slot = SlotMap.slotOf(shop);
        world.await(gateway.notifyByKey(tagged, new Fact(Fact.Type.REFUND_SUCCEEDED, "r", 40)));
        if (survives) surviving = loser.entries();
        Move move = ((Reply.Moving) world.send(LOSER, new Command.BeginMove(slot, slot + 1, THIRD))).move();
        world.send(LOSER, new Command.Bundle(move, new byte[0]));
        var page = (Reply.Parcels) world.ask(LOSER, new Query.Reservations(move, LateReservations.firstCursor()));
        byte[] all = ((Reply.More) world.ask(THIRD, new Query.NextToDiscard(move))).cursor();
        long attempt = ((Reply.Expected) world.send(THIRD, new Command.Expect(move, all))).attempt();
        world.send(THIRD, new Command.Unpack(move, page.parcels(), new Consignment(attempt, 0, null)));
        assertThat(world.shard(THIRD).status().parkedKeys()).isOne();

        loser.loseAllBut(surviving);
        mend();
        move(slot, THIRD);
        applied(tagged, payment);
        assertThat(balance(shop)).isEqualTo(survives ? 60 : 100);
    }
}
