package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.server.cluster.ClusterMap;

/** A leader with a wrong row is copied to the nodes that replace others. Its copies must not bear it out. */
final class WrongRowInAMoveTest extends DivergenceScript {
    /** The places count from the leader's. */
    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1", "1, 2", "0, 3"})
    void noAnswerShowsTheRowAndASoundReplicaStays(int firstPlace, int places) {
        forget(leader);
        for (int round = 0; round < 3; round++) {
            cluster.scheduler.runFor(Duration.ofSeconds(3));
            cluster.ids().forEach(id -> cluster.demand("a checkpoint", host(id).replica().checkpoint()::isDone));
        }
        new Audits(cluster, Duration.ofSeconds(1));
        for (int place = 0; place < places; place++)
            replace((leader + firstPlace + place) % 3, 3 + place);
        // There may be four voters for only a few milliseconds.
        for (int step = 0; step < 240_000 && host(leader).replica().status().members().size() < 4; step++)
            cluster.scheduler.runFor(Duration.ofNanos(500_000));
        assertThat(host(leader).replica().status().members()).hasSize(4);
        int copy = host(leader).replica().status().members().stream().filter(id -> id >= 3).findAny().orElseThrow();
        assertThat(host(copy).replica().origin().node()).isEqualTo(leader);

        List<CompletableFuture<Boolean>> seenReversed = new ArrayList<>();
        for (int millis = 1; millis < 30_000; millis *= 2) {
            seenReversed.add(start(gateway -> gateway.find(transfer.id()))
                    .thenApply(found -> found.orElseThrow().sequel() != null));
            cluster.scheduler.runFor(Duration.ofMillis(millis));
        }
        cluster.demand("the outcomes", () -> seenReversed.stream().allMatch(Future::isDone));
        assertThat(seenReversed).allMatch(seen -> seen.isCompletedExceptionally() || seen.join());
        assertThat(cluster.map().holdersOf(0)).anyMatch(id -> id < 3 && id != leader);
    }

    private void replace(int old, int heir) {
        var changed = requireNonNull(cluster.up(leader)).change(map -> cluster.adding(map, heir, old));
        cluster.demand("the change", changed::isDone);
        ClusterMap map = changed.join();
        cluster.setUp(map.member(heir), map);
    }
}
