package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Consignment;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Table;

/** The packing of keys' uses, across upgrades, moves and forced quorums. */
final class LostPackingTest extends ForcedLedger {
    private static final long KEYS_LIFE = 34 * 86_400 * SECOND;

    @Test
    void aUseIsFoundBesideAFilterWhoseListWasLostWithItsMove() {
        payAndMakeDue(RuleVersion.LATEST);
        surviving = loser.entries();
        world.send(LOSER, new Command.PackUses());
        copyReservations(beginMove());
        assertThat(hasRows(THIRD, Table.USE_FILTERS)).isTrue();

        loser.loseAllBut(surviving);
        mend();
        move(slot(), THIRD);
        assertThat(hasRows(LOSER, Table.USE_LISTS)).isFalse();
        assertThat(world.await(gateway.hasEndedUse(key))).isTrue();
    }

    @Test
    void nothingIsPackedWhileSlotsAreLeaving() {
        payAndMakeDue(RuleVersion.LATEST);
        beginMove();
        world.send(LOSER, new Command.PackUses());
        assertThat(hasRows(LOSER, Table.USE_FILTERS)).isFalse();
    }

    @Test
    void aUseThatABackfillKnewOnlyByItsPrefixIsFoundOnceItIsPacked() {
        payAndMakeDue(RuleVersion.V0_4);
        while (world.send(LOSER, new Command.PackUses()) instanceof Reply.More)
            world.pass(1);

        assertThat(hasRows(LOSER, Table.USE_FILTERS)).isTrue();
        applied(key, payment);
        assertThat(world.await(gateway.hasEndedUse(key))).isTrue();
    }

    private void payAndMakeDue(RuleVersion version) {
        open(version);
        applied(key, payment);
        applied(key("deposit"), deposit);
        upgrade();
        mend();
        world.age(KEYS_LIFE);
        world.send(LOSER, new Command.PackUses());
        world.age(KEYS_LIFE);
    }

    private Move beginMove() {
        return ((Reply.Moving) world.send(LOSER, new Command.BeginMove(slot(), slot() + 1, THIRD))).move();
    }

    private void copyReservations(Move move) {
        byte[] all = ((Reply.More) world.ask(THIRD, new Query.NextToDiscard(move))).cursor();
        long attempt = ((Reply.Expected) world.send(THIRD, new Command.Expect(move, all))).attempt();
        byte[] cursor = {};
        do {
            var page = (Reply.Parcels) world.ask(LOSER, new Query.Reservations(move, cursor));
            world.send(THIRD, new Command.Unpack(move, page.parcels(), new Consignment(attempt, 0, null)));
            cursor = page.cursor();
        } while (cursor.length > 0);
    }

    private boolean hasRows(int shard, Table table) {
        boolean[] found = {false};
        world.store(shard).scan(table, new byte[0], (_, _) -> found[0] = true);
        return found[0];
    }
}
