package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Reasons for declining a force request that no longer hold, or that no copy bears out. */
final class NeedlessObjectionTest {
    @Test
    void aPeerTakesAForceRequestAsSoonAsTheOneThatItAgreedToIsDeclined() {
        Group group = Group.started(3);
        group.runFor(1_000);
        group.lost = _ -> true;
        group.losePower(2);
        group.runFor(2_000);
        group.requestForce(0, List.of());
        group.awaitProblem(0, "do not answer");

        group.requestForce(1);

        assertThat(group.leader()).isEqualTo(1);
    }

    @Test
    void aNodeThatWasStoppedJustBeforeTheForceRequestIsGone() {
        Group group = Group.started(5);
        group.runFor(1_000);
        group.losePower(0, 1, 2, 3, 4);
        List.of(0, 1, 2).forEach(group::start);
        group.runFor(2_000);
        group.kill(2);

        group.requestForce(0);

        assertThat(group.leader()).isZero();
    }

    @Test
    void aPeerThatHasOnlyHeardOfAForcedQuorumAgrees() {
        Group group = Group.started(3);
        group.write(5);
        group.runFor(1_000);
        group.losePower(1, 2);
        group.runFor(2_000);
        group.requestForce(0);
        assertThat(group.leader()).isZero();
        group.start(1);
        group.await("the news", () -> group.status(1).forcedQuorums() == 1);
        group.losePower(0);
        group.lost = _ -> true;
        group.start(2);
        group.runFor(2_000);

        group.requestForce(2);

        assertThat(group.leader()).isEqualTo(2);
    }
}
