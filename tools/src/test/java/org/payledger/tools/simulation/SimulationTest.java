package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A quick share of the seeds, in which every fault has its turn. {@link Seeds} runs more. */
final class SimulationTest {
    @Test
    void keepsEveryPromise() {
        List<Run.Result> results = LongStream.range(0, Fault.values().length).parallel().mapToObj(Run::of).toList();
        assertThat(results.stream().flatMap(result -> result.reached().stream())).containsAll(Rare.IN_A_FEW_SEEDS);
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(LongStream.range(1, 4).parallel().mapToObj(seed -> {
            Run.Result first = Run.of(seed);
            assertThat(Run.of(seed)).isEqualTo(first);
            return first.trace();
        })).doesNotHaveDuplicates();
    }
}
