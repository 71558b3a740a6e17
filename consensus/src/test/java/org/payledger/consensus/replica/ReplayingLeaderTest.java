package org.payledger.consensus.replica;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(value = "A leader does not know how much its followers have applied", withExceptions = AssertionError.class)
    void theTwoThatHaveReplayedServeMeanwhile() {
        restartAllWithTheLongestLogStillReplaying();
        group.write(1);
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
