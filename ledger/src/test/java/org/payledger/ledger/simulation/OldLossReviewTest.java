package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.shard.state.RuleVersion;

/** An older release has obeyed force requests that this one declines, and has ended their mending before the upgrade. */
final class OldLossReviewTest extends ForcedLedger {
    private final Operation otherBody = new Operation.Transfer("funding:USD", shop, 7, USD, Metadata.NONE);

    @Test
    void aKeyFindsItsPaymentThoughALostReservationHadReturnedWithItsSlot() {
        TransactionId paid = bringBackALostReservationOf(deposit);
        assertThat(world.await(gateway.findByKey(key))).isPresent();
        assertThat(applied(key, deposit)).isEqualTo(paid);
    }

    @Test
    void aLostReservationOfAnotherBodyDoesNotPayBesideTheKeysPayment() {
        TransactionId paid = bringBackALostReservationOf(otherBody);
        assertRefused(world.await(gateway.submit(key, otherBody)), Refusal.Reason.IDEMPOTENCY_KEY_REUSED);
        assertThat(applied(key, deposit)).isEqualTo(paid);
        assertThat(balance(shop)).isEqualTo(10);
    }

    @Test
    void untilTheReviewHasEndedOnlyAKeyWithSuchAReservationWaits() {
        TransactionId paid = upgradeWithALostReservationOf(otherBody);
        assertUnavailable(gateway.submit(key, otherBody));
        assertThat(balance(shop)).isEqualTo(10);
        applied(key("first"), deposit);
        applied(name("new", text -> KeyHash.of(Hashes.sha256(), text).slot() == slot()), deposit);
        mend();
        assertRefused(world.await(gateway.submit(key, otherBody)), Refusal.Reason.IDEMPOTENCY_KEY_REUSED);
        assertThat(applied(key, deposit)).isEqualTo(paid);
        assertThat(balance(shop)).isEqualTo(15);
    }

    /** The test takes the reservation away, as a mending before 0.5.0 could have missed it. */
    @Test
    void aKeyThatIsLeftWithNoReservationPaysOnceMoreBeforeTheReviewWhichListsIt() {
        open(RuleVersion.V0_5);
        String tagged = "{" + ann + "}order";
        int unreserved = world.shards.get(SURVIVOR).entries();
        applied(tagged, deposit);
        world.shards.get(SURVIVOR).goBackTo(unreserved);
        loser.loseAllBut(loser.entries());
        mend();
        upgrade();
        world.await(gateway.submit(tagged, deposit).handle((_, _) -> true));
        assertThat(balance(shop)).isEqualTo(10);
        mend();
        assertThat(listed()).singleElement().matches(only -> only.raised().detail().contains("paid again"));
        applied(tagged, deposit);
        assertThat(balance(shop)).isEqualTo(10);
    }

