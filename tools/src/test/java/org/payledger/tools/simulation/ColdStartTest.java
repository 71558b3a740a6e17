package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.net.Message;
import org.payledger.net.Service;

/** What is asked of nodes that have just started. */
final class ColdStartTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void aLeaderThatReturnsGetsItsShardBackOnlyOnceItHasStarted(int othersAgeSeconds) {
        try (var script = new Script(1)) {
            Cluster cluster = script.cluster;
            script.runFor(othersAgeSeconds);
            int leader = cluster.map().preferredLeaderOf(0);
            script.kill(leader);
            script.runFor(2);
            script.start(leader);
            Runnable listen = cluster.process(leader).warmUp();
            script.runFor(20);
            assertThat(cluster.leadersOf(0)).hasSize(1).doesNotContain(leader);

            listen.run();
            cluster.demand("the hand-back", () -> cluster.leadersOf(0).equals(List.of(leader)));
        }
    }

    @Test
    void afterALossOfPowerAnElectionAsksEveryNodeWithoutConnectingToEach() {
        try (var script = new Script(1, Plan.calm(24, 3, 8))) {
            Cluster cluster = script.cluster;
            Set<Integer> asked = new HashSet<>();
            Set<List<Integer>> askedDirectly = new HashSet<>();
            cluster.ids().forEach(id -> cluster.machine(id).losePower());
            cluster.simulation.network().lose(message -> {
                if (message.service() != Service.RECOVERY.ordinal() || message.kind() != Message.Kind.REQUEST)
                    return false;
                if (script.recorded.holdersOf(0).contains(message.from())) asked.add(message.to());
                if (!message.routed() && !script.recorded.neighboursOf(message.from()).contains(message.to()))
                    askedDirectly.add(List.of(message.from(), message.to()));
                return false;
            });
            cluster.ids().forEach(cluster::start);
            script.awaitWell();
            assertThat(asked).hasSizeGreaterThanOrEqualTo(23);
            assertThat(askedDirectly).isEmpty();
        }
    }

    @Test
    void aNodeThatTheGridDoesNotReachIsAskedDirectly() {
        try (var script = new Script(1, Plan.calm(24, 3, 8))) {
            Cluster cluster = script.cluster;
            Set<Integer> asked = new HashSet<>();
            cluster.ids().forEach(id -> cluster.machine(id).losePower());
            cluster.simulation.network().lose(message -> {
                if (message.service() != Service.RECOVERY.ordinal()) return false;
                if (!message.routed() && cluster.leadersOf(0).isEmpty()
                        && script.recorded.holdersOf(0).contains(message.from()))
                    asked.add(message.to());
                return message.routed();
            });
            cluster.ids().forEach(cluster::start);
            script.awaitWell();
            assertThat(asked).hasSizeGreaterThanOrEqualTo(23);
        }
    }
}
