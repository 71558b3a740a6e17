package org.payledger.tools.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.client.model.Page;

/** The feed's rows are the numbers below 100,000, in pages of 100. Three share each time, and there are long gaps. */
class FeedReaderTest implements FeedReader.Feed<Integer> {
    private static final int ROWS = 100_000;
    private static final int PAGE = 100;

    private final AtomicInteger pages = new AtomicInteger();
    private final AtomicInteger slices = new AtomicInteger();
    private int failingSlice;

    @ParameterizedTest
    @ValueSource(ints = {3, 300, 3000, 90_000})
    void aPeriodsRowsAreEachGivenOnceForAtMostTwiceTheirPages(int rows) {
        assertThat(read(999, 999 + rows)).isEqualTo(IntStream.range(999, 999 + rows).boxed().toList());
        assertThat(pages.get()).isLessThanOrEqualTo(2 * rows / PAGE + 1);
    }

    @Test
    void theFailureOfASliceThatWasGivenToAnotherReaderIsThrown() {
        failingSlice = 2;
        assertThatThrownBy(() -> read(0, 90_000)).hasRootCauseMessage("no answer");
    }

    private List<Integer> read(int first, int end) {
        Queue<Integer> given = new ConcurrentLinkedQueue<>();
        new FeedReader<>(this, FeedReaderTest::timeOf, given::add).read(1, timeOf(first), timeOf(end));
        return given.stream().sorted().toList();
    }

    private static Instant timeOf(int row) {
        return Instant.ofEpochMilli(row / 3).plusSeconds(row / 2400 * 3600L);
    }

    @Override
    public Page<Integer> from(int partition, Instant time) {
        if (slices.incrementAndGet() == failingSlice) throw new IllegalStateException("no answer");
        return pageAt(IntStream.range(0, ROWS).filter(row -> !timeOf(row).isBefore(time)).findFirst().orElse(ROWS));
    }

    @Override
    public Page<Integer> after(int partition, Page<Integer> page) {
        return pageAt(page.data().getLast() + 1);
    }

    private Page<Integer> pageAt(int row) {
        pages.incrementAndGet();
        return new Page<>(IntStream.range(row, Math.min(row + PAGE, ROWS)).boxed().toList(), null);
    }
}