    @Test
    void aLostReservationDoesNotPayAfterItsSlotHasGoneOnToThePaymentsShard() {
        TransactionId paid = bringBackALostReservationOf(deposit);
        move(slot(), LOSER);
        assertThat(applied(key, deposit)).isEqualTo(paid);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keysThatPaidTwiceStayListedThoughOtherShardsLoseTheListing(boolean losesAfterTheUpgrade) {
        open(RuleVersion.V0_5);
        List<String> keys = IntStream.range(0, 8).mapToObj(i -> key("order" + i)).toList();
        keys.forEach(each -> applied(each, deposit));
        Runnable forceTheRival = loseAndMend();
        move(SlotMap.slotOf(shop), THIRD);
        keys.forEach(each -> world.await(world.newGateway().submit(each, deposit)));
        forceTheRival.run();
        if (losesAfterTheUpgrade) upgrade();
        List<Integer> unlisted = world.shards.stream().map(SimulatedShard::entries).toList();
        mend();
        for (int shard : List.of(SURVIVOR, THIRD)) {
            world.shards.get(shard).loseAllBut(unlisted.get(shard));
            mend();
        }
        upgrade();
        mend();
        assertThat(listed()).hasSameSizeAs(keys).allMatch(each -> each.raised().detail().contains("paid again"));
    }

    @Test
    void aKeyThatAnOperatorHasDealtWithIsNotListedAgain() {
        open(RuleVersion.V0_5);
        applied(key, deposit);
        Runnable forceTheRival = loseAndMend();
        move(SlotMap.slotOf(shop), THIRD);
        world.await(world.newGateway().submit(key, deposit));
        forceTheRival.run();
        mend();
        Case.Listed first = listed().getFirst();
        world.send(first.shard(), new Command.CloseCase(first.digest(), "reversed"));
        upgrade();
        mend();
        assertThat(listed()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOpeningBalanceThatARivalBroughtBackIsNotPaidAgain(boolean movesBetweenTheForceRequests) {
        open(RuleVersion.V0_5);
        world.await(gateway.createAccount(bob));
        if (!movesBetweenTheForceRequests) move(SlotMap.slotOf(bob.id()), THIRD);
        Runnable forceTheRival = loseAndMend();
        if (movesBetweenTheForceRequests) move(SlotMap.slotOf(bob.id()), THIRD);
        finishAndUpgrade(forceTheRival);

        var richer = new AccountDefinition(bob.id(), bob.kind(), USD, bob.openingBalance() + 1, 0);
        assertRefused(world.await(gateway.createAccount(richer)), Refusal.Reason.ACCOUNT_EXISTS);
        assertThat(world.await(gateway.createAccount(bob))).isEqualTo(new Outcome.Applied<>(bob, true));
        assertThat(balance(bob.id())).isEqualTo(bob.openingBalance());
        assertThat(listed()).isEmpty();
    }

    @Test
    void anOpeningBalanceThatWasPaidTwiceIsListed() {
        open(RuleVersion.V0_5);
        world.await(gateway.createAccount(bob));
        Runnable forceTheRival = loseAndMend();
        move(SlotMap.slotOf(bob.id()), THIRD);
        world.await(gateway.createAccount(bob));
        finishAndUpgrade(forceTheRival);
        assertThat(listed()).singleElement().satisfies(only -> {
            assertThat(only.raised().subject()).isEqualTo(bob.id());
            assertThat(only.raised().detail()).contains("opening balance");
        });
    }

    /** A deposed leader pays the key. Its successor's reservation goes to two more shards, and the first of those alone keeps it. */
    private TransactionId upgradeWithALostReservationOf(Operation lostBody) {
        open(RuleVersion.V0_5);
        applied(key("first"), deposit);
        surviving = loser.entries();
        TransactionId paid = applied(key, deposit);
        SimulatedShard.Copy deposed = loser.copy(loser.entries());
        loser.goBackTo(surviving);
        applied(key, lostBody);
        SimulatedShard third = world.shards.get(THIRD);
        int beforeArrival = third.entries();
        move(slot(), SURVIVOR);
        move(slot(), THIRD);
        deposed.takeOver();
        loser.force();
        third.loseAllBut(beforeArrival);
        mend();
        assertThat(applied(key, deposit)).isEqualTo(paid);
        move(slot(), SURVIVOR);
        assertThat(world.await(gateway.findByKey(key))).as("the key before the upgrade").isEmpty();
        upgrade();
        return paid;
    }

    private TransactionId bringBackALostReservationOf(Operation lostBody) {
        TransactionId paid = upgradeWithALostReservationOf(lostBody);
        mend();
        return paid;
    }

    private Runnable loseAndMend() {
        Runnable forceTheRival = loser.keepRival();
        loser.loseAllBut(surviving);
        mend();
        return forceTheRival;
    }

    private void finishAndUpgrade(Runnable forceTheRival) {
        forceTheRival.run();
        mend();
        upgrade();
        mend();
    }

    private List<Case.Listed> listed() {
        return world.await(gateway.cases(true, null, 100)).data();
    }

    private static void assertRefused(Outcome<?> outcome, Refusal.Reason reason) {
        assertThat(outcome).isInstanceOfSatisfying(Outcome.Refused.class,
                refused -> assertThat(refused.refusal().reason()).isEqualTo(reason));
    }
}
