package org.payledger.client;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class DestinationsTest {
    @Test
    void callsThatNameOnlyAShardUseEveryStreamToItsLeaderAndNoOther() {
        List<Stream> streams = List.of(unopenedStream("a"), unopenedStream("a"), unopenedStream("b"));
        JsonNode first = Json.MAPPER.readTree("[{\"from\":0,\"to\":8192,\"shard\":0}]");
        JsonNode second = Json.MAPPER.readTree("[{\"from\":8192,\"to\":16384,\"shard\":1}]");
        var destinations = new Destinations(streams, List.of(first, first, second), Gateways.NONE);

        assertThat(IntStream.range(0, 200).mapToObj(call -> destinations.of(Targets.shard(0))).distinct())
                .containsExactlyInAnyOrder(streams.get(0), streams.get(1));
        assertThat(destinations.of(Targets.shard(1))).isSameAs(streams.get(2));
        assertThat(destinations.of(Targets.shard(2))).isNull();
    }

    @Test
    void aClientThatFillsOnlySomeGatewaysSharesTheOthersCallsAmongThem() {
        List<Stream> streams = IntStream.range(0, 16).mapToObj(shard -> unopenedStream("g" + shard)).toList();
        List<String> named = IntStream.range(0, 16)
                .mapToObj(shard -> "{\"url\":\"%s\",\"slots\":[{\"from\":%d,\"to\":%d,\"shard\":%d}]}"
                        .formatted(streams.get(shard).node, 1024 * shard, 1024 * (shard + 1), shard))
                .toList();
        URI given = streams.get(0).node;
        Gateways all = Gateways.NONE.after(given, true, Json.MAPPER.readTree(
                "{\"cluster\":\"ours\",\"version\":1,\"url\":\"%s\",\"gateways\":%s}".formatted(given, named)));
        var destinations = new Destinations(streams, List.of(), all.only(Streams.earnedGateways(4_200, 16), 28));

        List<Integer> used = List.of(12, 13, 14, 15, 0, 1, 2, 3);
        assertThat(used).allSatisfy(shard -> assertThat(destinations.of(1024 * shard)).isSameAs(streams.get(shard))
                .isSameAs(destinations.of(Targets.shard(shard))));
        assertThat(IntStream.range(0, Targets.SLOTS).mapToObj(destinations::of)
                .collect(groupingBy(streams::indexOf, counting()))).containsOnlyKeys(used)
                .allSatisfy((gateway, slots) -> assertThat(slots).isBetween(1800L, 2300L));
    }

    @ParameterizedTest
    @CsvSource({"999, 2, 0", "1000, 2, 2", "3999, 8, 0", "3999, 50, 0", "14000, 50, 28", "90000, 50, 50",
            "90000, 0, 0"})
    void aClientUsesAllGatewaysOrAtLeastEightOrNone(int callsASecond, int gateways, int used) {
        assertThat(Streams.earnedGateways(callsASecond, gateways)).isEqualTo(used);
    }

    @SuppressWarnings("NullAway") // Only a stream that is started uses its transport.
    private static Stream unopenedStream(String host) {
        return new Stream(URI.create("http://" + host + ".invalid"), null, () -> {}, () -> {}, () -> {});
    }
}
