package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.shard.RuleVersion;

/** A survivor that lacks a deposit is forced, and the deposit is sent again. Then that one is lost too, and one that has it is forced. */
final class RivalSurvivorTest extends ForcedLedger {
    private final String foreignKey = name("order",
            text -> world.genesis.shardOf(KeyHash.of(Hashes.sha256(), text).slot()) == SURVIVOR);

    @Test
    void aKeyThatWasRenewedLeadsToItsFirstResultAgain() {
        TransactionId paid = loseTwice(RuleVersion.LATEST);
        mend();
        assertPaidOnce(paid);
    }

    @Test
    void alsoIfAFurtherLossTakesThatMending() {
        TransactionId paid = loseTwice(RuleVersion.LATEST);
        int unmended = loser.entries();
        world.send(LOSER, new Command.Tick());
        mend();
        loser.loseAllBut(unmended + 1);
        mend();
        assertPaidOnce(paid);
    }

    @Test
    void atVersion4ItIsNamedAndWaitsForTheUpgrade() {
        TransactionId paid = loseTwice(RuleVersion.V0_4);
        mend();
        assertUnavailable(gateway.submit(foreignKey, deposit));
        assertThat(world.await(gateway.anomalies(true, null, 10)).toString()).contains("cluster finalize");
        world.follow(RuleVersion.LATEST);
        mend();
        assertPaidOnce(paid);
    }

    @Test
    @ExpectedToFail(value = "both were acknowledged, and both survive", withExceptions = AssertionError.class)
    void whatWasMadeAgainOnAnotherShardPaysOnce() {
        open(RuleVersion.LATEST);
        applied(key, deposit);
        Runnable forceTheRival = loser.keepRival();
        loser.loseAllBut(surviving);
        mend();
        move(SlotMap.slotOf(shop), THIRD);
        world.await(world.newGateway().submit(key, deposit));
        forceTheRival.run();
        mend();
        assertThat(balance(shop)).isEqualTo(5);
    }

    private TransactionId loseTwice(RuleVersion version) {
        open(version);
        TransactionId paid = applied(foreignKey, deposit);
        Runnable forceTheRival = loser.keepRival();
        loser.loseAllBut(surviving);
        mend();
        assertThat(applied(foreignKey, deposit)).isNotEqualTo(paid);
        forceTheRival.run();
        return paid;
    }

    private void assertPaidOnce(TransactionId paid) {
        assertThat(applied(foreignKey, deposit)).isEqualTo(paid);
        assertThat(balance(shop)).isEqualTo(5);
    }
}
