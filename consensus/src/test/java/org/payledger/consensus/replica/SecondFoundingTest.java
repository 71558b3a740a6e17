package org.payledger.consensus.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Message;
import org.payledger.consensus.core.Trust;
import org.payledger.consensus.core.Voice;

/** Founders that have lost their disks, and are given their first records again. */
class SecondFoundingTest {
    /** The rest miss the last writes. With {@code cutOff} they keep running meanwhile, and one of them may think that it leads. */
    @ParameterizedTest
    @CsvSource({"3, 2, false", "3, 2, true", "5, 3, false", "5, 3, true", "5, 4, false"})
    void aMajorityOfThemWaitsForAnOperator(int size, int lost, boolean cutOff) {
        Group group = Group.started(size);
        int[] losers = IntStream.range(0, lost).toArray();
        if (cutOff) group.lost = letter -> letter.from() < lost != letter.to() < lost;
        else
            group.kill(IntStream.range(lost, size).toArray());
        group.runFor(3_000);
        group.write(20);
        foundAgain(group, losers);
        group.lost = _ -> false;
        group.startAll();

        group.assertNoLeader();
        group.awaitProblem(0, "its disk has lost writes");
        group.losePower(IntStream.range(0, size).toArray());
        group.startAll();
        group.assertNoLeader();
    }

    /** It first answers the entries that have waited for it, and so tells its old leader a term. */
    @Test
    void theyWaitThoughTheThirdWasOnlyPaused() {
        Group group = Group.started(3);
        int paused = group.followers().getFirst();
        int leader = group.leader();
        int[] losers = {leader, group.followers().getLast()};
        long term = requireNonNull(group.raft(paused)).term();
        var lateAnswer = new Message.Ack(term, 1, new Voice(Trust.SURE, 1), 0);
        group.node(paused).process().pause();
        group.write(20);
        foundAgain(group, losers);
        group.startAll();
        group.await("its replica", () -> group.raft(leader) != null);
        group.node(leader).loop().execute(
                () -> group.node(leader).replica().peers.receive(paused, Wire.Packet.of(Lineage.FIRST, lateAnswer)));
        group.runFor(100);
        group.node(paused).process().resume();

        group.assertNoLeader();
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "5, 2"})
    void aMinorityOfThemCatchesUpAfterALossOfPower(int size, int lost) {
        Group group = Group.started(size);
        group.losePower(IntStream.range(0, size).toArray());
        foundAgain(group, IntStream.range(0, lost).toArray());
        group.startAll();
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void foundersThatVotedAreNotTakenForThemIfTheFirstLeaderReachedNobody() {
        var group = new Group(1, 3);
        group.lost = letter -> letter.message() instanceof Message.Append;
        group.startAll();
        group.runFor(3_000);
        assertThat(group.running()).anyMatch(node -> !requireNonNull(group.raft(node)).log().last().isFounding());
        group.losePower(0, 1, 2);
        group.lost = _ -> false;
        group.startAll();
        group.write(1);
        group.awaitAgreement();
    }

    private static void foundAgain(Group group, int[] nodes) {
        group.losePower(nodes);
        for (int node : nodes) {
            group.machine(node).disk().erase();
            Group.io(() -> group.directory(node).found(node, group.hint, null, group.random.nextLong()));
        }
    }
}
