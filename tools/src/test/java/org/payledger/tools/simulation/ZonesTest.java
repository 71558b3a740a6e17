package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Member;
import org.payledger.server.cluster.api.ClusterStatus;
import org.payledger.tools.chaos.load.Population;

/** Nodes take three zones in turn, and are given up after five seconds of silence. */
final class ZonesTest {
    @Test
    void theLastNodeOfAZoneIsRebuiltOnlyOnceThatZoneHasAnother() {
        try (var script = new Script(1, plan(4))) {
            ClusterMap before = script.cluster.map();
            script.kill(2);
            script.runFor(30);
            assertThat(script.cluster.map().placements()).isEqualTo(before.placements());
            assertThat(status(script, 0).toDo()).anyMatch(step -> step.contains("add a node in the zone zone-2"));
            script.add(0, 4, null);
            script.add(0, 5, null);
            script.cluster.demand("the rebuild", () -> script.cluster.isNeededNowhere(2));
            script.cluster.demand("a settled map", () -> script.cluster.map().isSettled());
            assertThat(script.cluster.map().shardsOn(5)).containsExactly(0, 1);
        }
    }

    @Test
    void aZoneThatIsDownIsLeftAsItIs() {
        try (var script = new Script(1, plan(6))) {
            script.kill(2, 5);
            script.runFor(30);
            assertThat(script.cluster.map().members()).allMatch(node -> node.state() == Member.State.ACTIVE);
            script.start(5);
            script.cluster.demand("the rebuild", () -> script.cluster.isNeededNowhere(2));
        }
    }

    @Test
    void everyNodeNamesACutLinkAndNoneAdvisesAForcedQuorum() {
        try (var script = new Script(1)) {
            script.runFor(10);
            int leader = script.cluster.leadersOf(0).getFirst();
            int other = (leader + 1) % 3;
            script.cluster.simulation.network().cut(leader, other);
            script.runFor(15);
            for (int id : script.cluster.ids()) {
                assertThat(status(script, id).problems()).as("node %d", id)
                        .noneMatch(problem -> problem.contains("force-quorum") || problem.contains("no leader"))
                        .anyMatch(problem -> problem.startsWith("The link between the nodes "
                                + Math.min(leader, other) + " and " + Math.max(leader, other)));
            }
        }
    }

    @Test
    void aLostMajorityIsNoCutLink() {
        try (var script = new Script(1)) {
            script.kill(0, 1);
            script.runFor(15);
            assertThat(status(script, 2).problems()).anyMatch(problem -> problem.contains("force-quorum"))
                    .noneMatch(problem -> problem.contains("link"));
        }
    }

    /** The reports are not of one moment, so each may come from a node that does not lead just then. */
    @Test
    void aChangeOfLeaderIsNotTakenForALeaderThatDoesNotAnswer() {
        try (var script = new Script(1)) {
            script.runFor(10);
            int leader = script.cluster.leadersOf(0).getFirst();
            List<CompletableFuture<ClusterStatus>> seen = new ArrayList<>();
            script.node(leader).hosts().forEach(host -> host.replica().transferLeadership((leader + 1) % 3));
            for (int step = 0; step < 200; step++) {
                seen.add(script.node(leader).survey());
                script.cluster.scheduler.runFor(Duration.ofNanos(100_000));
            }
            script.runFor(5);
            assertThat(seen.stream().flatMap(status -> status.join().problems().stream()))
                    .noneMatch(problem -> problem.contains("does not answer")).contains("Shard 0 has no leader.");
        }
    }

    private static ClusterStatus status(Script script, int via) {
        var status = script.node(via).survey();
        script.cluster.demand("the status", status::isDone);
        return status.join();
    }

    private static Plan plan(int nodes) {
        return new Plan(nodes, 3, 2, 3, 1, true, 1 << 20, 1 << 20, Duration.ofSeconds(5), Duration.ofMinutes(10), false,
                new Population(3, 2, 1, 1, 2), Set.of(), 0, 0, 32, false);
    }
}
