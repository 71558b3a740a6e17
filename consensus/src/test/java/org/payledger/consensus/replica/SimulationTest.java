package org.payledger.consensus.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole replicas under random faults. Run more with {@code -Dseeds=N -Dseed=FIRST}. */
@Tag("slow")
class SimulationTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void everyPromiseHoldsAndTheGroupRecovers(int size) {
        runSeeds(size, UnaryOperator.identity());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void theSameWhileOldLogIsKeptForAbsentMembers(int size) {
        runSeeds(size, Storm::withLogRoom);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void theSameWhileEveryFollowerGetsEachEntryAtOnce(int size) {
        runSeeds(size, Storm::withNearPeers);
    }

    private static void runSeeds(int size, UnaryOperator<Storm> kind) {
        long first = Long.getLong("seed", 0);
        for (long seed = first; seed < first + Integer.getInteger("seeds", 60); seed++) {
            try {
                kind.apply(new Storm(seed, size)).run();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + " of " + size + " replicas: " + e.getMessage(), e);
            }
        }
    }

    @Test
    void aSeedReplaysExactly() {
        for (long seed = 0; seed < 5; seed++)
            assertThat(new Storm(seed, 3).run()).isEqualTo(new Storm(seed, 3).run());
        assertThat(new Storm(0, 3).run()).isNotEqualTo(new Storm(1, 3).run());
    }
}
