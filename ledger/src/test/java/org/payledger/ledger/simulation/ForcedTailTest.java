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
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Unavailable;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.RuleVersion;

/** The survivor's log ends with a request that took one step, and the lost replicas went on to give slots away. */
final class ForcedTailTest extends ForcedLedger {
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
        keepACommittedTail(version, () -> {});
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void alsoIfTheirNewShardWasForcedToo(RuleVersion version) {
        keepACommittedTail(version, () -> world.shards.get(THIRD).force());
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5"})
    void orTheyHaveComeBack(RuleVersion version) {
        keepACommittedTail(version, () -> tailsSlots().forEach(slot -> move(slot, LOSER)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orOneIsBetweenTwoOtherShards(boolean isTheAccounts) {
        keepACommittedTail(RuleVersion.LATEST, () -> {
            handOver(isTheAccounts ? SlotMap.slotOf(bob.id()) : slot());
            world.shards.get(SURVIVOR).force();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void orTheKeyHasExpired(boolean isUsedAgain) {
        int known = commitATailAndMoveItsSlots(RuleVersion.LATEST);
        letKeysExpire();
        if (isUsedAgain) world.await(world.newGateway().submit(key, deposit));
        forceAndKeepAllAfter(known);
        assertThat(balance(shop)).isEqualTo(isUsedAgain ? 15 : 10);
    }

    @Test
    void whatWasNeverCommittedIsCutThoughItsSlotIsBetweenTwoOtherShards() {
        deposeAndMoveKey(RuleVersion.LATEST);
        handOver(slot());
        world.checkTail(LOSER, surviving);
        assertThat(loser.entries()).isEqualTo(surviving);
    }

    @Test
    void orThoughItsRetrysKeyHasExpired() {
        logBesideAnExpiredRetry(RuleVersion.LATEST);
        world.checkTail(LOSER, surviving);
        mend();
        assertThat(balance(shop)).isEqualTo(10);
    }

    @Test
    void theOrderIsRefusedIfThatRetryMayHaveLeftNoTrace() {
        logBesideAnExpiredRetry(RuleVersion.V0_3);
        assertThatThrownBy(() -> world.checkTail(LOSER, surviving)).isInstanceOf(Unavailable.class)
                .hasMessageContaining("kept no trace of the key");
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

    private void keepACommittedTail(RuleVersion version, Runnable afterTheMoves) {
        int known = commitATailAndMoveItsSlots(version);
        TransactionId paid = applied(key, deposit);
        afterTheMoves.run();
        forceAndKeepAllAfter(known);
        assertThat(applied(key, deposit)).isEqualTo(paid);
        assertThat(balance(shop)).isEqualTo(10);
    }

    /** Returns how many entries the survivor knows to be committed. */
    private int commitATailAndMoveItsSlots(RuleVersion version) {
        open(version);
        applied(key("first"), deposit);
        int known = loser.entries();
        applied(key, deposit);
        world.await(gateway.createAccount(bob));
        surviving = loser.entries();
        tailsSlots().forEach(slot -> move(slot, THIRD));
        return known;
    }

    private IntStream tailsSlots() {
        return IntStream.of(slot(), SlotMap.slotOf(shop), SlotMap.slotOf(bob.id()));
    }

    private void forceAndKeepAllAfter(int known) {
        loser.loseAllBut(surviving);
        world.checkTail(LOSER, known);
        assertThat(loser.entries()).isEqualTo(surviving);
        mend();
        mend();
        assertThat(balance(bob.id())).isEqualTo(50);
    }

    /** The third shard stops serving a slot, which has yet to reach its next owner. */
    private void handOver(int slot) {
        Move move = ((Reply.Moving) world.send(THIRD, new Command.BeginMove(slot, slot + 1, SURVIVOR))).move();
        world.send(THIRD, new Command.Pack(move, new byte[0]));
    }

    private void logBesideAnExpiredRetry(RuleVersion ofTheRetry) {
        open(ofTheRetry);
        applied(key("first"), deposit);
        surviving = loser.entries();
        SlotMap before = world.map;
        int slot = SlotMap.slotOf(shop);
        if (ofTheRetry == RuleVersion.V0_3) OldMover.move(world, slot, slot + 1, THIRD);
        move(slot, THIRD);
        world.await(world.newGateway().submit(key, deposit));
        logOnDeposedLeader(before, null);
        world.follow(RuleVersion.LATEST);
        letKeysExpire();
    }

    private void letKeysExpire() {
        world.pass(world.rules.keyLifeMicros() + SECOND);
        world.send(THIRD, new Command.Tick());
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
