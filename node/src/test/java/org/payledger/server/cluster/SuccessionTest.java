package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.payledger.net.Address;
import org.payledger.server.cluster.Member.Admission;
import org.payledger.server.cluster.Member.State;

class SuccessionTest {
    private static final ClusterMap MAP = Clusters.founded(24, 3, 8, 3);

    @Test
    void aNewcomerGetsExactlyTheReplicasOfTheSilentNodeOfItsZone() {
        ClusterMap map = join(MAP, "zone-1", true, List.of(3, 4));
        assertThat(map.member(4).state()).isEqualTo(State.DEAD);
        assertThat(map.member(3).state()).isEqualTo(State.ACTIVE);
        assertThat(Clusters.copies(map)).isEqualTo(1);
        assertThat(Clusters.settled(map).shardsOn(24)).isEqualTo(MAP.shardsOn(4));
    }

    @Test
    void twoNewcomersTakeTwoPlaces() {
        ClusterMap map = join(join(MAP, "zone-1", true, List.of(4, 7)), "zone-1", true, List.of(4, 7));
        assertThat(List.of(24, 25)).map(node -> map.member(node).replaces()).containsExactly(4, 7);
    }

    @Test
    void replacedNodesDoNotCountTowardsTheHalfOfAZoneThatStopsRebuilding() {
        ClusterMap map = MAP;
        for (int node = 1; node < 24; node += 3)
            map = Clusters.settled(join(map, "zone-1", true, List.of(node)));
        assertThat(map.dead(24).member(24).state()).isEqualTo(State.DEAD);
    }

    @Test
    void aReplacedNodeThatReturnsIsNotRemovedAtItsNextSilence() {
        ClusterMap replaced = Clusters.settled(join(MAP, "zone-1", true, List.of(4)));
        assertThat(Succession.isExpendable(replaced, replaced.member(4))).isTrue();
        ClusterMap again = Clusters.settled(replaced.started(4).dead(4));
        assertThat(again.isVacated(again.member(4))).isTrue();
        assertThat(Succession.isExpendable(again, again.member(4))).isFalse();
    }

    @Test
    void whileAShardIsNewOnlyAnOperatorsCommandRemovesAReplacedNode() {
        ClusterMap map = Clusters.settled(join(MAP.withShards(9), "zone-1", true, List.of(4)));
        assertThat(map.awaitsVacated()).isTrue();
        assertThat(Succession.isExpendable(map, map.member(4))).isFalse();
        assertThat(map.withShards(9).published().member(4).state()).isEqualTo(State.REMOVED);
    }

    @Test
    void aCountOfShardsThatChangesNothingRemovesNoNode() {
        ClusterMap map = Clusters.settled(MAP.dead(4));
        assertThat(map.withShards(8).published().member(4).state()).isEqualTo(State.DEAD);
    }

    @Test
    void aNodeWithoutReplicasTakesNoneAndNoHoldersPlace() {
        ClusterMap map = join(MAP, "zone-1", false, List.of(4));
        assertThat(map.member(24).state()).isEqualTo(State.ACTIVE);
        assertThat(map.member(4).state()).isEqualTo(State.ACTIVE);
        assertThat(map.withShards(100).involves(24)).isFalse();
        assertThat(ClusterMap.CODEC.decode(ClusterMap.CODEC.encode(map))).isEqualTo(map);
    }

    @Test
    void aNewcomerMayHaveTheAddressOfASilentNodeWhichThenCannotReturn() {
        Member old = MAP.member(4);
        var admission = new Admission("token", "attempt", true);
        assertThatThrownBy(() -> MAP.admitting(old.url(), old.peer(), old.zone(), admission, List.of()))
                .hasMessageContaining("node 4 already has the address");
        ClusterMap map = Succession.started(MAP.admitting(old.url(), old.peer(), old.zone(), admission, List.of(4)), 24,
                List.of(1, 4));
        assertThat(map.member(24).replaces()).isEqualTo(4);
        assertThat(map.started(4).member(4).state()).isEqualTo(State.DEAD);
    }

    @Test
    void aNewcomerAtTheAddressOfAnotherZonesOnlyNodeDoesNotCrowdItsOwn() {
        ClusterMap three = Clusters.founded(3, 3, 1, 3);
        Member old = three.member(2);
        ClusterMap map = Succession.started(three.admitting(old.url(), old.peer(), "zone-0",
                new Admission("token", "attempt", true), List.of(2)), 3, List.of(2));
        assertThat(ZoneSpread.majorityAmong(map, map.placements().getFirst().goal())).isEmpty();
        assertThat(join(map, "zone-2", true, List.of(2)).placements().getFirst().goal()).contains(4).doesNotContain(2);
    }

    @Test
    void aNewcomerNeedsAZoneWhereEveryNodeHasOne() {
        assertThatThrownBy(() -> join(MAP, "", true, List.of())).hasMessageContaining("every node has a zone");
    }

    private static ClusterMap join(ClusterMap map, String zone, boolean takesReplicas, List<Integer> silent) {
        int node = map.members().size();
        String host = "host-" + node;
        return Succession.started(map.admitting("https://" + host + ":7400", new Address(host, 7401), zone,
                new Admission("token-" + node, "attempt", takesReplicas), List.of()), node, silent);
    }
}
