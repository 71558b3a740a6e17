package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Fingerprints;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.Register;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Consignment;
import org.payledger.ledger.protocol.Doubt;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Forcing;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.protocol.KeyReservation;
import org.payledger.ledger.protocol.Mended;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RuleVersion;

/** Rare force requests of events around a judged force request, which the random stories need many seeds for, or are too small for. */
final class MilestonesTest extends ForcedLedger {
    private final SimulatedShard survivor = world.shards.get(SURVIVOR);
    private final SimulatedShard third = world.shards.get(THIRD);

    @Test
    void aCommittedTailIsKeptThoughItsKeysSlotArrivedInAnotherCopysTail() {
        open(RuleVersion.LATEST);
        int unpaid = survivor.entries();
        TransactionId paid = applied(key, payment);
        world.await(gateway.tick(THIRD));
        int unmoved = third.entries();
        move(slot(), THIRD);
        assertThat(world.requestForce(Map.of(SURVIVOR, unpaid, THIRD, unmoved))).isEmpty();
        mend();
        assertThat(balance(shop)).isEqualTo(100);
        assertThat(applied(key, payment)).isEqualTo(paid);
    }

    /** Release 0.3.0 noted no handover, and the slot's first owner never had the reservation. */
    @Test
    void aCommittedTailIsKeptThoughItsKeysSlotIsInAnUnfinishedMoveOfTheFirstReleases() {
        open(RuleVersion.V0_3);
        String tag = account("basket", THIRD);
        int unpaid = survivor.entries();
        applied("{" + tag + "}order", payment);
        int slot = SlotMap.slotOf(tag);
        Move move = ((Reply.Moving) world.send(THIRD, new Command.BeginMove(slot, slot + 1, LOSER))).move();
        world.send(THIRD, new Command.Pack(move, new byte[0]));
        upgrade();
        assertThat(world.requestForce(Map.of(SURVIVOR, unpaid))).isEmpty();
        mend();
        assertThat(balance(shop)).isEqualTo(100);
    }

    /** No mending brings back the reservation of a refusal from before cluster version 5, so its key may pay elsewhere. */
    @ParameterizedTest
    @CsvSource({"false," + SURVIVOR, "true," + SURVIVOR, "true," + THIRD})
    void anOldRefusalThatHasLostItsReservationCutsNoCommittedTail(boolean isKeyUsedAgain, int forced) {
        open(RuleVersion.V0_4);
        String kiosk = account("kiosk", THIRD);
        world.await(gateway.createAccount(new AccountDefinition(kiosk, AccountKind.CUSTOMER, USD, FUNDS, 0)));
        int known = world.shards.get(forced).entries();
        Operation overdraft = new Operation.Transfer(ann, "funding:USD", FUNDS + 1, USD, Metadata.NONE);
        assertThat(world.await(gateway.submit(key, overdraft))).isInstanceOf(Outcome.Refused.class);
        applied("{" + ann + "}order", payment);
        upgrade();
        loser.loseAllBut(surviving);
        mend();
        applied(isKeyUsedAgain ? key : key("other"), new Operation.Payment(kiosk, shop, 7, 0, USD, Metadata.NONE));
        assertThat(world.requestForce(Map.of(forced, known))).isEmpty();
        mend();
        assertThat(balance(shop)).isEqualTo(107);
    }

    @Test
    void aDeposedLeadersOwnHandoverDoesNotPassForTheCommittedOne() {
        open(RuleVersion.LATEST);
        Move move = beginMove(SlotMap.slotOf(bob.id()));
        world.await(gateway.createAccount(bob));
        move(move.from(), THIRD);
        loser.goBackTo(surviving);
        world.send(LOSER, new Command.Pack(move, new byte[0]));
        assertThat(world.requestForce(Map.of(LOSER, surviving)).orElse("obeyed")).contains("lacks the handover");
    }

    @Test
    void aCopyIsDeclinedIfItRemembersAMoveThatARunningShardHasLost() {
        open(RuleVersion.LATEST);
        move(SlotMap.slotOf(shop), THIRD);
        loser.goBackTo(surviving);
        assertThat(world.requestForce(Map.of(THIRD, third.entries())).orElse("obeyed"))
                .contains("shard 0 runs without");
    }

