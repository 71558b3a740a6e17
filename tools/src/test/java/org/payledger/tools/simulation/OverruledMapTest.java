package org.payledger.tools.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.payledger.server.cluster.Member;
import org.payledger.simulator.Simulation;

/**
 * Shard 0 is forced, and the nodes that were given up return at once with a map that they changed by themselves. The survivor
 * takes that map if it arrives before the version jumps, and never afterwards.
 */
final class OverruledMapTest {
    /** When the lost nodes start again, and whether the survivor can hear them before its version jumps. */
    enum Return {
        AT_THE_JUMP, AT_ONCE_UNHEARD, AT_ONCE, AT_ONCE_WITH_OLD_PACKETS, AT_ONCE_AFTER_A_FORCE_REQUEST_WITH_THEIR_MAP
    }

    static Stream<Arguments> returns() {
        return Stream.of(Return.values())
                .flatMap(how -> LongStream.rangeClosed(1, 4).mapToObj(seed -> Arguments.of(seed, how)));
    }

    @ParameterizedTest
    @MethodSource("returns")
    void theSurvivorsMapStands(long seed, Return how) {
        var simulation = new Simulation(seed);
        try (var diary = new Diary(simulation.scheduler(), _ -> {})) {
            var cluster = new Cluster(simulation, Plan.calm(), diary);
            cluster.ids().forEach(cluster::start);
            cluster.demand("a cluster that is well", cluster::isWell);
            List<Member> original = cluster.map().members();
            List<Integer> lost = List.of(1, 2);
            lost.forEach(id -> simulation.network().cut(0, id));
            cluster.demand("another leader", () -> cluster.leadersOf(0).stream().anyMatch(lost::contains));
            var added = Objects.requireNonNull(cluster.up(1)).change(map -> cluster.adding(map, 9, null));
            cluster.demand("the change", added::isDone);
            assertThat(added.join().members()).hasSize(4);
            cluster.scheduler.runFor(Duration.ofSeconds(2));
            lost.forEach(id -> cluster.machine(id).losePower());
            if (how != Return.AT_ONCE_WITH_OLD_PACKETS) simulation.network().reset(0);
            simulation.network().heal();
            cluster.scheduler.runFor(Duration.ofSeconds(2));

            boolean told = how == Return.AT_ONCE_AFTER_A_FORCE_REQUEST_WITH_THEIR_MAP;
            if (told) cluster.requestForce(0, 0, List.of(1, 2, 3), added.join());
            else
                cluster.requestForce(0, 0, lost);
            assertThat(cluster.scheduler.runUntil(() -> !cluster.leadersOf(0).isEmpty(), Duration.ofSeconds(10)))
                    .isTrue();
            NodeProcess survivor = Objects.requireNonNull(cluster.up(0));
            if (how == Return.AT_ONCE_UNHEARD) lost.forEach(id -> simulation.network().cut(0, id));
            if (how != Return.AT_THE_JUMP) lost.forEach(cluster::start);
            var heard = new AtomicBoolean();
            assertThat(cluster.scheduler.runUntil(() -> {
                if (survivor.map().equals(added.join())) heard.set(true);
                return survivor.map().version() > added.join().version();
            }, Duration.ofSeconds(1))).isTrue();
            if (how == Return.AT_THE_JUMP || how == Return.AT_ONCE_UNHEARD) assertThat(heard).isFalse();
            if (told) assertThat(heard).isTrue();
            List<Member> members = heard.get() ? added.join().members() : original;
            assertThat(survivor.map().members()).isEqualTo(members);

            simulation.network().heal();
            lost.forEach(cluster::start);
            cluster.scheduler.runFor(Duration.ofSeconds(2));
            assertThat(cluster.running()).hasSize(3).allMatch(node -> node.map().members().equals(members));
            if (heard.get()) cluster.setUp(members.getLast(), survivor.map());
            cluster.demand("a cluster that is well", cluster::isWell);
            assertThat(cluster.map().present()).map(Member::url).isEqualTo(members.stream().map(Member::url).toList());
        }
    }
}
