package org.payledger.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.payledger.net.Address;

/** What a node makes of a shard 0 that lacks it, and a replica of a map that lacks its voters. */
class BelongingTest {
    private static final ClusterMap FIRST = Clusters.founded(3, 3, 1, 3);
    private static final ClusterMap ADDED = Clusters.adding(FIRST, "zone-0", null).published();
    private static final long FORCED = Era.ofForceRequest(1, 0);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # the register   | stops | takes callers | offers its map | could be taken back
            unread           | false | false | false | false
            unset            | true  | false | false | false
            earlier          | true  | false | false | false
            as late          | true  | false | false | false
            later            | true  | false | false | false
            lists it         | false | true  | true  | false
            forced, lists it | false | true  | true  | false
            lists another    | true  | false | false | false
            forced           | false | false | false | true
            """)
    void aNewNodeGoesOnOnlyIfShard0ListsIt(String register, boolean stops,
            boolean takesCallers, boolean offers, boolean isTakenBack) {
        ClusterMap held = switch (register) {
            case "as late" -> FIRST.published();
            case "later" -> FIRST.published().published();
            case "lists it" -> ADDED;
            case "lists another" -> FIRST.adding("https://other:1", new Address("other", 2), "zone-0", null);
            case "forced, lists it" -> ADDED.beginning(FORCED);
            case "forced" -> FIRST.beginning(FORCED);
            default -> FIRST;
        };
        var maps = new Maps(ADDED);
        maps.belongTo(3);
        if (!register.equals("unread")) {
            Throwable refusal = catchThrowable(() -> maps.registered(register.equals("unset") ? null : held));
            assertThat(refusal == null).as("it may change the register").isEqualTo(takesCallers);
        }
        assertThat(List.of(maps.unsupported().isDone(), !maps.isNewcomer(3), maps.mayOffer(3),
                held.hasLostAdditionOf(3, ADDED))).containsExactly(stops, takesCallers, offers, isTakenBack);
    }

    @Test
    void oneThatShard0HasListedAsksToBeTakenBackAfterAForcedQuorum() {
        var maps = new Maps(ADDED);
        maps.belongTo(3);
        maps.registered(ADDED);
        maps.offer(FIRST.beginning(FORCED));
        assertThat(maps.isForgotten()).isTrue();
        assertThat(maps.mayOffer(3)).isTrue();
    }

    /** It has lost its overrides, and the register is the original's, or its own cluster's. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatDialsElsewhereOffersItsMapOnlyOnceTheRegisterIsAsLate(boolean isItsOwn) {
        var maps = new Maps(FIRST);
        maps.offer(ADDED);
        maps.belongTo(0);
        maps.reroute();
        assertThat(maps.mayOffer(0)).isFalse();
        assertThat(catchThrowable(() -> maps.registered(isItsOwn ? ADDED : null)) == null).isEqualTo(isItsOwn);
        assertThat(maps.mayOffer(0)).isEqualTo(isItsOwn);
    }

    /** The nodes of a copy can still reach it, though it dials the original. */
    @Test
    void aNewNodeOffersNoMapThatHasRemovedIt() {
        var maps = new Maps(ADDED);
        maps.belongTo(3);
        maps.offer(ADDED.draining(3).published());
        assertThat(maps.current().member(3).state()).isEqualTo(Member.State.REMOVED);
        assertThat(maps.mayOffer(3)).isFalse();
    }

    /** The shard has moved from the nodes 0, 1 and 2 to 3, 4 and 5, and node 0 asks. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # voters | they were removed | shard 0 was forced | is former
            0 1 2   | true  | false | true
            0 1 2   | true  | true  | true
            0 1 2   | false | false | true
            0 1 2   | false | true  | false
            1 2 3   | true  | false | true
            1 2 3 4 | true  | false | false
            2 3 4   | true  | false | false
            0       | true  | false | false
            3 6 7   | true  | false | false
            """)
    void aLogIsAFormerOneIfTheMapLacksMostOfItsVoters(String voters, boolean removed, boolean forced,
            boolean isFormer) {
        List<Integer> holders = List.of(3, 4, 5);
        ClusterMap map = Clusters.founded(6, 3, 1, 3).with(0, new Placement(holders, null, holders));
        if (removed) map = Clusters.settled(map.draining(0).draining(1).draining(2));
        assertThat(FormerGroup.is(forced ? map.beginning(FORCED) : map, 0, 0,
                Stream.of(voters.split(" ")).map(Integer::valueOf).toList())).isEqualTo(isFormer);
    }
}
