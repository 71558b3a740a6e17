package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.ForceOrder;

/** When the command tells a replica that it has watched the lost nodes. Time is in milliseconds. */
class RepeatedOrdersTest {
    private static final class Node implements RepeatedOrders.Target {
        LongFunction<List<Integer>> goneAt = _ -> List.of(1, 2);
        LongUnaryOperator uptimeAt = now -> now % 3_000;
        boolean obeysWatchedOrders = true;
        boolean lastWasWatched;
        int orders;
        long now;

        @Override
        public List<Integer> gone() {
            return goneAt.apply(now);
        }

        @Override
        public boolean order(List<Integer> gone, Duration watched) {
            assertThat(gone).isEqualTo(gone());
            orders++;
            lastWasWatched = new ForceOrder(gone, false, watched.toMillis(), null).isWatched();
            return !(lastWasWatched && obeysWatchedOrders);
        }

        @Override
        public Duration uptime() {
            return Duration.ofMillis(uptimeAt.applyAsLong(now));
        }

        @Override
        public long nanoTime() {
            return Duration.ofMillis(now).toNanos();
        }

        @Override
        public void sleep(Duration time) {
            now += time.toMillis();
        }
    }

    private final Node node = new Node();

    @Test
    void onlyOnceTheyHaveBeenDownForLongerThanAWitnessLasts() throws IOException, InterruptedException {
        RepeatedOrders.give(node);
        assertThat(node.now).isBetween(5_250L, 5_500L);
    }

    @Test
    void aNodeThatRanMeanwhileStartsTheWatchAgain() throws IOException, InterruptedException {
        node.goneAt = now -> now >= 3_000 && now < 4_000 ? List.of(2) : List.of(1, 2);
        RepeatedOrders.give(node);
        assertThat(node.now).isBetween(9_250L, 9_500L);
    }

    @Test
    void aSteadyNodeGetsOneOrdinaryOrder() throws IOException, InterruptedException {
        node.uptimeAt = now -> now + 20_000;
        RepeatedOrders.give(node);
        assertThat(node.orders).isOne();
        assertThat(node.lastWasWatched).isFalse();
    }

    @Test
    void repeatedOrdersGiveUpOnANodeThatNeverObeys() {
        node.obeysWatchedOrders = false;
        assertThatThrownBy(() -> RepeatedOrders.give(node)).hasMessageContaining("keeps stopping");
    }
}
