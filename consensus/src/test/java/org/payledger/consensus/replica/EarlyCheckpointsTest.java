package org.payledger.consensus.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica with time to spare keeps its replay short. */
class EarlyCheckpointsTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "15, 20, 34", "50, 8, 13"})
    void aBusyReplicaCheckpointsLessOftenThanOneWithTimeToSpare(int percentApplying, int fewest, int most) {
        assertThat(checkpointsInAMinute(groupWithALongLog(), percentApplying)).isBetween(fewest, most);
    }

    @Test
    void aFollowerThatMissedManyOfThemStillCatchesUpFromTheLog() {
        Group group = groupWithALongLog();
        int away = group.followers().getFirst();
        group.kill(away);
        assertThat(checkpointsInAMinute(group, 15)).isGreaterThan(20);
        group.start(away);
        group.awaitAgreement();
        assertThat(group.node(away).diary().restores).isOne();
    }

    private static Group groupWithALongLog() {
        var group = new Group(1, 3);
        group.checkpointLogBytes = 64 << 20;
        group.startAll();
        group.awaitAgreement();
        return group;
    }

    private static int checkpointsInAMinute(Group group, int percentApplying) {
        Diary diary = group.node(group.leader()).diary();
        int[] checkpoints = {0};
        diary.afterWriting = () -> CompletableFuture.completedFuture(++checkpoints[0]);
        for (int tenth = 0; tenth < 600; tenth++) {
            var _ = group.propose(group.leader(), 0);
            diary.readingNanos += MILLISECONDS.toNanos(percentApplying);
            group.runFor(100);
        }
        return checkpoints[0];
    }
}