    @Test
    void shardsThatAreForcedTogetherRememberEachOthersForcedQuorums() {
        open(RuleVersion.LATEST);
        SimulatedShard.Copy rival = loser.copy(surviving);
        assertThat(world.requestForce(Map.of(LOSER, surviving, SURVIVOR, survivor.entries()))).isEmpty();
        assertDeclined(rival, "lacks an earlier forced quorum");
    }

    /** The target has copied a reservation that the source then loses, and that is later than the one which paid. */
    @Test
    void aTargetDiscardsTheReservationsThatItCopiedBeforeItsSourceWasForced() {
        open(RuleVersion.LATEST);
        applied(key("first"), deposit);
        Move move = beginMove(slot());
        applied(key, deposit);
        Parcel later = new Parcel.OfReservation(KeyHash.of(Hashes.sha256(), key),
                new KeyReservation(Fingerprints.of(Hashes.sha256(), deposit), LOSER, loser.date() + 1));
        world.send(THIRD, new Command.Unpack(move, List.of(later), new Consignment(expect(move), 0, null)));
        loser.loseAllBut(loser.entries());
        mend();
        mend();
        applied(key, deposit);
        assertThat(balance(shop)).isEqualTo(10);
    }

    /** A deposed leader hands the key's slot over, while its successor goes on serving it. */
    @Test
    void aForcedSourceSendsNoSlotsUntilItHasSearchedForTheirReservations() {
        open(RuleVersion.LATEST);
        Move move = beginMove(slot());
        SimulatedShard.Copy deposed = loser.copy(surviving);
        deposed.logAlone(List.of(Frames.of(new Command.Pack(move, new byte[0]))), loser.date());
        TransactionId paid = applied(key, payment);
        deposed.takeOver();
        assertThat(world.requestForce(Map.of(LOSER, surviving))).isEmpty();
        PausingPort port = new PausingPort(world);
        port.neverHear(SURVIVOR);
        Janitor stalled = new Janitor(new Gateway(port, world.rules, world::map), LOSER);
        loser.inform(stalled);
        tend(List.of(stalled));
        gateway.submit(key, payment);
        world.pass(10 * SECOND);
        mend();
        assertThat(balance(ann)).isEqualTo(FUNDS - 100);
        assertThat(third.shard().milestones().moves().slots().shardOf(slot())).isEqualTo(THIRD);
        assertThat(applied(key, payment)).isEqualTo(paid);
    }

    @Test
    void aTargetTakesNoSlotsWhileItLacksAPage() {
        open(RuleVersion.LATEST);
        Move move = beginMove(slot());
        var source = (Reply.Doubting) world.ask(LOSER, new Query.Doubts());
        assertThat(world.send(THIRD, new Command.Accept(move, 0, source, new Consignment(expect(move), 1, null))))
                .isEqualTo(Reply.OUTDATED);
    }

    /** An older release lost the wider move when only its reservations had been copied. */
    @Test
    void theHomesOfANamedHandoverAreNoEvidenceOfAnAbandonedMove() {
        open(RuleVersion.V0_5);
        int slot = SlotMap.slotOf(shop);
        world.send(THIRD, new Command.Unpack(new Move(slot, slot + 2, LOSER, THIRD, loser.date()), List.of(), null));
        upgrade();
        Move move = beginMove(slot);
        var page = (Reply.Parcels) world.send(LOSER, new Command.Pack(move, new byte[0]));
        world.send(THIRD, new Command.Unpack(move, page.parcels(), new Consignment(expect(move), 0, page.handover())));
        assertThat(world.requestForce(Map.of(LOSER, loser.entries()))).isEmpty();
        mend();
        applied(key, payment);
        assertThat(balance(shop)).isEqualTo(100);
    }

