package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.shard.state.RuleVersion;

/** Refunds, voids, reversals and all transactions from before 0.4.0 do not tell their key's tag, and a mending must not guess it. */
final class GuessedTagTest extends ForcedLedger {
    enum Kind {
        REFUND, VOID, REVERSAL
    }

    private static final long DAY = 86_400 * SECOND;

    private final String cy = account("cy", LOSER);
    private final Operation ofCy = new Operation.Transfer(cy, shop, 100, USD, Metadata.NONE);
    private final String basket = account("basket", LOSER);
    private final String tagged = taggedWith(basket);
    private final String taggedElsewhere = "{" + account("basket", THIRD) + "}order";

    @Test
    void aRefundThatARivalMadeAgainIsReplayed() {
        assertRefundedOnce(RuleVersion.V0_5, false, false);
    }

    @ParameterizedTest
    @CsvSource({"V0_3,false", "V0_3,true", "V0_5,false", "V0_5,true"})
    void aRefundThatIsNotKnownToBeCommittedIsReplayedAfterARival(RuleVersion ofThePayment,
            boolean losesTheReservation) {
        assertRefundedOnce(ofThePayment, true, losesTheReservation);
    }

    /** The tag is none of the accounts. All shards are forced, as when two of three nodes are lost, so no rival is ruled out. */
    @ParameterizedTest
    @CsvSource({"REFUND,V0_3", "REFUND,V0_4", "VOID,V0_3", "VOID,V0_4", "REVERSAL,V0_3", "REVERSAL,V0_4"})
    void aTaggedKeyOfAnOlderReleaseIsReplayed(Kind kind, RuleVersion madeBy) {
        open(madeBy);
        Operation operation = prepare(kind);
        TransactionId made = inTwoSteps(operation);
        world.follow(RuleVersion.V0_4);
        forceAllLater();
        assertThat(world.await(gateway.cases(true, null, 10)).toString()).doesNotContain("STRANDED_SLOTS");
        assertThat(world.await(Janitor.hasMended(gateway, LOSER))).isTrue();
        assertThat(applied(tagged, operation)).isEqualTo(made);
    }

    @ParameterizedTest
    @EnumSource
    void aTaggedKeyIsNotReservedInAnotherSlot(Kind kind) {
        open(RuleVersion.LATEST);
        inTwoSteps(prepare(kind));
        forceAllLater();
        assertThat(world.await(Janitor.hasMended(gateway, LOSER))).isTrue();
        assertThat(loser.commands()).noneMatch(Command.Restate.class::isInstance);
    }

    /** The slot left, the rival renewed the reservation there, and the slot returned. Only that reservation still tells the tag. */
    @ParameterizedTest
    @EnumSource
    void aTaggedKeyThatARivalRenewedLeadsToItsFirstResult(Kind kind) {
        assertRenewedKeyIsReplayed(kind, false);
    }

    @Test
    void aRenewedKeyThatAMendingTookForPlainLeadsToItsFirstResult() {
        assertRenewedKeyIsReplayed(Kind.REFUND, true);
    }

    @Test
    void aKeyThatLostItsReservationWhileARivalServedPaysOnce() {
        assertPaidOnceAfterAMove(false);
    }

    @Test
    void aKeyWithALostReservationPaysOnceThoughAMoveBroughtAGuess() {
        assertPaidOnceAfterAMove(true);
    }

    @Test
    void aTagThatMayBeAGuessStillCounts() {
        TransactionId made = payUnderATagLikeAGuess();
        forceAllLater();
        assertThat(applied(taggedWith(cy), ofCy)).isEqualTo(made);
        assertThat(balance(cy)).isEqualTo(FUNDS - 100);
    }

    /** The first mending gives the key a reservation in the plain slot, which outlives the true one. */
    @Test
    void theNextUseOfAKeyWithAGuessedReservationIsNoContradiction() {
        TransactionId made = payUnderATagLikeAGuess();
        world.pass(20 * DAY);
        forceAllLater();
        world.age(13 * DAY);
        TransactionId next = applied(taggedWith(cy), ofCy);
        assertThat(next).isNotEqualTo(made);
        forceAllLater();
        assertThat(applied(taggedWith(cy), ofCy)).isEqualTo(next);
        assertThat(world.await(gateway.cases(true, null, 10)).toString()).doesNotContain("CONTRADICTION");
    }

    /** No move brought the first, and no search guesses for the second. */
    @ParameterizedTest
    @EnumSource(names = {"V0_3", "V0_4"})
    void aKeyWhoseTagCannotBeAGuessIsReplayed(RuleVersion madeBy) {
        open(madeBy);
        Operation refund = prepare(Kind.REFUND);
        node.takesTwoSteps = true;
        TransactionId made = applied(taggedWith(shop), refund);
        node.takesTwoSteps = false;
        world.follow(RuleVersion.V0_4);
        if (madeBy == RuleVersion.V0_4) {
            move(SlotMap.slotOf(shop), THIRD);
            move(SlotMap.slotOf(shop), LOSER);
        }
        forceAllLater();
        assertThat(world.await(Janitor.hasMended(gateway, LOSER))).isTrue();
        assertThat(applied(taggedWith(shop), refund)).isEqualTo(made);
    }

    @ParameterizedTest
    @EnumSource(names = {"V0_2", "V0_3"})
    void anOldKeyWithATagOnAnotherShardKeepsNoShardWaiting(RuleVersion madeBy) {
        open(madeBy);
        TransactionId made = applied(taggedElsewhere, deposit);
        world.follow(RuleVersion.V0_4);
        forceAllLater();
        assertThat(world.await(Janitor.hasMended(gateway, LOSER))).isTrue();
        assertThat(applied(taggedElsewhere, deposit)).isEqualTo(made);
    }

