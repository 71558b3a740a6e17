package org.payledger.server.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LayoutTest {
    /** Three nodes in a row share a shard, each in another zone, and the leaders take turns in the zones. */
    static Layout zoned(int nodes) {
        return layout(nodes, node -> "zone" + node % 3);
    }

    static int leaderOf(int shard) {
        return 3 * shard + shard % 3;
    }

    @Test
    void amongAThousandNodesNoneTalksToAHundred() {
        for (Layout layout : List.of(zoned(999), layout(999, _ -> ""), layout(999, node -> "rack" + node / 4))) {
            Map<Integer, Set<Integer>> peers = new HashMap<>();
            for (int sender = 0; sender < 999; sender++) {
                for (int shard = 0; shard < 333; shard++) {
                    int relay = layout.relays(sender, shard).getFirst();
                    link(peers, sender, relay);
                    link(peers, relay, leaderOf(shard));
                }
            }
            assertThat(peers.values()).allSatisfy(set -> assertThat(set).hasSizeLessThan(100));
            assertThat(IntStream.range(0, 333).mapToObj(shard -> peers.get(leaderOf(shard))))
                    .allSatisfy(set -> assertThat(set).hasSizeLessThan(60));
        }
    }

    @Test
    void leadersRelaysAndSweepersAreDifferentNodes() {
        Layout layout = zoned(900);
        List<Integer> sweepers = IntStream.range(0, 64).mapToObj(slot -> layout.sweepers(slot).getFirst()).distinct()
                .toList();
        List<Integer> relays = IntStream.range(0, 900 * 30).mapToObj(i -> layout.relays(i / 30, i % 30).getFirst())
                .distinct().toList();
        assertThat(sweepers).hasSize(5).noneMatch(LayoutTest::leads).doesNotContainAnyElementsOf(relays);
        assertThat(relays).hasSize(595).noneMatch(LayoutTest::leads);
    }

    @Test
    void aLostZoneTakesNoRelayFromTheOthersAndLeavesEachSweeperADeputy() {
        for (int nodes : new int[]{42, 96, 900}) {
            Layout layout = zoned(nodes);
            for (int sender = 0; sender < nodes; sender++) {
                assertThat(layout.relays(sender, sender).stream().map(relay -> relay % 3)).hasSize(4)
                        .startsWith(sender % 3, sender % 3).contains(0, 1, 2);
                assertThat(layout.sweepers(sender).stream().map(node -> node % 3)).containsExactlyInAnyOrder(0, 1, 2);
                assertThat(layout.sweepers(sender).stream().map(node -> node / 3)).as("cells").doesNotHaveDuplicates();
            }
        }
    }

    @Test
    void aSmallClusterHasNoRelays() {
        assertThat(zoned(39).isRelayed()).isFalse();
        assertThat(zoned(1).sweepers(7)).containsExactly(0);
    }

    @Test
    void whereEveryNodeLeadsLeadersRelayAndANewNodeMaySend() {
        var layout = new Layout(IntStream.range(0, 50).mapToObj(node -> new Layout.Node(node, "", true)).toList());
        assertThat(layout.relays(77, 5)).hasSize(4).allMatch(relay -> relay < 50);
    }

    private static Layout layout(int nodes, IntFunction<String> zone) {
        return new Layout(IntStream.range(0, nodes)
                .mapToObj(node -> new Layout.Node(node, zone.apply(node), leads(node))).toList());
    }

    private static boolean leads(int node) {
        return node == leaderOf(node / 3);
    }

    private static void link(Map<Integer, Set<Integer>> peers, int one, int other) {
        peers.computeIfAbsent(one, _ -> new HashSet<>()).add(other);
        peers.computeIfAbsent(other, _ -> new HashSet<>()).add(one);
    }
}
