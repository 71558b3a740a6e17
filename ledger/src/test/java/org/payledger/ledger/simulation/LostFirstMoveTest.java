package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.ledger.model.SlotMap;

/** Both sides have lost a new shard's first move. One gateway's map has that move, and another's is from before it. */
final class LostFirstMoveTest {
    private final World world = new World(1, LedgerRules.defaults(1), 1, 1);
    private final Gateway behind = world.newGateway();
    private final Gateway ahead = new Gateway(world.newPort(), world.rules, world::map);

    @BeforeEach
    void loseTheMove() {
        world.await(behind.createAccount(new AccountDefinition("shop", AccountKind.MERCHANT, "USD", 0, 0)));
        int surviving = world.shards.getFirst().entries();
        world.await(ahead.moveSlots(0, SlotMap.SLOTS, 1));
        world.adoptMove(0, SlotMap.SLOTS, 1);
        world.shards.getFirst().copy(surviving).takeOver();
        world.shards.getLast().copy(0).takeOver();
        assertThat(world.requestForce(new TreeMap<>(Map.of(0, surviving, 1, 0)))).isEmpty();
        List<Janitor> janitors = List.of(new Janitor(ahead, 0), new Janitor(ahead, 1));
        for (int shard = 0; shard < janitors.size(); shard++)
            world.shards.get(shard).inform(janitors.get(shard));
        for (int round = 0; round < 8; round++) {
            janitors.forEach(Janitor::noteUnsound);
            janitors.forEach(Janitor::run);
            world.pass(ForcedLedger.SECOND);
        }
        assertThat(world.shards).extracting(each -> each.shard().slots().shards()).containsExactly(1, 1);
    }

    @Test
    void theEndOfTheResendingReachesTheNewShard() {
        assertThat(world.await(ahead.statuses())).extracting(ShardStatus::awaitsResending).containsOnly(true);
        assertThat(world.await(behind.endResending())).isTrue();
        assertThat(world.await(ahead.statuses())).extracting(ShardStatus::awaitsResending).containsOnlyNulls();
    }

    @Test
    void aTrialBalanceHasWhatTheNewShardRecorded() {
        Operation deposit = new Operation.Transfer("funding:USD", "shop", 5, "USD", Metadata.NONE);
        assertThat(world.await(ahead.submit("deposit", deposit))).isInstanceOf(Outcome.Applied.class);
        var whole = world.await(ahead.trialBalance(null, null)).rows();
        assertThat(world.await(behind.trialBalance(null, null)).rows()).as("the trial balance by the old map")
                .isEqualTo(whole);
    }
}
