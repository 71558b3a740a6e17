package org.payledger.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.payledger.consensus.ForceRequest;

/** When the command tells a replica that it has watched the lost nodes. Time is in milliseconds. */
class RepeatedForceRequestsTest {
    private static final class Node implements RepeatedForceRequests.Target {
        LongFunction<List<Integer>> goneAt = _ -> List.of(1, 2);
        LongUnaryOperator uptimeAt = now -> now % 3_000;
        boolean obeysWatchedForceRequests = true;
        boolean lastWasWatched;
        int forceRequests;
        long now;

        @Override
        public List<Integer> gone() {
            return goneAt.apply(now);
        }

        @Override
        public boolean requestForce(List<Integer> gone, Duration watched) {
            assertThat(gone).isEqualTo(gone());
            forceRequests++;
            lastWasWatched = new ForceRequest(gone, false, watched.toMillis(), null).isWatched();
            return !(lastWasWatched && obeysWatchedForceRequests);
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
    void onlyOnceTheyHaveBeenDownForLongerThanAFreshnessMarkerLasts() throws IOException, InterruptedException {
        RepeatedForceRequests.give(node);
        assertThat(node.now).isBetween(5_250L, 5_500L);
    }

    @Test
    void aNodeThatRanMeanwhileStartsTheWatchAgain() throws IOException, InterruptedException {
        node.goneAt = now -> now >= 3_000 && now < 4_000 ? List.of(2) : List.of(1, 2);
        RepeatedForceRequests.give(node);
        assertThat(node.now).isBetween(9_250L, 9_500L);
    }

    @Test
    void aSteadyNodeGetsOneOrdinaryForceRequest() throws IOException, InterruptedException {
        node.uptimeAt = now -> now + 20_000;
        RepeatedForceRequests.give(node);
        assertThat(node.forceRequests).isOne();
        assertThat(node.lastWasWatched).isFalse();
    }

    @Test
    void repeatedForceRequestsGiveUpOnANodeThatNeverObeys() {
        node.obeysWatchedForceRequests = false;
        assertThatThrownBy(() -> RepeatedForceRequests.give(node)).hasMessageContaining("keeps stopping");
    }
}
