package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.gateway.recovery.Inquest;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RuleVersion;

/** A copy's log ends with entries that it does not know to be committed, and it is asked to force the quorum. */
final class ForcedTailTest extends ForcedLedger {
    private final SimulatedShard payersShard = world.shards.get(SURVIVOR);

    @ParameterizedTest
    @EnumSource(names = {"V0_5", "V0_6"})
    void aTailThatTheOthersHadCommittedIsKept(RuleVersion version) {
        int known = commitATail(version);
        TransactionId paid = applied(key, deposit);
        loser.goBackTo(surviving);
        force(Map.of(LOSER, known));
        assertTailKept(paid);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommittedTailIsKeptThoughItGoesOnToGiveItsSlotsAway(boolean targetIsForcedToo) {
        int known = commitATail(RuleVersion.LATEST);
        TransactionId paid = applied(key, deposit);
        tailsSlots().forEach(slot -> move(slot, THIRD));
        force(targetIsForcedToo ? Map.of(LOSER, known, THIRD, 0) : Map.of(LOSER, known));
        assertTailKept(paid);
    }

    @Test
    void aCommittedTailIsKeptThoughItsSlotsLeaveAndComeBack() {
        int known = commitATail(RuleVersion.LATEST);
        TransactionId paid = applied(key, deposit);
        tailsSlots().forEach(slot -> move(slot, THIRD));
        tailsSlots().forEach(slot -> move(slot, LOSER));
        force(Map.of(LOSER, known));
        assertTailKept(paid);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommittedTailIsKeptThoughItsSlotIsBetweenTwoOtherShards(boolean isTheAccounts) {
        int known = commitATail(RuleVersion.LATEST);
        TransactionId paid = applied(key, deposit);
        tailsSlots().forEach(slot -> move(slot, THIRD));
        handOver(isTheAccounts ? SlotMap.slotOf(bob.id()) : slot());
        force(Map.of(LOSER, known, SURVIVOR, payersShard.entries()));
        assertTailKept(paid);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommittedTailIsKeptThoughItsKeyHasExpired(boolean isUsedAgainOnAnotherShard) {
        int known = commitATail(RuleVersion.LATEST);
        letKeysExpire();
        if (isUsedAgainOnAnotherShard) applied(key, payment);
        loser.goBackTo(surviving);
        force(Map.of(LOSER, known));
        assertThat(balance(bob.id())).isEqualTo(50);
        assertThat(balance(shop)).isEqualTo(isUsedAgainOnAnotherShard ? 110 : 10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommittedSecondStepIsKept(boolean everyShardIsForced) {
        open(RuleVersion.LATEST);
        int known = payersShard.entries();
        TransactionId paid = applied(key, payment);
        force(everyShardIsForced ? Map.of(LOSER, surviving, SURVIVOR, known, THIRD, 0) : Map.of(SURVIVOR, known));
        assertThat(balance(shop)).isEqualTo(100);
        assertThat(applied(key, payment)).isEqualTo(paid);
    }

    /** No shard has a result for the key, but nothing would lead a retry to the deposed leader's. */
    @Test
    void aSecondStepIsCutIfAnotherForcedQuorumHasSinceLostItsReservation() {
        int known = warmUpThePayersShard();
        applied(key, payment);
        SimulatedShard.Copy deposed = payersShard.copy(payersShard.entries());
        payersShard.goBackTo(known);
        loser.goBackTo(surviving);
        force(Map.of(LOSER, surviving));

        deposed.takeOver();
        force(Map.of(SURVIVOR, known));
        applied(key, payment);
        assertThat(balance(shop)).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSecondStepIsCutIfItsReservationHasSinceBeenRenewed(boolean renewalIsInATailToo) {
        int known = warmUpThePayersShard();
        applied(key, payment);
        var reservation = (Command.ReserveKey) loser.commands().filter(Command.ReserveKey.class::isInstance).toList()
                .getLast();
        long reserved = ((Reply.Reserved) world.send(LOSER, reservation)).time();
        int beforeTheRenewal = loser.entries();
        world.send(LOSER, new Command.Renew(reservation, reserved));

        force(renewalIsInATailToo ? Map.of(LOSER, beforeTheRenewal, SURVIVOR, known) : Map.of(SURVIVOR, known));
        assertThat(balance(shop)).isEqualTo(100);
        applied(key, payment);
        assertThat(balance(shop)).isEqualTo(200);
    }

    /** The deposed leader's node knows that the payer has come back, and the retry's does not. */
    @Test
    void whatADeposedLeaderLoggedIsNotPaidBesideARetryThroughANodeWithAnOldMap() {
        open(RuleVersion.LATEST);
        move(SlotMap.slotOf(shop), THIRD);
        applied(key("first"), deposit);
        World.Node behind = world.new Node();
        move(SlotMap.slotOf(shop), LOSER);
        surviving = loser.entries();
        var retry = (Outcome.Applied<Recorded>) world.await(behind.gateway.submit(key, deposit));
        assertThat(retry.value().shard()).isEqualTo(THIRD);
        logOnDeposedLeader(world.map);
        force(Map.of(LOSER, surviving));
        assertThat(applied(key, deposit)).isEqualTo(retry.value().id());
        assertThat(balance(shop)).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeposedLeaderIsDeclinedIfTheOthersMovedItsKeyOrItsPayer(boolean isTheKey) {
        open(RuleVersion.LATEST);
        applied(key("first"), deposit);
        surviving = loser.entries();
        SlotMap before = world.map;
        move(isTheKey ? slot() : SlotMap.slotOf(shop), THIRD);
        world.await(world.newGateway().submit(key, deposit));
        SimulatedShard.Copy whole = loser.copy(loser.entries());
        logOnDeposedLeader(before);
        assertDeclinedForAHandover(surviving);
        forceInstead(whole);
        applied(key, deposit);
        assertThat(balance(shop)).isEqualTo(10);
    }

    @Test
    void aDeposedLeaderIsDeclinedThoughItsRetrysKeyHasExpired() {
        open(RuleVersion.LATEST);
        applied(key("first"), deposit);
        surviving = loser.entries();
        logOnDeposedLeader(world.map);
        SimulatedShard.Copy deposed = loser.copy(loser.entries());
        loser.goBackTo(surviving);
        move(SlotMap.slotOf(shop), THIRD);
        world.await(world.newGateway().submit(key, deposit));
        letKeysExpire();
        SimulatedShard.Copy whole = loser.copy(loser.entries());
        deposed.takeOver();
        assertDeclinedForAHandover(surviving);
        forceInstead(whole);
        assertThat(balance(shop)).isEqualTo(10);
    }

    @Test
    void aDeposedLeaderIsDeclinedIfTheAccountThatItOpenedWasOpenedOnAnotherShard() {
        open(RuleVersion.LATEST);
        move(SlotMap.slotOf(bob.id()), THIRD);
        world.await(world.newGateway().createAccount(bob));
        loser.goBackTo(surviving);
        world.send(LOSER, new Command.Create(bob, List.of()));
        assertDeclinedForAHandover(surviving);
        gateway = world.newGateway();
        assertThat(balance(bob.id())).isEqualTo(50);
    }

    /** The cut takes the handover too, so the copy passes only the first verdict. */
    @Test
    void aCopyIsDeclinedIfWhatIsLeftOfItsTailLacksAMilestone() {
        open(RuleVersion.LATEST);
        applied(key("earlier"), payment);
        applied(key("first"), deposit);
        surviving = loser.entries();
        applied(key, payment);
        logOnDeposedLeader(world.map);
        move(SlotMap.slotOf(bob.id()), THIRD);
        assertDeclinedForAHandover(surviving);
    }

    @Test
    void aSoundCopyWaitsBesideOneThatLacksAMilestone() {
        open(RuleVersion.LATEST);
        move(slot(), THIRD);
        loser.goBackTo(surviving);
        var forceRequest = new SimulatedForceRequest(world, Map.of(LOSER, surviving, SURVIVOR, payersShard.entries()));
        assertThat(forceRequest.hear(SURVIVOR)).isInstanceOf(Inquest.Wait.class);
        assertThat(forceRequest.hear(LOSER)).isInstanceOf(Inquest.Decline.class);
    }

    @Test
    void noCopyObeysBeforeTheOtherHasAcceptedIt() {
        open(RuleVersion.LATEST);
        var forceRequest = new SimulatedForceRequest(world, Map.of(LOSER, surviving, SURVIVOR, payersShard.entries()));
        assertThat(forceRequest.hear(LOSER)).isInstanceOf(Inquest.Wait.class);
        assertThat(forceRequest.hear(SURVIVOR)).isInstanceOf(Inquest.Wait.class);
        assertThat(forceRequest.hear(SURVIVOR)).isInstanceOf(Inquest.Wait.class);
        assertThat(forceRequest.hear(LOSER)).isInstanceOf(Inquest.Obey.class);
        assertThat(forceRequest.hear(SURVIVOR)).isInstanceOf(Inquest.Obey.class);
    }

    @Test
    void noForceRequestIsObeyedWhileAShardIsSilent() {
        open(RuleVersion.LATEST);
        world.setReachable(THIRD, false);
        assertThatThrownBy(() -> world.requestForce(Map.of(LOSER, surviving))).isInstanceOf(Unavailable.class);
    }

    /** Returns how many entries the survivor knows to be committed. */
    private int commitATail(RuleVersion version) {
        open(version);
        applied(key("first"), deposit);
        int known = loser.entries();
        applied(key, deposit);
        world.await(gateway.createAccount(bob));
        surviving = loser.entries();
        return known;
    }

    /** After this a payment is one entry on each of two shards. It returns how many the payer's shard has. */
    private int warmUpThePayersShard() {
        open(RuleVersion.LATEST);
        applied(key("first"), payment);
        surviving = loser.entries();
        return payersShard.entries();
    }

    private IntStream tailsSlots() {
        return IntStream.of(slot(), SlotMap.slotOf(shop), SlotMap.slotOf(bob.id()));
    }

    private void force(Map<Integer, Integer> committed) {
        assertThat(world.requestForce(committed)).isEmpty();
        world.follow(RuleVersion.LATEST);
        mend();
        mend();
    }

    private void forceInstead(SimulatedShard.Copy later) {
        later.takeOver();
        force(Map.of(LOSER, later.committed));
    }

    private void assertTailKept(TransactionId paid) {
        assertThat(balance(bob.id())).isEqualTo(50);
        assertThat(balance(shop)).isEqualTo(10);
        assertThat(applied(key, deposit)).isEqualTo(paid);
    }

    private void assertDeclinedForAHandover(int known) {
        assertThat(world.requestForce(Map.of(LOSER, known)).orElse("obeyed")).contains("lacks the handover", "shard 2");
    }

    /** The third shard stops serving a slot, which has yet to reach its next owner. */
    private void handOver(int slot) {
        Move move = ((Reply.Moving) world.send(THIRD, new Command.BeginMove(slot, slot + 1, SURVIVOR))).move();
        world.send(THIRD, new Command.Pack(move, new byte[0]));
    }

    private void letKeysExpire() {
        world.age(world.rules.keyLifeMicros() + SECOND);
        mend();
    }

    /** The copy has the deposit's first step in place of all that the others logged. It never answered it. */
    private void logOnDeposedLeader(SlotMap known) {
        loser.goBackTo(surviving);
        World.Node sender = world.new Node();
        sender.knownMap = known;
        sender.gateway.submit(key, deposit);
        assertThat(world.scheduler.runUntil(() -> loser.entries() > surviving, SECOND)).isTrue();
        sender.crashed = true;
    }
}
