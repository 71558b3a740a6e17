package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.shard.moves.MilestoneBook;
import org.payledger.ledger.shard.state.RuleVersion;

/** Nothing waits for what a forced quorum or a restore has taken away. */
final class AfterALossTest extends ForcedLedger {
    @Test
    void aLostRequestIsPaidThoughARestoreHasLeftAForcedShardOut() {
        World growing = new World(1, world.rules, 3, 1);
        Gateway old = growing.newGateway();
        String farKey = "{" + ann + "}order";
        Operation payout = new Operation.Transfer(bob.id(), "funding:USD", 5, USD, Metadata.NONE);
        growing.await(old.createAccount(bob));
        growing.send(3, new Command.Tick());
        int committed = growing.shards.getFirst().entries();
        growing.await(old.submit(farKey, payout));
        growing.shards.getFirst().goBackTo(committed);
        assertThat(growing.requestForce(Map.of(0, committed, 3, 1))).isEmpty();
        List<Janitor> janitors = IntStream.range(0, 4).mapToObj(shard -> new Janitor(old, shard)).toList();
        for (int round = 0; round < 8; round++) {
            IntStream.range(0, 4).forEach(shard -> growing.shards.get(shard).inform(janitors.get(shard)));
            janitors.forEach(Janitor::run);
            growing.pass(SECOND);
        }

        growing.shards.getLast().reachable = false;
        for (SimulatedShard shard : growing.shards.subList(0, 3)) {
            shard.restore();
            MilestoneBook.forgetForcingsFrom(3, shard.store);
        }

        assertThat(growing.await(growing.newGateway().submit(farKey, payout))).isInstanceOf(Outcome.Applied.class);
    }

    @Test
    void oldChargesAreIndexedAgainIfAForcedQuorumLosesThatWork() {
        open(RuleVersion.V0_5);
        world.await(gateway.createAccount(bob));
        upgrade();
        surviving = loser.entries();
        List<Janitor> janitors = janitors();
        tend(janitors);

        loser.loseAllBut(surviving);
        assertUnavailable(gateway.searches().payments(SearchBy.CHARGE, "ch_1", null, 10));
        loser.inform(janitors.get(LOSER));
        tend(janitors);

        assertThat(world.await(gateway.searches().payments(SearchBy.CHARGE, "ch_1", null, 10)).page().data()).isEmpty();
    }
}
