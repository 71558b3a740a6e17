package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A janitor's steps share frames, so one that needs the next cluster version would have the others refused with it. */
final class UnfinalizedJanitorTest {
    @Test
    void aLeaderThatHasSeenAnOutageStillMovesAnIdleShardsTime() {
        try (var script = new Script(1, Plan.beforeFinalizing())) {
            Cluster cluster = script.cluster;
            script.runFor(10);
            int freshnessMarker = cluster.leadersOf(0).getFirst();
            List<Integer> others = cluster.ids().stream().filter(id -> id != freshnessMarker).toList();
            var paused = requireNonNull(cluster.machine(freshnessMarker).process());
            paused.pause();
            others.forEach(script::kill);
            script.runFor(4);
            others.forEach(script::start);
            cluster.demand("a leader", () -> others.stream().anyMatch(cluster.leadersOf(0)::contains));
            script.runFor(2);
            paused.resume();
            script.runFor(5);
            cluster.demand("its first leader", () -> cluster.leadersOf(0).equals(List.of(freshnessMarker)));
            var host = script.node(freshnessMarker).hosts().iterator().next();
            script.runFor(5);
            long before = host.soundMicros();
            script.runFor(10);
            assertThat(host.soundMicros()).isGreaterThan(before);
        }
    }
}
