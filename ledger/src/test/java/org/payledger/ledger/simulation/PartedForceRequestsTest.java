package org.payledger.ledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.gateway.janitor.Janitor;
import org.payledger.ledger.gateway.recovery.Inquest;
import org.payledger.ledger.model.Metadata;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.Outcome;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.moves.MilestoneBook;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.testkit.KnownIssue;

/**
 * Two shards are given force requests together, and only the first obeys. The second gets back the nodes that were said to be gone, so it
 * holds more than the copy against which the first's tail was checked.
 */
final class PartedForceRequestsTest extends ForcedLedger {
    private final SimulatedShard second = world.shards.get(SURVIVOR);
    private final String secondsKey = "{" + ann + "}order";
    private final Operation payout = new Operation.Transfer(shop, "funding:USD", 10, USD, Metadata.NONE);
    private int entriesKept;

    @Test
    void aRetryIsNotPaidBesideATailWhoseReservationTheReturningNodesHadRenewed() {
        open(RuleVersion.LATEST);
        applied(key, new Operation.Transfer("funding:USD", shop, 100, USD, Metadata.NONE));
        // The reservation is older than the last entry that the first's copy knows to be committed.
        var port = new PausingPort(world);
        var sent = new Gateway(port, world.rules, world::map).submit(secondsKey, payout);
        world.pass(100);
        port.pause();
        world.pass(SECOND);
        applied(key("later"), deposit);
        surviving = loser.entries();
        port.resume();
        world.await(sent);
        var reservation = (Command.ReserveKey) second.commands().filter(Command.ReserveKey.class::isInstance).toList()
                .getLast();
        long reserved = ((Reply.Reserved) world.send(SURVIVOR, reservation)).time();
        int told = second.entries();
        world.send(SURVIVOR, new Command.Renew(reservation, reserved));

        forceOnlyTheFirst(told);
        assertUnavailable(gateway.submit(secondsKey, payout));
        assertStranded();
    }

    @Test
    void aTailIsNotServedBesideAnotherBodyThatOnlyTheReturningNodesHadPaid() {
        open(RuleVersion.LATEST);
        applied(key("earlier"), payment);
        applied(key("first"), deposit);
        surviving = loser.entries();
        applied(key, deposit);
        SimulatedShard.Copy deposed = loser.copy(loser.entries());
        loser.goBackTo(surviving);
        int told = second.entries();
        applied(key, payment);

        deposed.takeOver();
        forceOnlyTheFirst(told);
        assertUnavailable(gateway.submit(key, deposit));
        assertStranded();
    }

    @Test
    void aTailIsServedIfTheReturningNodesHoldNothingAgainstIt() {
        open(RuleVersion.LATEST);
        applied(key("first"), deposit);
        surviving = loser.entries();
        int told = second.entries();
        var deposited = applied(key, deposit);
        var paidOut = applied(secondsKey, payout);

        forceOnlyTheFirst(told);
        assertThat(applied(key, deposit)).isEqualTo(deposited);
        assertThat(applied(secondsKey, payout)).isEqualTo(paidOut);
        assertThat(balance(shop)).isEqualTo(5 + 5 - 10);
    }

    @Test
    @KnownIssue(symptom = "the exceptions.*a forced quorum lost the handover")
    void aForcedShardServesThoughTheReturningNodesHoldAMoveThatItLacks() {
        open(RuleVersion.LATEST);
        int told = second.entries();
        move(SlotMap.slotOf(bob.id()), SURVIVOR);
        loser.goBackTo(surviving);

        forceOnlyTheFirst(told);
        assertThat(world.await(gateway.cases(true, null, 10)).data()).as("the exceptions").isEmpty();
        applied(key, deposit);
    }

    @Test
    void aCopyIsDeclinedAtOnceIfTheOtherShardsNextCopyHoldsAMoveThatItLacks() {
        open(RuleVersion.LATEST);
        int told = second.entries();
        move(SlotMap.slotOf(bob.id()), SURVIVOR);
        loser.goBackTo(surviving);
        SimulatedShard.Copy later = second.copy(second.entries());
        second.goBackTo(told);
        var forceRequest = new SimulatedForceRequest(world, Map.of(LOSER, surviving, SURVIVOR, told));
        forceRequest.hear(LOSER);

        later.takeOver();
        forceRequest.replace(SURVIVOR, later.committed);
        assertThat(forceRequest.hear(LOSER)).isInstanceOfSatisfying(Inquest.Decline.class,
                decline -> assertThat(decline.reason()).contains("lacks the handover"));
    }

