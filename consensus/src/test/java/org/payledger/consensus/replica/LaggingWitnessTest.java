package org.payledger.consensus.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.simulator.disk.SimulatedDisk.Snapshot;

/**
 * A leader is put back with its memory, to when a member was far behind. That member has since caught up, and alone committed an entry
 * with it. Two runs of one seed are the same up to the snapshot, so they stand for the two histories.
 */
class LaggingWitnessTest {
    @ParameterizedTest
    @CsvSource({"100, false", "9000, false", "9000, true", "20000, false"})
    void itNoticesTheFork(int behind, boolean takesACheckpoint) {
        Group lost = atTheSnapshot(behind);
        int witness = lost.followers().getFirst();
        letItCommitAlone(lost, witness);
        if (takesACheckpoint) lost.await(lost.replica(witness).checkpoint());
        lost.kill(witness);
        Snapshot disk = lost.machine(witness).disk().snapshot();

        Group group = atTheSnapshot(behind);
        long term = requireNonNull(group.raft(group.leader())).term();
        group.checks = false;
        group.kill(witness);
        group.machine(witness).disk().restore(disk);
        returnToACheckpoint(group, witness);
        group.awaitProblem(witness, "may have been acknowledged");
        assertThat(requireNonNull(group.raft(group.leader())).term()).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withNoForkItCopiesTheCheckpoint(boolean takesACheckpoint) {
        Group group = atTheSnapshot(9000);
        int member = group.followers().getFirst();
        letItCommitAlone(group, member);
        if (takesACheckpoint) group.await(group.replica(member).checkpoint());
        group.kill(member);
        returnToACheckpoint(group, member);
        group.awaitAgreement();
        assertThat(group.replica(member).origin().isCopy()).isTrue();
        assertThat(group.status(member).problem()).isNull();
    }

    /** The first follower is cut off. */
    private static Group atTheSnapshot(int behind) {
        Group group = new Group(1, 3);
        group.version = 9;
        group.hastened = 1;
        group.deactivateAfter = Duration.ofHours(1);
        group.startAll();
        group.write(3);
        group.runFor(500);
        int leader = group.leader();
        List.of(leader, group.followers().getLast())
                .forEach(node -> group.simulation.network().cut(group.followers().getFirst(), node));
        for (int written = 0; written < behind; written += 100) {
            var outcomes = IntStream.range(0, 100).mapToObj(_ -> group.propose(leader, 0)).toList();
            assertThat(group.await(outcomes.getLast())).isTrue();
        }
        return group;
    }

    private static void letItCommitAlone(Group group, int member) {
        int leader = group.leader();
        group.simulation.network().heal();
        List.of(leader, member).forEach(node -> group.simulation.network().cut(group.followers().getLast(), node));
        assertThat(group.await(group.propose(leader, 1))).isTrue();
        group.runFor(100);
        assertThat(group.node(member).diary().lines()).isEqualTo(group.node(leader).diary().lines());
    }

    private static void returnToACheckpoint(Group group, int member) {
        group.simulation.network().heal();
        group.outgrowKeptLog();
        for (int round = 0; round < 3; round++) {
            group.write(50);
            group.await(group.replica(group.leader()).checkpoint());
        }
        group.runFor(200);
        group.start(member);
        group.node(member).diary().hidesEnding = true;
    }
}