    /** It missed the account's creation and its move, and is sent a step for its part and then one for its home. */
    @Test
    void anOldDeposedLeaderWithOnlyAPartOfAnAccountDoesNotActAsItsHome() {
        open(RuleVersion.V0_3);
        world.await(gateway.createAccount(bob));
        Operation both = new Operation.Legs(
                List.of(new Leg(ann, USD, -9), new Leg(bob.id(), USD, -1), new Leg(shop, USD, 10)),
                Metadata.NONE);
        applied("{" + ann + "}both", both);
        Command ask = loser.commands().filter(Command.Ask.class::isInstance).findFirst().orElseThrow();
        loser.goBackTo(surviving);
        world.send(LOSER, new Command.Execute(KeyHash.of(Hashes.sha256(), key), loser.date(),
                new Operation.Transfer(bob.id(), shop, 1, USD, Metadata.NONE), List.of(),
                List.of(new Evidence.Opening(bob.id(), LOSER, bob.kind(), USD, 1, 1))));
        assertThat(world.send(LOSER, ask)).isEqualTo(Reply.LATER);
        assertThat(world.send(LOSER, new Command.Join(bob.id(), THIRD))).isEqualTo(Reply.LATER);
        assertThat(world.send(LOSER, new Command.Invite(bob.id(), THIRD))).isEqualTo(Reply.ABSENT);
    }

    private Move beginMove(int slot) {
        Move move = ((Reply.Moving) world.send(LOSER, new Command.BeginMove(slot, slot + 1, THIRD))).move();
        surviving = loser.entries();
        return move;
    }

    private long expect(Move move) {
        byte[] all = ((Reply.More) world.ask(THIRD, new Query.NextToDiscard(move))).cursor();
        return ((Reply.Expected) world.send(THIRD, new Command.Expect(move, all))).attempt();
    }