    /** The other copy keeps a result on the strength of that time, since the search would bring its reservation back. */
    @Test
    void anOldMendingSearchesFromTheTimeThatItsCopyGaveTheOtherForceRequests() {
        open(RuleVersion.V0_5);
        loser.loseAllBut(surviving);
        world.send(LOSER, new Command.Tick());
        int inDoubt = loser.entries();
        mend();
        upgrade();
        assertThat(world.requestForce(Map.of(LOSER, inDoubt))).isEmpty();
        long promised = loser.shard().milestones().recovery().soundMicros();
        endDoubtOnly();
        assertThat(loser.shard().milestones().recovery().soundMicros()).isEqualTo(promised);
    }

    @Test
    void aForcedShardSaysWhyItWaitsBesideAShardThatHasReturnedWithoutItsForcedQuorum() {
        open(RuleVersion.LATEST);
        SimulatedShard third = world.shards.get(THIRD);
        SimulatedShard.Copy unforced = second.copy(second.entries());
        int told = third.entries();
        assertThat(world.requestForce(Map.of(SURVIVOR, second.entries()))).isEmpty();
        mend();
        SimulatedShard.Copy remembering = third.copy(third.entries());
        loser.goBackTo(surviving);
        third.goBackTo(told);
        unforced.takeOver();
        var forceRequest = new SimulatedForceRequest(world,
                Map.of(LOSER, surviving, SURVIVOR, unforced.committed, THIRD, told));
        List.of(LOSER, SURVIVOR, THIRD, LOSER, SURVIVOR, THIRD).forEach(forceRequest::hear);
        forceRequest.obey(LOSER, (Inquest.Obey) forceRequest.hear(LOSER));
        second.returnUnforced(unforced);
        third.returnUnforced(remembering);
        second.reachable = true;
        third.reachable = true;
        mend();
        mend();
        assertThat(world.await(gateway.cases(true, null, 10)).toString()).contains("STRANDED_SLOTS",
                "shard " + SURVIVOR + " runs without");
    }

    @Test
    void aRestoredShardIsMendedWithoutANewShardThatWasAskedToForceWithItAndLeftOut() {
        World growing = new World(1, world.rules, 1, 1);
        SimulatedShard first = growing.shards.getFirst();
        growing.await(growing.newGateway().createAccount(bob));
        growing.send(1, new Command.Tick());
        int committed = first.entries();
        Operation topUp = new Operation.Transfer("funding:USD", bob.id(), 5, USD, Metadata.NONE);
        growing.await(growing.newGateway().submit(key, topUp));
        assertThat(growing.requestForce(Map.of(0, committed, 1, 1))).isEmpty();

        growing.shards.getLast().reachable = false;
        first.restore();
        MilestoneBook.forgetForcingsFrom(1, first.store);
        Janitor janitor = new Janitor(growing.newGateway(), 0);
        for (int round = 0; round < 4; round++) {
            first.inform(janitor);
            janitor.run();
            growing.pass(SECOND);
        }
        assertThat(growing.await(growing.newGateway().submit(key, topUp)))
                .isInstanceOfSatisfying(Outcome.Applied.class, again -> assertThat(again.replayed()).isTrue());
    }

    private void assertStranded() {
        assertUnavailable(gateway.account(shop));
        assertThat(world.await(gateway.cases(true, null, 10)).toString()).contains("STRANDED_SLOTS",
                "said to be gone; restore a backup");
        long lastEntry = loser.stateAfter(entriesKept).clock();
        assertThat(world.await(gateway.cases(true, null, 10)).data().getFirst().raised()
                .detailWith(time -> "the last entry " + (time - lastEntry)))
                .endsWith("as of the last entry -1 or earlier");
    }

    /** @param told how many entries the second shard's copy has */
    private void forceOnlyTheFirst(int told) {
        SimulatedShard.Copy whole = second.copy(second.entries());
        second.goBackTo(told);
        var forceRequest = new SimulatedForceRequest(world, Map.of(LOSER, surviving, SURVIVOR, told));
        forceRequest.hear(LOSER);
        forceRequest.hear(SURVIVOR);
        forceRequest.obey(LOSER, (Inquest.Obey) forceRequest.hear(LOSER));
        entriesKept = loser.entries() - 1;
        second.returnUnforced(whole);
        second.reachable = true;
        mend();
        mend();
    }
}
