package org.payledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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

    @SuppressWarnings("NullAway") // Only a stream that is started uses its transport.
    private static Stream unopenedStream(String host) {
        return new Stream(URI.create("http://" + host + ".invalid"), null, () -> {});
    }
}
