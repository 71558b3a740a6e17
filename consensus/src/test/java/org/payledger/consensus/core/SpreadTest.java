package org.payledger.consensus.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.payledger.consensus.core.QuorumRulesTest.ledBy;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When an entry may be applied though no disk records its commit. */
class SpreadTest {
    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;

    private ScriptedGroup group = upgraded(3);

    @Test
    void allThreeApplyAfterOneFsyncEach() {
        long entry = writeOn(A, B, C);
        for (int node : new int[]{A, B, C}) {
            assertThat(group.raft(node).log.secured()).isEqualTo(entry);
            assertThat(group.disk(node).commit()).isLessThan(entry);
            assertThat(group.sync(node)).as("a second write").isFalse();
        }
    }

    @Test
    void whoeverHoldsATermsDataHasRecordedThatItsFirstEntryIsCommitted() {
        assertThat(group.elect(B, A, C)).isTrue();
        group.settle(_ -> true, A, B);
        long first = group.raft(B).log.last().index();
        group.propose(B);
        while (group.disk(C).entries().size() <= first) {
            group.tick(B, 1);
            deliverAmong(B, C);
            group.sync(C);
        }
        assertThat(group.disk(C).commit()).isGreaterThanOrEqualTo(first);
    }

    @Test
    void twoOfThreeRecordTheCommitOnceTheThirdIsLate() {
        long entry = writeOn(A, B);
        assertThat(group.raft(A).log.commit()).isEqualTo(entry);
        assertThat(isSecuredAnywhere(entry, 3)).isFalse();
        assertThat(group.sync(A)).as("a second write").isFalse();

        group.tick(A, 1);
        group.settle(_ -> true, A, B);
        for (int node : new int[]{A, B}) {
            assertThat(group.raft(node).log.secured()).isEqualTo(entry);
            assertThat(group.disk(node).commit()).isEqualTo(entry);
        }
    }

    @Test
    void aThirdThatIsLateIsNotWaitedForAgain() {
        writeOn(A, B);
        group.tick(A, 1);
        group.settle(_ -> true, A, B);
        long entry = writeOn(A, B);
        group.settle(_ -> true, A, B);
        assertThat(group.raft(A).log.secured()).isEqualTo(entry);
    }

    @Test
    void fiveNeedFour() {
        group = upgraded(5);
        assertThat(isSecuredAnywhere(writeOn(0, 1, 2), 5)).isFalse();
        group = upgraded(5);
        assertThat(isSecuredAnywhere(writeOn(0, 1, 2, 3), 5)).isTrue();
    }

    @Test
    void anUnsureVoterDoesNotCount() {
        group.start(C, group.disk(C), false);
        assertThat(isSecuredAnywhere(writeOn(A, B, C), 3)).isFalse();
    }

    @Test
    void aDeactivatedVoterDoesNotCount() {
        group.act(A, leader -> leader.changeMembers(group.raft(A).log.members().moving(C, Standing.AWAY)));
        group.settle(_ -> true, A, B, C);
        assertThat(isSecuredAnywhere(writeOn(A, B, C), 3)).isFalse();
    }

    @Test
    void aChangeOfMembersAndWhatFollowsItWaitForTheirRecord() {
        group.act(A, leader -> leader.changeMembers(group.raft(A).log.members().adding(3)));
        long change = group.raft(A).log.last().index();
        writeOn(A, B, C);
        assertThat(isSecuredAnywhere(change, 3)).isFalse();
    }

    @Test
    void aSoleVoterWaitsForItsRecord() {
        group = upgraded(1);
        long entry = writeOn(A);
        assertThat(isSecuredAnywhere(entry, 1)).isFalse();
        group.sync(A);
        assertThat(isSecuredAnywhere(entry, 1)).isTrue();
    }

    @Test
    void anEarlierClusterVersionWaitsForItsRecord() {
        group = ledBy(3, A, B, C);
        assertThat(isSecuredAnywhere(writeOn(A, B, C), 3)).isFalse();
    }

    @Test
    void aBusyLeaderRecordsAtOnce() {
        group.busy = true;
        group.talk(A, B, C);
        writeOn(A, B);
        assertThat(group.sync(A)).as("a second write").isTrue();
    }

    private static ScriptedGroup upgraded(int voters) {
        int[] nodes = IntStream.range(0, voters).toArray();
        ScriptedGroup group = ledBy(voters, nodes);
        group.clusterVersion = Shortcut.VERSION;
        for (int node : nodes)
            group.raft(node).usualWriteNanos = group.raft(node).timing.heartbeat() / 4;
        group.read(A);
        group.settle(_ -> true, nodes);
        group.talk(nodes);
        return group;
    }

    /** Proposes an entry, which some nodes sync once and then talk about. No time passes. */
    private long writeOn(int... nodes) {
        group.propose(A);
        long entry = group.raft(A).log.last().index();
        group.act(A, leader -> IntStream.of(nodes).forEach(leader::hasten));
        deliverAmong(nodes);
        IntStream.of(nodes).forEach(group::sync);
        deliverAmong(nodes);
        deliverAmong(nodes);
        return entry;
    }

    private void deliverAmong(int... nodes) {
        group.take(_ -> true).stream().filter(letter -> IntStream.of(nodes).anyMatch(node -> node == letter.to()))
                .forEach(group::deliver);
    }

    private boolean isSecuredAnywhere(long entry, int voters) {
        return IntStream.range(0, voters).anyMatch(node -> group.raft(node).log.secured() >= entry);
    }
}
