package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.AccountStatus;
import org.payledger.ledger.model.IfShort;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Refusal;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.ShardStatus;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Consignment;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Resending;
import org.payledger.ledger.shard.state.RuleVersion;

/** From a loss until the operator's word, no answer can contradict a lost success for good. */
final class ResendingTest extends ForcedLedger {
    @Test
    void aPayoutWaitsForItsAmountAndItsFunds() {
        losePayout();
        assertPutOff("payout", payout(null), "add `exactly`");
        assertPutOff("payout", payout(5L), "insufficient_funds for " + shop);
        assertThat(world.await(gateway.findByKey("payout"))).isEmpty();
        applied("deposit", deposit);
        applied("later", deposit);
        var id = applied("payout", payout(5L));
        assertThat(applied("payout", payout(null))).isEqualTo(id);
        assertThat(balance(shop)).isEqualTo(5);
    }

    @Test
    void aShardThatLostNothingChoosesNoAmountEither() {
        losePayout();
        applied("later", deposit);
        int slot = SlotMap.slotOf(shop);
        gateway = new Gateway(world.newPort(), world.rules, () -> world.genesis.assign(slot, slot + 1, THIRD));
        assertPutOff(key, payout(null), "add `exactly`");
    }

    @Test
    void aPaymentWaitsForItsAccount() {
        open(RuleVersion.LATEST);
        Operation purchase = new Operation.Payment(bob.id(), shop, 10, 0, USD, Metadata.NONE);
        world.await(gateway.createAccount(bob));
        applied(key, purchase);
        lose();
        assertPutOff(key, purchase, "account_not_found");
        world.await(gateway.createAccount(bob));
        applied(key, purchase);
    }

    @Test
    void aPayoutWaitsForTheLostEndOfABlock() {
        open(RuleVersion.LATEST);
        applied("deposit", deposit);
        applied("block", new Operation.Update(shop, AccountStatus.DEBITS_BLOCKED, Metadata.NONE));
        surviving = loser.entries();
        Operation unblock = new Operation.Update(shop, AccountStatus.ACTIVE, Metadata.NONE);
        applied("unblock", unblock);
        lose();
        assertPutOff(key, payout(5L), "account_blocked");
        applied("unblock", unblock);
        applied(key, payout(5L));
    }

    @Test
    void afterTheEndAmountsAreChosenAndRefusalsAreFinal() {
        losePayout();
        assertPutOff("payout", payout(5L), "insufficient_funds");
        assertPutOff("new", payout(null), "add `exactly`");
        assertThat(world.await(gateway.endResending())).isTrue();
        mend();
        assertThat(world.await(gateway.endResending())).isFalse();
        assertThat(world.await(gateway.submit("payout", payout(5L))))
                .isEqualTo(new Outcome.Refused<>(new Refusal(Refusal.Reason.INSUFFICIENT_FUNDS, shop), false));
        applied("later", deposit);
        applied("new", payout(null));
        assertThat(balance(shop)).isZero();
    }

    @Test
    void theEndWaitsForTheMending() {
        open(RuleVersion.LATEST);
        loser.loseAllBut(surviving);
        assertThatThrownBy(() -> world.await(gateway.endResending())).hasMessageContaining("is recovering");
    }

    @Test
    void aLateEndDoesNotCoverALaterLoss() {
        losePayout();
        Command late = new Command.SetRegister(Resending.REGISTER,
                world.await(gateway.register(THIRD, Resending.REGISTER)).version(), new byte[0]);
        surviving = loser.entries();
        lose();
        world.send(THIRD, late);
        assertThat(world.await(gateway.statuses())).extracting(ShardStatus::awaitsResending).containsOnly(true);
    }