    @Test
    void aPausedNodeCannotTellOfAForcedQuorumThatHasSinceBeenLost() {
        open(RuleVersion.LATEST);
        loser.loseAllBut(surviving);
        List<Forcing> lost = loser.shard().milestones().forcings();
        loser.loseAllBut(surviving);
        world.send(SURVIVOR, new Command.NoteForcings(lost));
        mend();
        assertThat(world.requestForce(Map.of(LOSER, loser.entries()))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeposedLeaderPaysNoReservationOfItsSuccessor(boolean reservesTheKeyToo) {
        open(RuleVersion.LATEST);
        applied(key, deposit);
        SimulatedShard.Copy deposed = loser.copy(loser.entries());
        String tagged = "{" + shop + "}order";
        node.takesTwoSteps = true;
        applied(tagged, deposit);
        deposed.logAlone(loser.framesOf(deposed.committed, 2).skip(reservesTheKeyToo ? 0 : 1).toList(), loser.date());
        deposed.takeOver();
        assertThat(world.requestForce(Map.of(LOSER, deposed.committed))).isEmpty();
        mend();
        applied(tagged, deposit);
        assertThat(balance(shop)).isEqualTo(10);
    }

    @Test
    void aDeposedLeaderPaysNoReservationOfItsSuccessorInTheEntryThatHandsTheKeyOver() {
        open(RuleVersion.LATEST);
        applied(key, deposit);
        String tag = account("basket", LOSER);
        Move move = beginMove(SlotMap.slotOf(tag));
        SimulatedShard.Copy deposed = loser.copy(surviving);
        node.takesTwoSteps = true;
        applied("{" + tag + "}order", deposit);
        deposed.logAlone(List.of(loser.framesOf(surviving, 2).toList().getLast(),
                Frames.of(new Command.Pack(move, new byte[0]))), loser.date());
        deposed.takeOver();
        assertThat(world.requestForce(Map.of(LOSER, surviving))).isEmpty();
        mend();
        mend();
        applied("{" + tag + "}order", deposit);
        assertThat(balance(shop)).isEqualTo(10);
    }

    /** Its successor let the reservation lapse. The key's shard is forced too, and has lost the renewal. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aDeposedLeaderDoesNotPayBothAReservationAndItsRenewal(int framesPerEntry) {
        open(RuleVersion.LATEST);
        applied(key("first"), payment);
        SimulatedShard.Copy deposed = survivor.copy(survivor.entries());
        survivor.reachable = false;
        assertUnavailable(gateway.submit(key, payment));
        survivor.reachable = true;
        int unrenewed = loser.entries();
        long date = survivor.date();
        world.setDate(SURVIVOR, 2 * world.rules.windowMicros());
        applied(key, payment);
        assertThat(loser.commands()).hasAtLeastOneElementOfType(Command.Renew.class);
        survivor.framesOf(deposed.committed, survivor.entries()).gather(Gatherers.windowFixed(framesPerEntry))
                .forEach(frames -> deposed.logAlone(frames, date));
        deposed.takeOver();
        loser.goBackTo(unrenewed);
        assertThat(world.requestForce(Map.of(LOSER, surviving, SURVIVOR, deposed.committed))).isEmpty();
        mend();
        applied(key, payment);
        assertThat(balance(ann)).isEqualTo(FUNDS - 200);
    }

    @ParameterizedTest
    @CsvSource({"EUR,false", "EUR,true", "USD,false"})
    void aDeposedLeadersOpeningIsCutIfTheOthersOpenedTheAccountDifferently(String currency, boolean isPaidInATail) {
        open(RuleVersion.LATEST);
        world.await(gateway.createAccount(new AccountDefinition(bob.id(), AccountKind.MERCHANT, currency, 1000, 0)));
        SimulatedShard.Copy deposed = loser.copy(loser.entries());
        loser.goBackTo(surviving);
        int unpaid = survivor.entries();
        openAndPayBob();
        deposed.takeOver();
        assertThat(world
                .requestForce(isPaidInATail ? Map.of(LOSER, surviving, SURVIVOR, unpaid) : Map.of(LOSER, surviving)))
                .isEmpty();
        mend();
        assertThat(world.await(gateway.createAccount(bob))).isEqualTo(new Outcome.Applied<>(bob, false));
        assertThat(balance(bob.id())).isEqualTo(57);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeposedLeadersCreditIsCutIfItsAccountWasLostAndOpenedDifferently(boolean isOpenedInATail) {
        open(RuleVersion.LATEST);
        int unpaid = survivor.entries();
        openAndPayBob();
        SimulatedShard.Copy deposed = survivor.copy(survivor.entries());
        survivor.goBackTo(unpaid);
        loser.loseAllBut(surviving);
        mend();
        int unopened = loser.entries();
        world.await(gateway.createAccount(new AccountDefinition(bob.id(), AccountKind.CUSTOMER, "EUR", 1000, 0)));
        deposed.takeOver();
        assertThat(world
                .requestForce(isOpenedInATail ? Map.of(LOSER, unopened, SURVIVOR, unpaid) : Map.of(SURVIVOR, unpaid)))
                .isEmpty();
        mend();
        assertThat(balance(bob.id())).isEqualTo(1000);
    }

    private void openAndPayBob() {
        world.await(gateway.createAccount(bob));
        applied("{" + ann + "}gift", new Operation.Transfer(ann, bob.id(), 7, USD, Metadata.NONE));
    }

    @Test
    void anArrivalOfAnOlderReleaseMustBeKnownToBeCommitted() {
        open(RuleVersion.V0_5);
        move(SlotMap.slotOf(ann), LOSER);
        assertThat(world.requestForce(Map.of(LOSER, surviving)).orElse("obeyed")).contains("its last move");
        assertThat(world.requestForce(Map.of(LOSER, loser.entries()))).isEmpty();
    }

    @Test
    void aShardServesNothingIfLostReplicasOfAnotherReturnWithAMoveThatItLacks() {
        open(RuleVersion.LATEST);
        int unmoved = third.entries();
        move(SlotMap.slotOf(shop), THIRD);
        SimulatedShard.Copy returning = third.copy(third.entries());
        loser.goBackTo(surviving);
        third.goBackTo(unmoved);
        assertThat(world.requestForce(Map.of(LOSER, surviving, THIRD, unmoved))).isEmpty();
        third.returnUnforced(returning);
        mend();
        assertUnavailable(gateway.submit(key, deposit));
        assertThat(world.await(gateway.cases(true, null, 10)).toString()).contains("lost the handover");
    }

    /** The first survivor puts up no fence, but the key's shard searches it and finds nothing. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRivalOfAnOlderReleasesSurvivorPaysNoKeyTwice(boolean isSearchedAfterTheUpgrade) {
        open(RuleVersion.V0_5);
        String foreignKey = "{" + ann + "}order";
        int unreserved = survivor.entries();
        applied(foreignKey, deposit);
        SimulatedShard.Copy rival = loser.copy(loser.entries());
        loser.loseAllBut(surviving);
        if (isSearchedAfterTheUpgrade) upgrade();
        survivor.loseAllBut(unreserved);
        tend(List.of(janitors().get(SURVIVOR)));
        upgrade();
        if (isSearchedAfterTheUpgrade) {
            assertDeclined(rival, "lacks an earlier forced quorum");
        } else {
            rival.takeOver();
            loser.force();
            mend();
        }
        applied(foreignKey, deposit);
        assertThat(balance(shop)).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOpeningThatAnOlderReleaseLostIsPaidThoughItsNewHomeLosesThatMending(boolean isMendedAfterTheUpgrade) {
        open(RuleVersion.V0_5);
        world.await(gateway.createAccount(bob));
        move(SlotMap.slotOf(bob.id()), THIRD);
        applied("{" + ann + "}gift", new Operation.Transfer(ann, bob.id(), 7, USD, Metadata.NONE));
        mend();
        loser.loseAllBut(surviving);
        if (isMendedAfterTheUpgrade) upgrade();
        int unmended = third.entries();
        mend();
        upgrade();
        third.loseAllBut(unmended);
        mend();
        assertThat(world.await(gateway.createAccount(bob))).isEqualTo(new Outcome.Applied<>(bob, false));
        assertThat(balance(bob.id())).isEqualTo(57);
    }

    /** Release 0.4.0 repeated the move and looked for no opening, so the operator paid it by a transfer. */
    @Test
    void anOpeningThatWasMadeGoodIsNotPaidAgainAfterALaterLoss() {
        open(RuleVersion.V0_4);
        world.await(gateway.createAccount(bob));
        move(SlotMap.slotOf(bob.id()), THIRD);
        Move lost = loser.shard().milestones().moves().steps().getFirst().move();
        loser.loseAllBut(surviving);
        Doubt doubt = Objects.requireNonNull(((Reply.Doubting) world.ask(LOSER, new Query.Doubts())).doubt());
        world.send(LOSER, new Command.ResumeMove(lost, Reply.MoveHistory.Stage.RECEIVED),
                new Command.RebuildReservations(doubt, List.of(), true), new Command.EndMove(lost),
                Mended.set(Register.UNSET, 1));
        applied(key, new Operation.Transfer("funding:USD", bob.id(), 50, USD, Metadata.NONE));
        mend();
        third.loseAllBut(third.entries());
        mend();
        assertThat(world.await(gateway.createAccount(bob))).isEqualTo(new Outcome.Applied<>(bob, true));
    }

    @Test
    void aHomeThatAnUnfinishedMoveOfTheFirstReleasesLeftBehindIsGivenUp() {
        open(RuleVersion.V0_3);
        int slot = SlotMap.slotOf(shop);
        OldMover.move(world, slot, slot + 1, SURVIVOR);
        survivor.goBackTo(survivor.entries() - 1);
        upgrade();
        loser.loseAllBut(surviving);
        mend();
        applied(key, payment);
        assertThat(balance(shop)).isEqualTo(100);
    }

    /** Their old reservations fill several pages. */
    @Test
    void slotsThatComeBackKeepEveryKey() {
        open(RuleVersion.LATEST);
        Operation topUp = new Operation.Transfer("funding:USD", ann, 1, USD, Metadata.NONE);
        List<String> keys = IntStream.range(0, 2500).mapToObj(i -> "{" + shop + "}" + i).toList();
        keys.forEach(each -> applied(each, topUp));
        move(SlotMap.slotOf(shop), THIRD);
        move(SlotMap.slotOf(shop), LOSER);
        assertThat(loser.commands().filter(Command.Expect.class::isInstance)).hasSize(3);
        keys.forEach(each -> applied(each, topUp));
        assertThat(balance(ann)).isEqualTo(FUNDS + keys.size());
    }
}
