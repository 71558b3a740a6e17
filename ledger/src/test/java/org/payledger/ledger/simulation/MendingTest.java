package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.gateway.notices.Delivery;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RuleVersion;

/** One shard is forced in a way that misleads a clock or a count. */
final class MendingTest extends ForcedLedger {
    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5", "V0_6"})
    void aDeposedLeadersLastTickHidesNoReservation(RuleVersion version) {
        open(version);
        TransactionId paid = applied(key, payment);
        loser.deposeAfter(surviving, SECOND, _ -> false);
        mend();
        assertThat(applied(key, payment)).isEqualTo(paid);
    }

    @Test
    void aUseOfAKeyThatWasLostIsRememberedAgain() {
        open(RuleVersion.LATEST);
        TransactionId paid = applied(key, payment);
        loser.deposeAfter(surviving, SECOND, _ -> false);
        mend();
        world.age(33 * 86_400 * SECOND);
        assertThat(applied(key, payment)).isNotEqualTo(paid);
        assertThat(world.await(gateway.notifyByKey(key, Fact.FAILED))).isEqualTo(Delivery.UNKNOWN_PAYMENT);
    }

    @Test
    void aLostUseOfAKeyFromBeforeVersion5IsRememberedAgain() {
        open(RuleVersion.V0_4);
        TransactionId paid = applied(key, payment);
        world.age(33 * 86_400 * SECOND);
        world.send(LOSER, new Command.Tick());
        world.send(SURVIVOR, new Command.Tick());
        world.follow(RuleVersion.LATEST);
        int before = loser.entries();
        tend(List.of(new Janitor(gateway, SURVIVOR)));
        loser.loseAllBut(before);
        mend();
        tend(List.of(new Janitor(gateway, SURVIVOR)));
        assertThat(applied(key, payment)).isNotEqualTo(paid);
        assertThat(world.await(gateway.notifyByKey(key, Fact.FAILED))).isEqualTo(Delivery.UNKNOWN_PAYMENT);
    }

    @Test
    void aLeaderThatKnowsOfNoCommittedTimeSearchesAllOfHistory() {
        open(RuleVersion.V0_5);
        TransactionId paid = applied(key, payment);
        loser.deposeAfter(surviving, SECOND, _ -> false);
        Janitor janitor = new Janitor(gateway, LOSER);
        janitor.noteForcedQuorums(1);
        tend(List.of(janitor));
        assertThat(applied(key, payment)).isEqualTo(paid);
    }

