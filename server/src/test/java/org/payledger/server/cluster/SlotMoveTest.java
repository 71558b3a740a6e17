package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.ledger.model.SlotMap;

class SlotMoveTest {
    @ParameterizedTest
    @CsvSource({"126,145,1", "139,140,1", "300,312,4", "1000,1002,1"})
    void aGrowthGivesNoSlotToAnOldShard(int first, int last, int step) {
        SlotMap slots = SlotMap.even(first);
        for (int shards = first + step; shards <= last; shards += step) {
            SlotMap foreseen = SlotMove.afterAll(slots, shards, 5);
            for (SlotMove move; (move = SlotMove.next(slots, shards, 5, _ -> 1).orElse(null)) != null;) {
                assertThat(move.target()).isGreaterThanOrEqualTo(shards - step);
                slots = slots.assign(move.from(), move.to(), move.target());
            }
            assertThat(slots.ranges()).isEqualTo(foreseen.ranges());
            var counts = Arrays.stream(SlotMove.counts(slots, shards)).summaryStatistics();
            assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);
        }
    }

    @Test
    void version4SpreadsAsItsReleaseDidAndFinalizingMovesNothing() {
        SlotMap grown = SlotMove.afterAll(SlotMap.even(139), 140, 4);
        assertThat(SlotMove.counts(grown, 140)).isEqualTo(SlotMove.counts(SlotMap.even(140), 140));
        assertThat(SlotMove.next(grown, 140, 5, _ -> 1)).isEmpty();
    }

    /** A node that has not heard of the finalizing must still expect every slot to leave that does. */
    @Test
    void finalizingDuringAGrowthMovesNoFurtherSlot() {
        SlotMap slots = SlotMap.even(139);
        SlotMap foreseen = SlotMove.afterAll(slots, 140, 4);
        for (SlotMove move; (move = SlotMove.next(slots, 140, 4, _ -> 1).orElse(null)) != null;) {
            SlotMap now = slots;
            SlotMap grown = SlotMove.afterAll(now, 140, 5);
            assertThat(IntStream.range(0, SlotMap.SLOTS).filter(slot -> grown.shardOf(slot) != now.shardOf(slot)))
                    .allMatch(slot -> grown.shardOf(slot) == 139 && foreseen.shardOf(slot) != now.shardOf(slot));
            slots = slots.assign(move.from(), move.to(), move.target());
        }
    }
}
