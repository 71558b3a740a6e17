package org.payledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.payledger.consensus.LogRoom;

@Timeout(60)
final class ReplayBudgetTest {
    private static final long MB = 1_000_000;

    private volatile long freeBytes = 90 * MB;
    private final ReplayBudget budget = new ReplayBudget(new LogRoom() {
        @Override
        public long mostBytes(long keptBytes) {
            return 0;
        }

        @Override
        public long freeBytes() {
            return freeBytes;
        }
    }, 2);

    @Test
    void aRebuildBeyondTheLimitWaitsForAnotherToEnd() throws Exception {
        try (var _ = budget.awaitTurn()) {
            Future<Boolean> third;
            try (var _ = budget.awaitTurn()) {
                third = rebuild(MB);
                assertThat(third).isNotDone();
            }
            assertThat(third.get()).isTrue();
        }
    }

    @Test
    void checkpointsThatFitOnlyOneByOneAreFetchedInTurn() throws Exception {
        Future<Boolean> second;
        try (var first = budget.awaitTurn()) {
            first.reserve(48 * MB);
            assertThat(rebuild(32 * MB)).isDone();
            second = rebuild(48 * MB);
            assertThat(second).isNotDone();
        }
        assertThat(second.get()).isTrue();
    }

    @Test
    void oneThatDoesNotFitBesideTheOthersResultIsRefused() throws Exception {
        Future<Boolean> second;
        try (var first = budget.awaitTurn()) {
            first.reserve(48 * MB);
            second = rebuild(48 * MB);
            freeBytes = 42 * MB;
        }
        assertThatThrownBy(second::get).cause().isInstanceOf(IOException.class).hasMessageEndingWith("by 12 MB");
    }

    @Test
    void anEarlierCheckpointTakesTheRoomOfOneThatCouldNotBeRead() throws Exception {
        try (var turn = budget.awaitTurn()) {
            turn.reserve(80 * MB);
            turn.reserve(48 * MB);
            assertThat(rebuild(32 * MB)).isDone();
        }
    }

    /** Returns once it has ended or waits. */
    private Future<Boolean> rebuild(long bytes) throws InterruptedException {
        var task = new FutureTask<>(() -> {
            try (var turn = budget.awaitTurn()) {
                turn.reserve(bytes);
                return true;
            }
        });
        Thread thread = Thread.ofPlatform().daemon().start(task);
        while (!task.isDone() && thread.getState() != Thread.State.WAITING)
            Thread.sleep(1);
        return task;
    }
}