    @Test
    void aDeposedLeadersLaterReservationGivesWayToTheOneThatPaid() {
        open(RuleVersion.LATEST);
        TransactionId paid = applied(key, payment);
        loser.deposeAfter(surviving, SECOND, _ -> true);
        assertUnavailable(gateway.submit(key, payment));
        assertUnavailable(gateway.findByKey(key));
        assertUnavailable(gateway.find(new TransactionId(SURVIVOR, 99, 0, paid.keyPrefix())));
        mend();
        assertThat(applied(key, payment)).isEqualTo(paid);
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5", "V0_6"})
    void slotsThatADeposedLeaderHandedOverLeaveWithTheReservationsThatTheOthersMade(RuleVersion version) {
        open(version);
        Move move = ((Reply.Moving) world.send(LOSER, new Command.BeginMove(slot(), slot() + 1, THIRD))).move();
        surviving = loser.entries();
        TransactionId paid = applied(key, payment);
        loser.goBackTo(surviving);
        world.send(LOSER, new Command.Pack(move, new byte[0]));
        loser.force();
        mend();
        assertThat(applied(key, payment)).isEqualTo(paid);
    }

    @Test
    void aHeldBackStepPaysNothingThoughTheLostClocksWereAhead() {
        holdBackAStepOfLaterClocks(RuleVersion.LATEST);
    }

    @Test
    void aHeldBackPageOfALostMoveReplacesNoHome() {
        holdBackAPageOfAMove(RuleVersion.V0_5);
    }

    @Test
    void aRefusalThatSurvivesIsReplayed() {
        open(RuleVersion.LATEST);
        Operation tooMuch = new Operation.Payment(ann, shop, FUNDS + 1, 0, USD, Metadata.NONE);
        Refusal refusal = ((Outcome.Refused<Recorded>) world.await(gateway.submit(key, tooMuch))).refusal();
        loser.loseAllBut(surviving);
        mend();
        applied(key("top-up"), new Operation.Transfer("funding:USD", ann, 1, USD, Metadata.NONE));
        assertThat(world.await(gateway.submit(key, tooMuch))).isEqualTo(new Outcome.Refused<>(refusal, true));
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5", "V0_6"})
    void aRefundThatNamedALostIdIsReplayed(RuleVersion version) {
        open(version);
        TransactionId lost = payAgainAfterARestore();
        Operation refund = new Operation.Refund(lost, "", 10, Metadata.NONE);
        TransactionId refunded = applied(key("refund"), refund);
        loser.loseAllBut(surviving);
        mend();
        assertThat(applied(key("refund"), refund)).isEqualTo(refunded);
        assertThat(world.await(gateway.submit(key("refund"), new Operation.Refund(lost, "", 11, Metadata.NONE))))
                .isEqualTo(new Outcome.Refused<>(Refusal.of(Refusal.Reason.IDEMPOTENCY_KEY_REUSED), false));
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 101})
    void theKeyOfARefundThatNamedALostIdStillTakesItIfTheReplacementIsLost(long amount) {
        open(RuleVersion.LATEST);
        int unpaid = world.shards.get(SURVIVOR).entries();
        TransactionId lost = payAgainAfterARestore();
        Operation refund = new Operation.Refund(lost, "", amount, Metadata.NONE);
        Outcome<Recorded> first = world.await(gateway.submit(key("refund"), refund));
        loser.loseAllBut(surviving);
        mend();
        world.shards.get(SURVIVOR).loseAllBut(unpaid);
        mend();
        applied(key, payment);
        world.await(gateway.endResending());
        Outcome<Recorded> again = world.await(gateway.submit(key("refund"), refund));
        if (first instanceof Outcome.Refused) assertThat(again).isEqualTo(first);
        assertThat(balance(shop)).isEqualTo(first instanceof Outcome.Refused ? 100 : 100 - amount);
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5", "V0_6"})
    void aHomeShowsNoBalanceUntilItHasBeenMended(RuleVersion version) {
        open(version);
        applied(key, payment);
        loser.loseAllBut(surviving);
        endDoubtOnly();
        assertUnavailable(gateway.account(shop));
        assertUnavailable(gateway.subAccounts(shop));
        assertUnavailable(gateway.balances(null, null, 10));
        assertUnavailable(gateway.statement(shop, null, null, null, 10));
        assertThat(world.await(Janitor.hasMended(gateway, LOSER))).isFalse();
        mend();
        assertThat(balance(shop)).isEqualTo(100);
        assertThat(world.await(Janitor.hasMended(gateway, LOSER))).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5", "V0_6"})
    void aHomeThatMovesBeforeItIsMendedShowsNoBalance(RuleVersion version) {
        open(version);
        int slot = SlotMap.slotOf(shop);
        world.send(LOSER, new Command.BeginMove(slot, slot + 1, THIRD));
        surviving = loser.entries();
        applied(key, payment);
        loser.loseAllBut(surviving);
        endDoubtOnly();
        assertUnavailable(gateway.moveSlots(SlotMap.SLOTS - 1, SlotMap.SLOTS, SURVIVOR));
        world.pass(5 * SECOND);
        world.send(LOSER, new Command.Tick());
        // It has not been told of the forced quorum, so it only finishes the move.
        new Janitor(gateway, LOSER).run();
        world.pass(SECOND);
        assertThat(world.await(gateway.home(shop)).orElseThrow().shard()).isEqualTo(THIRD);
        assertUnavailable(gateway.account(shop));
        mend();
        assertThat(balance(shop)).isEqualTo(100);
    }

    @Test
    void anAccountThatCameBackBareTakesItsDefinitionAgain() {
        open(RuleVersion.LATEST);
        var borrower = new AccountDefinition(account("bob", LOSER), AccountKind.CUSTOMER, USD, 50, 20);
        world.await(gateway.createAccount(borrower));
        applied(key, new Operation.Transfer(ann, borrower.id(), 7, USD, Metadata.NONE));
        loser.loseAllBut(surviving);
        mend();
        assertThat(world.await(gateway.createAccount(borrower))).isEqualTo(new Outcome.Applied<>(borrower, false));
        assertThat(world.await(gateway.createAccount(borrower))).isEqualTo(new Outcome.Applied<>(borrower, true));
        assertThat(world.await(gateway.account(borrower.id())).orElseThrow().available().longValueExact())
                .isEqualTo(77);
    }

    @Test
    void anAccountThatMovedBeforeItsOpeningWasLostCanBeOpenedAgain() {
        open(RuleVersion.V0_5);
        var kept = new AccountDefinition(account("cy", LOSER), AccountKind.CUSTOMER, USD, 30, 0);
        world.await(gateway.createAccount(kept));
        surviving = loser.entries();
        var borrower = new AccountDefinition(account("bob", LOSER), AccountKind.CUSTOMER, USD, 50, 20);
        world.await(gateway.createAccount(borrower));
        move(SlotMap.slotOf(kept.id()), THIRD);
        move(SlotMap.slotOf(borrower.id()), THIRD);
        world.await(world.newGateway().submit("{" + ann + "}spent",
                new Operation.Transfer(borrower.id(), ann, 60, USD, Metadata.NONE)));
        // With no committed time known, the opening that survives is looked for too.
        loser.loseAllBut(surviving);
        mendWithNoCommittedTime(1);
        assertThat(world.await(gateway.createAccount(kept))).isEqualTo(new Outcome.Applied<>(kept, true));
        assertThat(world.await(gateway.createAccount(borrower))).isEqualTo(new Outcome.Applied<>(borrower, false));
        assertThat(world.await(gateway.createAccount(borrower))).isEqualTo(new Outcome.Applied<>(borrower, true));
        mend();
        assertThat(world.await(gateway.account(borrower.id())).orElseThrow().available().longValueExact())
                .isEqualTo(10);
        assertThat(balance(kept.id())).isEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAccountCanBeOpenedOnceMoreIfItsSecondOpeningIsLost(boolean isLost) {
        open(RuleVersion.V0_5);
        world.await(gateway.createAccount(bob));
        applied(key, new Operation.Transfer(ann, bob.id(), 7, USD, Metadata.NONE));
        loser.loseAllBut(surviving);
        mend();
        applied(key("gift"), new Operation.Transfer("funding:USD", bob.id(), 1, USD, Metadata.NONE));
        int known = loser.entries();
        world.await(gateway.createAccount(bob));
        surviving = isLost ? known : loser.entries();
        move(SlotMap.slotOf(bob.id()), THIRD);
        loser.loseAllBut(surviving);
        // With no committed time known, an opening that survives is looked for too.
        mendWithNoCommittedTime(2);
        assertThat(world.await(gateway.createAccount(bob))).isEqualTo(new Outcome.Applied<>(bob, !isLost));
        assertThat(balance(bob.id())).isEqualTo(58);
    }

    /** No opening is lost, so its new home has no mending to lose. */
    @Test
    void aCopyThatLacksTheOpeningOfAMovedAccountIsDeclined() {
        open(RuleVersion.LATEST);
        world.await(gateway.createAccount(bob));
        move(SlotMap.slotOf(bob.id()), THIRD);
        world.await(world.newGateway().submit("{" + ann + "}gift",
                new Operation.Transfer(ann, bob.id(), 7, USD, Metadata.NONE)));
        mend();
        int unmended = world.shards.get(THIRD).entries();
        assertDeclined(loser.copy(surviving), "lacks the handover");
        world.shards.get(THIRD).loseAllBut(unmended);
        mend();
        assertThat(world.await(gateway.createAccount(bob))).isEqualTo(new Outcome.Applied<>(bob, true));
        assertThat(balance(bob.id())).isEqualTo(57);
    }

    @Test
    void aKeyThatWasTaggedWithAnAccountBeforeResultsKeptTheirSlotsIsReplayed() {
        payUnderATagOfTheFirstReleases(shop);
    }

    @Test
    void aKeyThatHadAnotherTagBeforeResultsKeptTheirSlotsIsReplayed() {
        payUnderATagOfTheFirstReleases(account("basket", LOSER));
    }

    @Test
    void aKeyThatHadAnotherTagIsReplayedThoughItsSlotMovesAfterTheMending() {
        String tag = account("basket", LOSER);
        TransactionId paid = loseAReservationOfTheFirstReleases(tag);
        mend();
        move(SlotMap.slotOf(tag), THIRD);
        world.restart(THIRD);
        assertThat(applied("{" + tag + "}order", payment).position()).isEqualTo(paid.position());
        assertThat(applied("{" + tag + "}another", payment).position()).isNotEqualTo(paid.position());
        assertThat(balance(shop)).isEqualTo(200);
        world.age(33 * 86_400 * SECOND);
        applied("{" + tag + "}order", payment);
        assertThat(balance(shop)).isEqualTo(300);
    }

    @Test
    void aKeyThatHadAnotherTagIsReplayedThoughADeposedLeaderReservedItAgain() {
        String tag = account("basket", LOSER);
        open(RuleVersion.V0_2);
        TransactionId paid = applied("{" + tag + "}order", payment);
        loser.deposeAfter(surviving, SECOND, _ -> true);
        world.follow(RuleVersion.LATEST);
        mend();
        assertThat(applied("{" + tag + "}order", payment).position()).isEqualTo(paid.position());
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5", "V0_6"})
    void aPayoutIsNotRefusedForLackOfWhatTheHomeHasForgotten(RuleVersion version) {
        open(version);
        applied(key, payment);
        loser.loseAllBut(surviving);
        endDoubtOnly();
        Operation payout = new Operation.Transfer(shop, "funding:USD", 100, USD, Metadata.NONE);
        assertUnavailable(gateway.submit(key("payout"), payout));
        assertUnavailable(gateway.submit("{" + ann + "}payout", payout));
        mend();
        applied(key("payout"), payout);
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5", "V0_6"})
    void aRestoredLedgerFinishesTheMending(RuleVersion version) {
        open(version);
        applied(key, payment);
        loser.loseAllBut(surviving);
        endDoubtOnly();
        restore();
        assertUnavailable(gateway.account(shop));
        mend();
        assertThat(balance(shop)).isEqualTo(100);
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_4", "V0_5", "V0_6"})
    void aRestoredLedgerMovesSlotsAndMendsItsOwnFirstLoss(RuleVersion version) {
        open(version);
        loser.loseAllBut(surviving);
        mend();
        restore();
        world.endBackfills();
        world.await(gateway.moveSlots(0, 1, THIRD));
        surviving = loser.entries();
        TransactionId paid = applied(key, payment);
        loser.loseAllBut(surviving);
        mend();
        assertThat(applied(key, payment)).isEqualTo(paid);
        assertThat(balance(shop)).isEqualTo(100);
    }

    /** Returns the id that the payment had before. */
    private TransactionId payAgainAfterARestore() {
        List<Integer> backup = world.shards.stream().map(SimulatedShard::entries).toList();
        TransactionId lost = applied(key, payment);
        IntStream.range(0, backup.size()).forEach(shard -> world.shards.get(shard).goBackTo(backup.get(shard)));
        world.pass(2 * SECOND);
        applied(key, payment);
        surviving = loser.entries();
        return lost;
    }

    private void mendWithNoCommittedTime(int forcedQuorums) {
        tend(IntStream.range(0, world.shards.size()).mapToObj(shard -> {
            Janitor janitor = new Janitor(gateway, shard);
            janitor.noteForcedQuorums(shard == LOSER ? forcedQuorums : 0);
            return janitor;
        }).toList());
    }

    private void payUnderATagOfTheFirstReleases(String tag) {
        TransactionId paid = loseAReservationOfTheFirstReleases(tag);
        mend();
        assertThat(applied("{" + tag + "}order", payment).position()).isEqualTo(paid.position());
    }

    private TransactionId loseAReservationOfTheFirstReleases(String tag) {
        open(RuleVersion.V0_2);
        TransactionId paid = applied("{" + tag + "}order", payment);
        world.follow(RuleVersion.LATEST);
        loser.loseAllBut(surviving);
        return paid;
    }
}
