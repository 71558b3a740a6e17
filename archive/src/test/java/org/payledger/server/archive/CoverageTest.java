package org.payledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.server.archive.Standing.Growth;

final class CoverageTest {
    @Test
    void aNewShardIsNeededOnceTheServingLineageKnowsItThoughAnAbandonedOneHeardOfItLater() {
        Extent abandoned = forced(0, 210, 280, new Growth(1, 0), new Growth(2, 250));
        Extent serving = forced(1, 50, 900, new Growth(2, 0));
        Coverage first = Coverage.of(0, List.of(abandoned, serving));

        assertThat(first.spans()).containsExactly(new Span(50, 899));
        assertThat(Coverage.neededFrom(List.of(first), 1).get(1)).isLessThanOrEqualTo(50);
    }

    /** A first stretch cannot say when its shard heard of the others, so it says that it always knew. */
    @Test
    void aShardThatIsNotYetNeededDoesNotMakeALaterOneNeeded() {
        var first = new Coverage(0, List.of(new Span(10, 400)), List.of(new Growth(1, 0), new Growth(3, 300)));
        var second = new Coverage(1, List.of(new Span(500, 600)), List.of(new Growth(3, 0)));

        assertThat(Coverage.ofLedger(List.of(first, second), 1)).containsExactly(new Span(10, 299));
    }

    @Test
    void aShardThatIsNeededMakesThoseNeededThatOnlyItKnows() {
        var first = new Coverage(0, List.of(new Span(10, 400)), List.of(new Growth(1, 0), new Growth(2, 100)));
        var second = new Coverage(1, List.of(new Span(100, 400)), List.of(new Growth(2, 0), new Growth(3, 200)));

        assertThat(Coverage.ofLedger(List.of(first, second), 1)).containsExactly(new Span(10, 199));
    }

    private static Extent forced(int rank, long fromMicros, long endMicros, Growth... growth) {
        var end = new Standing(endMicros, 0, 0, List.of(growth), 2, List.of(), List.of(fromMicros), 0, null, null);
        return new Extent(new Stretch(rank, 1, rank, 1), List.of(new Checkpoint.Name(1, fromMicros, 2)),
                new Chunk.Head("cluster", 0, 2, 3, 0, end, 0, null), null);
    }
}
