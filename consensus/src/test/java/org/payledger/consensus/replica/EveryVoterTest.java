package org.payledger.consensus.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A leader that commits with a bare majority waits for the other voter too. */
final class EveryVoterTest {
    private static final Duration WAIT = Duration.ofMillis(100);

    private final Group group = Group.started(3);
    private final int leader = group.leader();
    private final int slow = group.followers().getFirst();

    @Test
    void theWaitEndsWhenTheLastVoterHasTheEntry() {
        CompletableFuture<?> everywhere = writeWithoutOneVoter(Duration.ofMinutes(5));
        group.lost = _ -> false;
        group.await(everywhere);
        assertThat(requireNonNull(group.raft(slow)).log().synced()).isEqualTo(group.status(leader).appliedIndex());
    }

    @Test
    void theWaitEndsAtItsLimit() {
        CompletableFuture<?> everywhere = writeWithoutOneVoter(WAIT);
        group.runFor(WAIT.toMillis());
        assertThat(everywhere).isCompleted();
    }

    private CompletableFuture<?> writeWithoutOneVoter(Duration wait) {
        group.lost = letter -> letter.to() == slow;
        group.write(1);
        CompletableFuture<?> everywhere = CompletableFuture.completedFuture(wait)
                .thenComposeAsync(limit -> group.replica(leader).whenEveryVoterHasAll(limit),
                        group.node(leader).loop());
        group.runFor(20);
        assertThat(everywhere).isNotDone();
        return everywhere;
    }
}
