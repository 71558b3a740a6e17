package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.shard.state.RuleVersion;

/** A survivor is forced and serves. Then it is lost too, and a copy turns up that has what it lacked. */
final class RivalSurvivorTest extends ForcedLedger {
    private static final String REASON = "lacks an earlier forced quorum";

    @Test
    void whatWasMadeAgainOnAnotherShardPaysOnce() {
        open(RuleVersion.LATEST);
        applied(key, deposit);
        SimulatedShard.Copy rival = loseAndMend();
        move(SlotMap.slotOf(shop), THIRD);
        world.await(world.newGateway().submit(key, deposit));
        assertDeclined(rival, REASON);
        assertThat(balance(shop)).isEqualTo(5);
    }

    @Test
    void aRivalIsDeclinedThoughTheOtherShardsHaveLostTheFirstMending() {
        open(RuleVersion.LATEST);
        List<String> keys = IntStream.range(0, 8).mapToObj(i -> key("order" + i)).toList();
        keys.forEach(each -> applied(each, deposit));
        List<Integer> unmended = world.shards.stream().map(SimulatedShard::entries).toList();
        SimulatedShard.Copy rival = loseAndMend();
        IntStream.of(SURVIVOR, THIRD).forEach(shard -> world.shards.get(shard).loseAllBut(unmended.get(shard)));
        mend();
        keys.forEach(each -> applied(each, deposit));
        assertDeclined(rival, REASON);
        keys.forEach(each -> applied(each, deposit));
        assertThat(balance(shop)).isEqualTo(40);
        assertThat(world.await(gateway.cases(true, null, 100)).data()).isEmpty();
    }

    @Test
    void aMovedAccountWhoseOpeningComesBackIsNotPaidAgain() {
        open(RuleVersion.LATEST);
        world.await(gateway.createAccount(bob));
        move(SlotMap.slotOf(bob.id()), THIRD);
        assertDeclined(loser.copy(surviving), "lacks the handover");
        world.await(gateway.createAccount(bob));
        assertThat(balance(bob.id())).isEqualTo(bob.openingBalance());
    }

    @Test
    void aRivalIsObeyedIfTheFirstSurvivorNeverServed() {
        open(RuleVersion.LATEST);
        TransactionId paid = applied(key, deposit);
        Runnable forceTheRival = loser.keepRival();
        loser.loseAllBut(surviving);
        assertUnavailable(gateway.submit(key, deposit));
        forceTheRival.run();
        mend();
        assertThat(applied(key, deposit)).isEqualTo(paid);
        assertThat(balance(shop)).isEqualTo(5);
    }

    private SimulatedShard.Copy loseAndMend() {
        SimulatedShard.Copy rival = loser.copy(loser.entries());
        loser.loseAllBut(surviving);
        mend();
        return rival;
    }
}
