package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** After all replicas have lost power, only the longest log can win, and its replica may be the last to have replayed it. */
class ReplayingLeaderTest {
    private final Group group = Group.started(3);

    @Test
    void theShardServesOnceThatReplicaHasReplayed() {
        Diary replaying = restartAllWithTheLongestLogStillReplaying();
        replaying.stalled = false;
        replaying.wake.run();
        group.write(1);
        group.awaitAgreement();
    }

    @Test
    void theTwoThatHaveReplayedServeMeanwhile() {
        restartAllWithTheLongestLogStillReplaying();
        group.write(1);
    }

    @Test
    void whileNoneHasReplayedTheLeadStaysWhereItIs() {
        group.write(5);
        List<Integer> all = List.of(0, 1, 2);
        all.forEach(group::losePower);
        for (int node : all) {
            group.start(node);
            group.node(node).diary().stalled = true;
        }
        group.runFor(5_000);
        int leader = group.status(0).leader();
        assertThat(all).contains(leader);
        for (int looks = 0; looks < 100; looks++) {
            group.runFor(100);
            assertThat(group.status(0).leader()).isEqualTo(leader);
        }
    }

    private Diary restartAllWithTheLongestLogStillReplaying() {
        int longest = group.leader();
        List<Integer> others = group.followers();
        group.write(5);
        others.forEach(group::losePower);
        group.propose(longest, 0);
        group.runFor(100);
        group.losePower(longest);
        group.start(longest);
        Diary diary = group.node(longest).diary();
        diary.stalled = true;
        others.forEach(group::start);
        group.runFor(10_000);
        return diary;
    }
}
