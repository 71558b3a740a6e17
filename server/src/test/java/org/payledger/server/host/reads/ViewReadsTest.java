package org.payledger.server.host.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.payledger.ledger.protocol.Frames;
import org.payledger.ledger.shard.Reading.Answered;
import org.payledger.ledger.store.StoreReader;
import org.payledger.runtime.Loop;
import org.payledger.storage.DurableStore;
import org.payledger.storage.Storage;

final class ViewReadsTest {
    private record Job(Callable<?> work, CompletableFuture<Object> done) {}

    private record Page(int number, List<Integer> answered) implements ViewReads.Task {
        @Override
        public boolean isWanted() {
            return true;
        }

        @Override
        public Function<StoreReader, Answered> answer() {
            return _ -> new Answered(new byte[Frames.FULL_PAGE_BYTES], null);
        }

        @Override
        public void answered(Answered answer) {
            answered.add(number);
        }

        @Override
        public void failed(Throwable failure) {
            throw new AssertionError(failure);
        }
    }

    private final ArrayDeque<Job> jobs = new ArrayDeque<>();
    private final Loop loop = (Loop) Proxy.newProxyInstance(Loop.class.getClassLoader(), new Class<?>[]{Loop.class},
            (_, _, given) -> {
                jobs.add(new Job((Callable<?>) given[1], new CompletableFuture<>()));
                return jobs.getLast().done;
            });

    @Test
    void viewsAreReadSideBySideUpToTheLimit(@TempDir Path directory) throws Exception {
        ViewReads reads = new ViewReads(loop, 3);
        List<Integer> answered = new ArrayList<>();
        try (DurableStore store = Storage.create(16 << 20).open(directory)) {
            for (int view = 0; view < 5; view++)
                reads.add(store.view(), List.of(new Page(2 * view, answered), new Page(2 * view + 1, answered)));
            assertThat(jobs).hasSize(3);
            while (!jobs.isEmpty()) {
                assertThat(jobs).hasSizeLessThanOrEqualTo(3);
                Job job = jobs.removeFirst();
                job.done.complete(job.work.call());
            }
        }
        assertThat(answered).containsExactly(0, 2, 4, 1, 3, 5, 6, 8, 7, 9);
        assertThat(reads.views()).isZero();
    }
}
