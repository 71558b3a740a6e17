package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.net.Address;

class ClusterMapTest {
    private static final ClusterMap MAP = Clusters.founded(3, 0, 1, 3);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            https://host-1:7401 | host-1:7402 | node 1 already has the address host-1:7401
            https://host-1:7399 | host-1:7400 | node 1 already has the address host-1:7400
            http://HOST-2:7400  | host-9:7401 | node 2 already has the address HOST-2:7400
            https://host-9:7400 | host-9:7400 | one port for clients and another for its peers
            https://a.test.:1   | a.test.:2   | ends with a dot
            """)
    void refusesANodeThatCouldNotServe(String url, String peer, String message) {
        assertThatThrownBy(() -> MAP.adding(url, Address.parse(peer), "", null))
                .isInstanceOf(IllegalArgumentException.class).hasMessageContaining(message);
    }

    @Test
    void whereEveryNodeHasAZoneANewOneNeedsOneToo() {
        ClusterMap zoned = Clusters.founded(4, 3, 3, 3);
        assertThatThrownBy(() -> Clusters.adding(zoned, "", 3)).hasMessageContaining("HOST@ZONE");
        assertThatThrownBy(() -> Clusters.adding(zoned, "", null)).hasMessageContaining("HOST@ZONE");
        ClusterMap next = Clusters.settled(Clusters.joined(zoned, "zone-0", 3));
        assertThat(next.placements()).allSatisfy(
                shard -> assertThat(shard.members()).map(node -> next.member(node).zone()).doesNotHaveDuplicates());
    }

    @Test
    void aNodeThatOnlyTakesCallersGetsNoHeirThatTakesReplicas() {
        ClusterMap map = MAP.admitting("http://front:1", new Address("front", 2), "",
                new Member.Admission("token", "attempt", false), List.of()).started(3);
        assertThatThrownBy(() -> Clusters.adding(map, "", 3)).hasMessageContaining("--no-replicas");
        assertThat(map.draining(3).published().present()).hasSize(3);
    }

    @Test
    void aMistypedNodeCanBeDrainedBesideADeadOne() {
        ClusterMap map = Clusters.adding(MAP.dead(2), "", 2);
        assertThat(map.draining(3).published().present()).map(Member::id).containsExactly(0, 1, 2);
        assertThatThrownBy(() -> map.draining(1)).hasMessageContaining("fewer than 3 active nodes");
    }

    @Test
    void refusesMoreShardsThanItsNodesCanHold() {
        assertThat(MAP.withShards(256).placements()).hasSize(256);
        assertThatThrownBy(() -> MAP.withShards(1200)).hasMessageContaining("at most 256 shards");
    }

    @Test
    void aNodeTakesNoMapThatLacksAShardWithSlots() {
        var maps = new Maps(Clusters.founded(3, 0, 2, 3));
        maps.belongTo(1);
        ClusterMap grown = maps.current();
        maps.offer(grown.with(MAP.slots(), null).with(grown.members(), MAP.placements())
                .beginning(Era.ofForceRequest(1, 0)));

        assertThat(maps.current()).isEqualTo(grown);
        assertThat(maps.unsupported().getNow("")).contains("never heard of shard 1");
    }

    @Test
    void aNodeTakesNoMapThatGivesItsNumberToAnother() {
        var maps = new Maps(Clusters.joined(MAP, "", null));
        maps.belongTo(3);
        maps.offer(
                MAP.adding("https://other:1", new Address("other", 2), "", null).beginning(Era.ofForceRequest(1, 0)));

        assertThat(maps.current().member(3).peer().host()).isEqualTo("host-3");
        assertThat(maps.unsupported().getNow("")).contains("given to another");
    }

    @Test
    void aNodeThatStandsInForAReplacementThatNeverStartedRelievesTheOriginal() {
        ClusterMap map = Clusters.founded(3, 0, 1, 3).adding("http://spare:7400", Address.parse("spare:7401"), "", 2);
        map = Clusters.settled(Clusters.joined(map, "", 3));
        assertThat(map.present()).map(Member::id).containsExactly(0, 1, 4);
        assertThat(map.holdersOf(0)).containsExactlyInAnyOrder(0, 1, 4);
    }
}
