package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.payledger.server.cluster.Clusters.founded;
import static org.payledger.server.cluster.Clusters.joined;
import static org.payledger.server.cluster.Clusters.settled;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.payledger.net.Address;
import org.payledger.server.archive.ArchiveSettings;
import org.payledger.server.cluster.api.RegionStatus;
import org.payledger.server.config.ConfigFiles;

final class RegionPlacementTest {
    private static final List<String> ORDER = List.of("zone-0", "zone-1", "zone-2");

    @ParameterizedTest
    @CsvSource({"3, 4", "4, 3", "8, 6", "21, 7", "24, 16"})
    void everyGoalHasOneNodeOfEachRegionInTheirOrder(int nodes, int shards) {
        ClusterMap map = stretched(nodes, shards);
        assertThat(zonesOfGoals(map)).containsOnly(ORDER);
        if (nodes % 3 != 0) return;
        Map<Integer, Long> led = map.placements().stream()
                .collect(Collectors.groupingBy(shard -> shard.goal().getFirst(), Collectors.counting()));
        assertThat(led.values()).containsOnly((long) Math.ceilDiv(shards, nodes / 3));
    }

    @Test
    void anotherOrderCopiesNothingAndLeavesTheCallersUntilTheLeadHasMoved() {
        List<String> order = List.of("zone-1", "zone-2", "zone-0");
        ClusterMap map = stretched(9, 6).withRegions(order);
        assertThat(zonesOfGoals(map)).containsOnly(order);
        assertThat(Clusters.copies(map)).isZero();
        assertThat(map.regions()).isEqualTo(new Regions(order, "zone-0"));
        assertThat(map.withRegions(order)).isEqualTo(map);
    }

    @Test
    void aNewRegionGetsEveryShardOfTheOldOneAndNothingBeforeItIsListed() {
        ClusterMap map = joined(joined(stretched(6, 4), "south", null), "south", null);
        assertThat(Clusters.copies(map)).isZero();
        List<String> order = List.of("zone-1", "zone-2", "south");
        map = map.withRegions(order);
        assertThat(zonesOfGoals(map)).containsOnly(order);
        assertThat(Clusters.copies(map)).isEqualTo(4);
        assertThat(settled(map.draining("zone-0")).present()).extracting(Member::zone).doesNotContain("zone-0");
    }

    @Test
    void theLastNodeOfARegionIsNeitherGivenUpNorDrainedNorReplacedElsewhere() {
        ClusterMap map = joined(stretched(4, 2), "south", null);
        assertThat(map.dead(1)).isEqualTo(map);
        assertThatThrownBy(() -> map.draining(1)).hasMessageContaining("no node in the region zone-1");
        assertThatThrownBy(() -> map.draining("zone-0")).hasMessageContaining("is one of the regions");
        assertThatThrownBy(() -> map.draining("nowhere")).hasMessageContaining("no node is in the zone");
        assertThatThrownBy(() -> Clusters.adding(map, "south", 1)).hasMessageContaining("in its own region");
        assertThat(zonesOfGoals(map.dead(0))).containsOnly(ORDER);
        assertThat(zonesOfGoals(joined(map, "zone-1", 1))).containsOnly(ORDER);
    }

    @Test
    void aRegionWhoseLastAddressWentToAnotherZoneKeepsItsPlace() {
        ClusterMap map = stretched(3, 2);
        Member old = map.member(1);
        map = Succession.started(map.admitting(old.url(), new Address("host-1", 7401), "zone-0",
                new Member.Admission("token", "attempt", true), List.of(1)), 3, List.of(1));
        assertThat(map.member(1).state()).isEqualTo(Member.State.DEAD);
        assertThat(zonesOfGoals(map)).containsOnly(ORDER);
        assertThat(RegionStatus.toDo(map)).singleElement().asString().contains("Add a node in the region zone-1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', value = {"zone-0,zone-1|list 3 regions", "zone-0,zone-1,zone-1|a name of its own",
            "zone-0,zone-1,|a name of its own", "zone-0,zone-1,mars|has started in the zone mars"})
    void aListThatMakesNoSenseIsRefused(String list, String message) {
        assertThatThrownBy(() -> founded(3, 3, 1, 3).withRegions(List.of(list.split(",", -1))))
                .isInstanceOf(IllegalArgumentException.class).hasMessageContaining(message);
    }

    @Test
    void noMapHasRegionsBeforeTheUpgradeIsFinalizedOrAfterTheyAreDropped() {
        assertThatThrownBy(() -> founded(3, 3, 1, 3).atClusterVersion(7).withRegions(ORDER))
                .hasMessageContaining("cluster finalize");
        ClusterMap map = stretched(3, 3);
        assertThat(ClusterMap.CODEC.decode(ClusterMap.CODEC.encode(map))).isEqualTo(map);
        ClusterMap plain = map.withRegions(List.of());
        assertThat(ConfigFiles.MAPPER.writeValueAsString(plain)).doesNotContain("regions");
        assertThat(plain.placements()).extracting(shard -> shard.goal().getFirst()).containsExactlyInAnyOrder(0, 1, 2);
    }

    @Test
    void gatewaysFollowTheLeadingRegion() {
        ClusterMap map = stretched(12, 2);
        for (String leading : ORDER) {
            ClusterMap led = map.in(new Regions(ORDER, leading));
            assertThat(led.gateways()).hasSize(2).flatMap(own -> own)
                    .allMatch(node -> map.member(node).zone().equals(leading) && map.shardsOn(node).isEmpty());
            assertThat(led.member(led.preferredLeaderOf(1)).zone()).isEqualTo(leading);
        }
    }

    @Test
    void theLeadGoesToTheFirstRegionThatIsFitAndHasNotJustReturned() {
        assertThat(step(2, _ -> true, _ -> false)).contains(new Step.HandOver(0));
        assertThat(step(2, node -> node != 0, _ -> false)).contains(new Step.HandOver(1));
        assertThat(step(2, _ -> true, node -> node == 0)).contains(new Step.HandOver(1));
        assertThat(step(1, _ -> true, node -> node == 0)).isEmpty();
        assertThat(step(0, _ -> true, _ -> false)).isEmpty();
    }

    @Test
    void theStatusWarnsOfHistoryThatOnlyOneBucketWouldHold() {
        var bucket = new ArchiveSettings("s3://ledger/prod", 30);
        assertThat(RegionStatus.toDo(stretched(3, 1).withArchive(bucket))).hasSize(1);
        assertThat(RegionStatus.toDo(stretched(3, 1).withArchive(bucket.forRegions()))).isEmpty();
        assertThat(RegionStatus.toDo(stretched(3, 1).withArchive(bucket.withSpare("s3://other")))).isEmpty();
        assertThat(RegionStatus.toDo(founded(3, 3, 1, 3).withArchive(bucket))).isEmpty();
    }

    private static Optional<Step> step(int self, IntPredicate fit, IntPredicate returned) {
        return Step.next(stretched(3, 1), 0, self, List.of(0, 1, 2), fit, fit, _ -> false, returned, _ -> false);
    }

    private static ClusterMap stretched(int nodes, int shards) {
        return settled(founded(nodes, 3, shards, 3).withRegions(ORDER));
    }

    private static List<List<String>> zonesOfGoals(ClusterMap map) {
        return map.placements().stream()
                .map(shard -> shard.goal().stream().map(node -> map.member(node).zone()).toList()).toList();
    }
}