    private void assertRenewedKeyIsReplayed(Kind kind, boolean isGuessed) {
        open(RuleVersion.V0_5);
        Operation operation = prepare(kind);
        TransactionId made = inTwoSteps(operation);
        int unexecuted = loser.entries() - 1;
        if (isGuessed) {
            world.shards.get(SURVIVOR).force();
            mend();
        }
        Runnable forceTheRival = loser.keepRival();
        loser.loseAllBut(unexecuted);
        mend();
        move(SlotMap.slotOf(basket), THIRD);
        assertThat(applied(tagged, operation)).isNotEqualTo(made);
        move(SlotMap.slotOf(basket), LOSER);
        forceTheRival.run();
        upgrade();
        mend();
        mend();
        assertThat(applied(tagged, operation)).isEqualTo(made);
    }

    /** The true tag is the payer, whose slot leaves and comes back. */
    private TransactionId payUnderATagLikeAGuess() {
        open(RuleVersion.V0_3);
        world.await(gateway.createAccount(new AccountDefinition(cy, AccountKind.CUSTOMER, USD, FUNDS, 0)));
        TransactionId made = applied(taggedWith(cy), ofCy);
        world.follow(RuleVersion.LATEST);
        world.endBackfills();
        move(SlotMap.slotOf(cy), THIRD);
        move(SlotMap.slotOf(cy), LOSER);
        return made;
    }

    /** A mending of the payee's home guesses that a key from before 0.4.0 was tagged with the payee, whose slot then moves. */
    private void assertPaidOnceAfterAMove(boolean bringsAGuess) {
        open(RuleVersion.V0_3);
        String payee = account("payee", THIRD);
        world.await(gateway.createAccount(new AccountDefinition(cy, AccountKind.CUSTOMER, USD, FUNDS, 0)));
        world.await(gateway.createAccount(new AccountDefinition(payee, AccountKind.MERCHANT, USD, 0, 0)));
        surviving = loser.entries();
        int unreserved = world.shards.get(SURVIVOR).entries();
        String plain = plainKey("transfer");
        Operation transfer = new Operation.Transfer(cy, payee, 100, USD, Metadata.NONE);
        applied(plain, transfer);
        world.follow(RuleVersion.V0_5);
        if (bringsAGuess) world.shards.get(THIRD).force();
        mend();
        move(SlotMap.slotOf(payee), LOSER);
        Runnable forceTheRival = loser.keepRival();
        loser.loseAllBut(surviving);
        world.shards.get(SURVIVOR).loseAllBut(unreserved);
        mend();
        forceTheRival.run();
        upgrade();
        mend();
        mend();
        applied(plain, transfer);
        assertThat(balance(cy)).isEqualTo(FUNDS - 100);
    }

    /** Without its tag, the key would be the survivor's. */
    private String taggedWith(String account) {
        return name("{" + account + "}", text -> world.genesis
                .shardOf(KeyHash.untaggedSlot(KeyHash.of(Hashes.sha256(), text).digest())) == SURVIVOR);
    }

    private String plainKey(String prefix) {
        return name(prefix, text -> world.genesis.shardOf(KeyHash.of(Hashes.sha256(), text).slot()) == SURVIVOR);
    }

    /** No search for lost reservations goes back as far as the key. */
    private void forceAllLater() {
        mend();
        world.shards.forEach(shard -> shard.loseAllBut(shard.entries()));
        mend();
    }

    /** A gateway of 0.5.0 took two steps while the cluster grew, and the result then has a row of its own. */
    private TransactionId inTwoSteps(Operation operation) {
        node.takesTwoSteps = true;
        TransactionId made = applied(tagged, operation);
        node.takesTwoSteps = false;
        return made;
    }

    private Operation prepare(Kind kind) {
        world.await(gateway.createAccount(new AccountDefinition(cy, AccountKind.CUSTOMER, USD, FUNDS, 0)));
        return switch (kind) {
            case REFUND -> {
                TransactionId paid = applied(key, new Operation.Payment(cy, shop, 100, 0, USD, Metadata.NONE));
                world.await(gateway.notify(paid, Fact.SUCCEEDED));
                yield new Operation.Refund(paid, "", 10, Metadata.NONE);
            }
            case VOID ->
                new Operation.Release(applied(key, new Operation.Hold(cy, shop, 100, USD, 3600, Metadata.NONE)));
            case REVERSAL -> new Operation.Reversal(applied(key, deposit), Metadata.NONE);
        };
    }

    private void assertRefundedOnce(RuleVersion ofThePayment, boolean isInTheTail, boolean losesTheReservation) {
        open(ofThePayment);
        Operation refund = prepare(Kind.REFUND);
        world.follow(RuleVersion.V0_5);
        world.pass(SECOND);
        long committed = world.await(gateway.tick(LOSER));
        world.pass(SECOND);
        surviving = loser.entries();
        int unreserved = world.shards.get(SURVIVOR).entries();
        String plain = plainKey("refund");
        TransactionId made = applied(plain, refund);
        Runnable forceTheRival = loser.keepRival();
        loser.loseAllBut(surviving);
        if (losesTheReservation) world.shards.get(SURVIVOR).loseAllBut(unreserved);
        mend();
        if (!losesTheReservation) applied(plain, refund);
        forceTheRival.run();
        upgrade();
        List<Janitor> janitors = new ArrayList<>(janitors());
        if (isInTheTail) {
            janitors.set(LOSER, new Janitor(gateway, LOSER));
            janitors.get(LOSER).noteForcedQuorums(1);
            janitors.get(LOSER).noteSoundUntil(committed);
        }
        tend(janitors);
        assertThat(applied(plain, refund)).isEqualTo(made);
        assertThat(balance(shop)).isEqualTo(90);
    }
}
