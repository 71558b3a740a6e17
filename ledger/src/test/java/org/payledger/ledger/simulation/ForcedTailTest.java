package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.shard.RuleVersion;

/** The survivor's log ends with a request that took one step, and the lost replicas went on to give slots away. */
final class ForcedTailTest extends ForcedLedger {
    private final AccountDefinition bob = new AccountDefinition(account("bob", LOSER), AccountKind.CUSTOMER, USD, 50,
            0);

    @Test
    void whatADeposedLeaderPaidIsReplayedAfterTheOthersMovedItsKey() {
        payOnDeposedLeaderAndMoveKey(RuleVersion.V0_5);
    }

    /** No owner can take a claim at version 4, so it is the two steps of a growing cluster that keep this key. */
    @Test
    void whatADeposedLeaderLoggedPaysOnceAfterTheOthersMovedItsKeyAtVersion4() {
        node.grown = world.map.assign(slot(), slot() + 1, THIRD);
        payOnDeposedLeaderAndMoveKey(RuleVersion.V0_4);
    }

    /** A growth does not wait for a leader that has been replaced, so that one never hears of it. */
    @Test
    void soDoesWhatAReplacedLeaderPaidAtVersion4() {
        deposeAndMoveKey(RuleVersion.V0_4);
        world.checkTail(LOSER, surviving);
        mend();
        assertThat(balance(shop)).isEqualTo(5);
        applied(key, deposit);
        assertThat(balance(shop)).isEqualTo(10);
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void whatTheOthersHadCommittedIsKeptThoughItsSlotsHaveMoved(RuleVersion version) {
        open(version);
        applied(key("first"), deposit);
        int known = loser.entries();
        TransactionId paid = applied(key, deposit);
        world.await(gateway.createAccount(bob));
        surviving = loser.entries();
        IntStream.of(slot(), SlotMap.slotOf(shop), SlotMap.slotOf(bob.id())).forEach(slot -> move(slot, THIRD));
        loser.loseAllBut(surviving);
        world.checkTail(LOSER, known);
        assertThat(loser.entries()).isEqualTo(surviving);
        mend();
        assertThat(applied(key, deposit)).isEqualTo(paid);
        assertThat(balance(shop)).isEqualTo(10);
        assertThat(balance(bob.id())).isEqualTo(50);
    }

    @Test
    void anOpeningIsNotPaidBesideARetryThatComesBeforeTheMending() {
        open(RuleVersion.LATEST);
        applied(key("first"), deposit);
        surviving = loser.entries();
        move(SlotMap.slotOf(bob.id()), THIRD);
        world.await(
                gateway.createAccount(new AccountDefinition(account("cy", THIRD), AccountKind.CUSTOMER, USD, 1, 0)));
        loser.goBackTo(surviving);
        world.send(LOSER, new Command.Create(bob, List.of()));
        force();
        world.await(world.newGateway().createAccount(bob));
        mend();
        assertThat(balance(bob.id())).isEqualTo(50);
    }

    @Test
    void theOrderWaitsForAShardThatMayHaveTheSlots() {
        open(RuleVersion.LATEST);
        applied(key("first"), deposit);
        applied(key, deposit);
        world.setReachable(THIRD, false);
        assertThatThrownBy(this::force).isInstanceOf(Unavailable.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void anOpeningThatADeposedLeaderLoggedIsNotPaidBesideARetryOnAnotherShard(RuleVersion version) {
        open(version);
        applied(key("first"), deposit);
        surviving = loser.entries();
        move(SlotMap.slotOf(bob.id()), THIRD);
        world.await(world.newGateway().createAccount(bob));
        loser.goBackTo(surviving);
        world.send(LOSER, new Command.Create(bob, List.of()));
        force();
        mend();
        assertThat(balance(bob.id())).isEqualTo(50);
    }

    /** Its last entry is applied by the forced quorum, before anything can show that the others never had it. */
    @Test
    void whatADeposedLeaderLoggedIsNotPaidBesideARetryOnAnotherShard() {
        retryOnAnotherShard(true);
    }

    /** A growth waits for the replicas of a shard, but not for the old copy on a node that has been replaced. */
    @Test
    void norIsWhatAReplacedLeaderLoggedBeforeTheGrowth() {
        retryOnAnotherShard(false);
    }

    /** The leader's node knows that the growth has ended, and the retry's knows only of the move of the key. */
    @Test
    void norBesideARetryThroughANodeThatMissedTheEndOfTheGrowth() {
        open(RuleVersion.LATEST);
        move(SlotMap.slotOf(shop), THIRD);
        applied(key("first"), deposit);
        World.Node behind = world.new Node();
        behind.grown = move(SlotMap.slotOf(shop), LOSER);
        surviving = loser.entries();
        world.await(behind.gateway.submit(key, deposit));
        logOnDeposedLeader(world.map, null);
        mend();
        applied(key, deposit);
        assertThat(balance(shop)).isEqualTo(10);
    }

    private void deposeAndMoveKey(RuleVersion version) {
        open(version);
        applied(key("first"), deposit);
        surviving = loser.entries();
        applied(key, deposit);
        world.await(gateway.moveSlots(slot(), slot() + 1, THIRD));
        AtomicBoolean first = new AtomicBoolean(true);
        loser.deposeAfter(surviving, SECOND / 2, _ -> first.getAndSet(false));
    }

    private void payOnDeposedLeaderAndMoveKey(RuleVersion version) {
        deposeAndMoveKey(version);
        mend();
        assertThat(balance(shop)).isEqualTo(node.grown == null ? 10 : 5);
        applied(key, deposit);
        assertThat(balance(shop)).isEqualTo(10);
    }

    private void retryOnAnotherShard(boolean isLoggedDuringTheGrowth) {
        open(RuleVersion.LATEST);
        applied(key("first"), deposit);
        surviving = loser.entries();
        SlotMap before = world.map;
        SlotMap grown = move(SlotMap.slotOf(shop), THIRD);
        world.await(world.newGateway().submit(key, deposit));
        logOnDeposedLeader(before, isLoggedDuringTheGrowth ? grown : null);
        if (!isLoggedDuringTheGrowth) world.checkTail(LOSER, surviving);
        mend();
        applied(key, deposit);
        assertThat(balance(shop)).isEqualTo(10);
    }

    /** The forced survivor has the deposit's first step in place of all that the others logged. It never answered it. */
    private void logOnDeposedLeader(SlotMap known, @Nullable SlotMap grown) {
        loser.goBackTo(surviving);
        World.Node sender = world.new Node();
        sender.knownMap = known;
        sender.grown = grown;
        sender.gateway.submit(key, deposit);
        assertThat(world.scheduler.runUntil(() -> loser.entries() > surviving, SECOND)).isTrue();
        sender.crashed = true;
        loser.force();
    }

    private void force() {
        world.checkTail(LOSER, surviving);
        loser.force();
    }
}