    @Test
    void aShardThatIsAddedLaterHearsOfItWithItsSlots() {
        var grown = new World(1, LedgerRules.defaults(1), 1, 1);
        Gateway first = grown.newGateway();
        grown.await(first.createAccount(new AccountDefinition(shop, AccountKind.MERCHANT, USD, 7, 0)));
        grown.send(0, Resending.begin(Register.UNSET));
        grown.await(first.moveSlots(0, SlotMap.SLOTS, 1));
        grown.adoptMove(0, SlotMap.SLOTS, 1);
        Gateway second = grown.newGateway();
        assertThatThrownBy(() -> grown.await(second.submit(key, payout(null)))).hasMessageContaining("add `exactly`");
        grown.await(second.endResending());
        assertThat(grown.await(second.submit(key, payout(null)))).isInstanceOf(Outcome.Applied.class);
    }

    @Test
    void aPaymentIsNotRefusedForGoodBeforeItsFunds() {
        open(RuleVersion.LATEST);
        world.await(gateway.createAccount(bob));
        surviving = loser.entries();
        applied("top-up", new Operation.Transfer("funding:USD", bob.id(), 50, USD, Metadata.NONE));
        Operation purchase = new Operation.Payment(bob.id(), shop, 100, 0, USD, Metadata.NONE);
        applied(key, purchase);
        lose();
        assertPutOff(key, purchase, "insufficient_funds");
        applied("top-up", new Operation.Transfer("funding:USD", bob.id(), 50, USD, Metadata.NONE));
        applied(key, purchase);
        assertThat(balance(shop)).isEqualTo(100);
    }

    @Test
    void aHoldThatLacksFundsIsRefusedOnlyAfterTheEnd() {
        losePayout();
        Operation hold = new Operation.Hold(ann, shop, FUNDS + 1, USD, 60, Metadata.NONE);
        assertPutOff(key, hold, "insufficient_funds");
        world.await(gateway.endResending());
        assertThat(world.await(gateway.submit(key, hold)))
                .isEqualTo(new Outcome.Refused<>(new Refusal(Refusal.Reason.INSUFFICIENT_FUNDS, ann), false));
    }

    @Test
    void aPageOfAMoveThatWasPackedBeforeTheEndDoesNotUndoIt() {
        open(RuleVersion.LATEST);
        world.send(LOSER, Resending.begin(Register.UNSET));
        int slot = slot();
        Move move = ((Reply.Moving) world.send(LOSER, new Command.BeginMove(slot, slot + 1, THIRD))).move();
        var homes = (Reply.Parcels) world.send(LOSER, new Command.Pack(move, new byte[0]));
        var page = (Reply.Parcels) world.ask(LOSER, new Query.Packed(move, new byte[0]));
        assertThat(page.parcels()).hasAtLeastOneElementOfType(Parcel.OfResending.class);
        byte[] all = ((Reply.More) world.ask(THIRD, new Query.NextToDiscard(move))).cursor();
        long attempt = ((Reply.Expected) world.send(THIRD, new Command.Expect(move, all))).attempt();
        assertThat(world.await(gateway.endResending())).isTrue();
        assertThat(world.send(THIRD,
                new Command.Unpack(move, page.parcels(), new Consignment(attempt, 0, homes.handover()))))
                .isEqualTo(Reply.OK);
        assertThat(world.await(gateway.statuses())).extracting(ShardStatus::awaitsResending).containsOnlyNulls();
    }

    private void losePayout() {
        open(RuleVersion.LATEST);
        applied("deposit", deposit);
        applied("payout", payout(null));
        lose();
    }

    private void lose() {
        loser.loseAllBut(surviving);
        mend();
    }

    private Operation payout(@Nullable Long exactly) {
        return new Operation.Transfer(shop, "funding:USD", 1000, USD, Metadata.NONE, IfShort.MOVE_LESS, exactly);
    }

    private void assertPutOff(String name, Operation operation, String why) {
        assertThatThrownBy(() -> world.await(gateway.submit(name, operation))).isInstanceOf(Unavailable.class)
                .hasMessageContainingAll(why, "end-resending");
    }
}
