package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.shard.state.RuleVersion;

/**
 * An older release forces a survivor that lacks a deposit, and the deposit is sent again. Then that one is lost too, and it forces
 * one that has the deposit.
 */
final class OldRivalSurvivorTest extends ForcedLedger {
    private final String foreignKey = name("order",
            text -> world.genesis.shardOf(KeyHash.of(Hashes.sha256(), text).slot()) == SURVIVOR);

    @Test
    void aKeyThatWasRenewedLeadsToItsFirstResultAgain() {
        TransactionId paid = loseTwice(RuleVersion.V0_5);
        upgrade();
        mend();
        assertPaidOnce(paid);
    }

    @Test
    void aRenewedKeyLeadsToItsFirstResultThoughAFurtherLossTakesItsMending() {
        TransactionId paid = loseTwice(RuleVersion.V0_5);
        int unmended = loser.entries();
        world.send(LOSER, new Command.Tick());
        mend();
        loser.loseAllBut(unmended + 1);
        mend();
        assertPaidOnce(paid);
    }

    @Test
    void aRefundWithNoIdStillReplaysIfItsKeysShardThenLosesThatReservation() {
        open(RuleVersion.V0_5);
        world.await(gateway.createAccount(bob));
        TransactionId paid = applied(key, new Operation.Payment(bob.id(), shop, 50, 0, USD, Metadata.NONE));
        surviving = loser.entries();
        Operation refund = new Operation.Refund(paid, "", 20, Metadata.NONE);
        TransactionId refunded = applied(foreignKey, refund);
        Runnable forceTheRival = loseAndMend();
        applied(foreignKey, refund);
        int unmended = world.shards.get(SURVIVOR).entries();
        forceTheRival.run();
        mend();
        world.shards.get(SURVIVOR).loseAllBut(unmended);
        mend();
        assertThat(applied(foreignKey, refund)).isEqualTo(refunded);
        assertThat(balance(shop)).isEqualTo(30);
    }

    @Test
    void aKeyOfVersion4ThatWasRenewedLeadsToItsFirstResultAgain() {
        TransactionId paid = loseTwice(RuleVersion.V0_4);
        upgrade();
        mend();
        assertPaidOnce(paid);
    }

