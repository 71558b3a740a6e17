package org.payledger.storage.lsm.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergePolicyTest {
    private static final long FLUSH_BYTES = 4 << 20;
    private static final int FLUSHES = 2_000;

    private static RunInfo run(long bytes) {
        return new RunInfo("T", "t.run", 1, 1, false, bytes, 0, Filter.Kind.BLOOM, 20, 0, 0, 0, 0);
    }

    @ParameterizedTest
    @CsvSource({"RANDOM, 32, 3", "RECENT, 25, 4", "REWRITTEN, 16, 10", "TIMED, 145, 1"})
    void eightGigabytesOfFlushesLeaveFewRunsAndFewRewrites(Shape.Use use, int maxRuns, int maxRewrites) {
        Shape shape = new Shape("T", use, false);
        List<RunInfo> runs = new ArrayList<>();
        long rewritten = 0;
        for (int flush = 0; flush < FLUSHES; flush++) {
            runs.addFirst(run(FLUSH_BYTES));
            MergePolicy.Span span = MergePolicy.choose(shape, runs, Retention.UNKNOWN);
            for (; span.size() > 0; span = MergePolicy.choose(shape, runs, Retention.UNKNOWN)) {
                List<RunInfo> inputs = runs.subList(span.from(), span.to());
                long bytes = inputs.stream().mapToLong(RunInfo::blockBytes).sum();
                inputs.clear();
                runs.add(span.from(), run(bytes));
                rewritten += bytes;
            }
            assertThat(runs).hasSizeLessThanOrEqualTo(maxRuns);
        }
        assertThat(rewritten).isLessThanOrEqualTo(FLUSH_BYTES * FLUSHES * maxRewrites);
    }
}
