package org.payledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private final int[] requests = new int[3];
    private final int[] multiplexed = new int[3];
    private final Placement placement = new Placement(IntStream.range(0, 3)
            .mapToObj(loop -> new Placement.Load(() -> requests[loop], () -> multiplexed[loop])).toList());

    @Test
    void quietLoopsTakeNewConnectionsInTurn() {
        assertThat(next(4)).containsExactly(1, 2, 0, 1);
        requests[2] += 100;
        placement.review();
        assertThat(next(4)).containsExactly(2, 0, 1, 2);
    }

    @Test
    void aLoopWithABusyStreamGetsNoConnectionWhileOthersAreIdle() {
        requests[1] += 20_000;
        placement.review();
        List<Integer> chosen = next(6);
        assertThat(chosen).containsExactly(2, 0, 2, 0, 2, 0);

        chosen.forEach(placement::closed);
        placement.review();
        assertThat(next(3)).containsExactlyInAnyOrder(0, 1, 2);
    }

    @Test
    void quietStreamsGetLoopsOfTheirOwnWhateverComesBetweenThem() {
        for (int stream = 0; stream < 3; stream++) {
            multiplexed[placement.nextLoop()]++;
            next(2).forEach(placement::closed);
            placement.review();
        }
        assertThat(multiplexed).containsExactly(1, 1, 1);
    }

    @Test
    void aLargePoolOfConnectionsIsSharedByBusyLoopsToo() {
        requests[1] += 20_000;
        placement.review();
        assertThat(next(1000)).filteredOn(loop -> loop == 1).hasSizeBetween(300, 333);
    }

    private List<Integer> next(int connections) {
        return IntStream.range(0, connections).mapToObj(_ -> placement.nextLoop()).toList();
    }
}