    /** The key's shard loses the rival's fence, and takes the renewed reservation back from the rival's result. */
    @Test
    void aRenewedKeyLeadsToItsFirstResultThoughItsShardHasBeenForcedSince() {
        open(RuleVersion.V0_5);
        TransactionId paid = applied(foreignKey, deposit);
        List<Integer> unfenced = world.shards.stream().map(SimulatedShard::entries).toList();
        Runnable forceTheRival = loseAndMend();
        applied(foreignKey, deposit);
        IntStream.of(SURVIVOR, THIRD).forEach(shard -> world.shards.get(shard).loseAllBut(unfenced.get(shard)));
        mend();
        forceTheRival.run();
        upgrade();
        mend();
        assertPaidOnce(paid);
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void aKeyLeadsToItsFirstResultThoughItsReservationWasLostWithTheFirstSurvivor(RuleVersion version) {
        open(version);
        int unreserved = world.shards.get(SURVIVOR).entries();
        TransactionId paid = applied(foreignKey, deposit);
        world.shards.get(SURVIVOR).loseAllBut(unreserved);
        loseAndMend().run();
        mend();
        assertPaidOnce(paid);
    }

    /** The new shard has never seen a fence. A key that takes two steps keeps its tag only in its reservation. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyLeadsToItsFirstResultThoughTheLedgerHasGrownSince(boolean takesTwoSteps) {
        World grown = new World(1, world.rules, 1, 1);
        grown.follow(RuleVersion.V0_5);
        World.Node first = grown.new Node();
        first.takesTwoSteps = takesTwoSteps;
        String tagged = "{basket}order";
        int slot = KeyHash.of(Hashes.sha256(), tagged).slot();
        SimulatedShard only = grown.shards.getFirst();
        grown.await(first.gateway.createAccount(new AccountDefinition(shop, AccountKind.MERCHANT, USD, 0, 0)));
        int unpaid = only.entries();
        grown.await(first.gateway.submit(tagged, deposit));
        grown.send(0, new Command.Tick());
        Runnable forceTheRival = only.keepRival();
        only.loseAllBut(unpaid);
        mend(grown);
        grown.await(grown.newGateway().moveSlots(slot, slot + 1, 1));
        grown.adoptMove(slot, slot + 1, 1);
        grown.follow(RuleVersion.V0_5);
        forceTheRival.run();
        mend(grown);
        grown.await(grown.newGateway().submit(tagged, deposit));
        assertThat(grown.await(grown.newGateway().account(shop)).orElseThrow().balance().longValueExact()).isEqualTo(5);
    }

    /** No other shard is forced and no slot moves, so it does not walk its results, and misses a reservation that the test has taken. */
    @Test
    void aSingleLossHasNoRival() {
        open(RuleVersion.V0_5);
        applied(foreignKey, deposit);
        int unreserved = world.shards.get(SURVIVOR).entries();
        applied("{" + ann + "}next", deposit);
        world.shards.get(SURVIVOR).goBackTo(unreserved);
        loser.loseAllBut(loser.entries());
        mend();
        assertThat(loser.commands()).noneMatch(Command.Restate.class::isInstance);
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void theWalkLeavesTaggedAndExpiredKeysAsTheyAre(RuleVersion version) {
        open(RuleVersion.V0_3);
        applied(foreignKey, deposit);
        world.pass(world.rules.keyLifeMicros());
        applied("{" + shop + "}old", deposit);
        world.follow(version);
        node.takesTwoSteps = true;
        applied("{" + account("basket", LOSER) + "}new", deposit);
        world.shards.forEach(SimulatedShard::force);
        mend();
        assertThat(loser.commands()).noneMatch(Command.Restate.class::isInstance);
        applied(foreignKey, deposit);
        assertThat(balance(shop)).isEqualTo(20);
    }

    @Test
    void whatWasMadeAgainOnAnotherShardIsListed() {
        payAgainOnAnotherShard();
        upgrade();
        mend();
        assertThat(world.await(gateway.cases(true, null, 10)).toString())
                .containsOnlyOnce("its key had paid again");
    }

    /** Its caller was told that nothing had moved. */
    @Test
    void whatWasRefusedOnAnotherShardIsListed() {
        open(RuleVersion.V0_5);
        applied(key, deposit);
        Operation payout = new Operation.Transfer(shop, "funding:USD", 5, USD, Metadata.NONE);
        applied(key("payout"), payout);
        Runnable forceTheRival = loseAndMend();
        move(SlotMap.slotOf(shop), THIRD);
        assertThat(world.await(world.newGateway().submit(key("payout"), payout))).isInstanceOf(Outcome.Refused.class);
        forceTheRival.run();
        upgrade();
        mend();
        assertThat(world.await(gateway.cases(true, null, 10)).toString())
                .containsOnlyOnce("its key had been refused");
    }

    /** Downtime does not age a key. It may come before the rival renews the reservation, or after the key's shard has lost it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyThatDowntimeKeptAliveLeadsToItsFirstResult(boolean losesTheReservation) {
        open(RuleVersion.V0_5);
        int unreserved = world.shards.get(SURVIVOR).entries();
        TransactionId paid = applied(foreignKey, deposit);
        if (losesTheReservation) world.shards.get(SURVIVOR).loseAllBut(unreserved);
        Runnable forceTheRival = loseAndMend();
        for (int stop = 0; stop < 6; stop++) {
            world.pass(6 * LossStory.DAY);
            world.shards.forEach(shard -> shard.changeLeader(0));
            mend();
        }
        if (!losesTheReservation) assertThat(applied(foreignKey, deposit)).isNotEqualTo(paid);
        forceTheRival.run();
        upgrade();
        mend();
        assertPaidOnce(paid);
    }

    @Test
    void whatAnOlderReleasePaidTwiceAroundAMoveIsListedAndNeverPaysAgain() {
        payAgainOnAnotherShard();
        mend();
        upgrade();
        assertThat(balance(shop)).as("what the older release paid").isEqualTo(10);
        TransactionId paid = applied(key, deposit);
        mend();
        assertThat(applied(key, deposit)).isEqualTo(paid);
        assertThat(balance(shop)).isEqualTo(10);
        assertThat(world.await(gateway.cases(true, null, 10)).toString()).containsOnlyOnce("its key had paid again");
        applied(key("back"), new Operation.Reversal(paid, Metadata.NONE));
        assertThat(applied(key, deposit)).isEqualTo(paid);
        assertThat(balance(shop)).as("the balance after one deposit").isEqualTo(5);
    }

    private void payAgainOnAnotherShard() {
        open(RuleVersion.V0_5);
        applied(key, deposit);
        Runnable forceTheRival = loseAndMend();
        move(SlotMap.slotOf(shop), THIRD);
        world.await(world.newGateway().submit(key, deposit));
        forceTheRival.run();
    }

    private TransactionId loseTwice(RuleVersion version) {
        open(version);
        TransactionId paid = applied(foreignKey, deposit);
        Runnable forceTheRival = loseAndMend();
        assertThat(applied(foreignKey, deposit)).isNotEqualTo(paid);
        forceTheRival.run();
        return paid;
    }

    private Runnable loseAndMend() {
        Runnable forceTheRival = loser.keepRival();
        loser.loseAllBut(surviving);
        raise(RuleVersion.V0_5, RuleVersion.V0_5);
        mend();
        return forceTheRival;
    }

    private static void mend(World ledger) {
        Janitor janitor = new Janitor(ledger.newGateway(), 0);
        for (int round = 0; round < 8; round++) {
            ledger.shards.getFirst().inform(janitor);
            janitor.run();
            ledger.pass(SECOND);
        }
    }

    private void assertPaidOnce(TransactionId paid) {
        assertThat(applied(foreignKey, deposit)).isEqualTo(paid);
        assertThat(balance(shop)).isEqualTo(5);
        assertThat(world.await(gateway.cases(true, null, 10)).toString()).doesNotContain("paid again");
    }
}
