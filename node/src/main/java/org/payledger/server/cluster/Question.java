package org.payledger.server.cluster;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;
import org.payledger.net.Lane;
import org.payledger.net.Network;
import org.payledger.net.Service;
import org.payledger.server.host.time.Sighting;

/** What nodes ask each other about the cluster. */
sealed interface Question {
    /** Answered by a {@link Pong}. */
    @Tag(1)
    record Ping(long mapVersion) implements Question {}

    /** Brings a map to a node that has not fetched it. Answered by a {@link Pong}. */
    @Tag(2)
    record Offer(ClusterMap map) implements Question {}

    /** Answered by the {@link Reports} of those of the nodes that can be reached. */
    @Tag(3)
    record Survey(List<Integer> nodes) implements Question {}

    /** Answered by the {@link ClusterMap}. */
    @Tag(4)
    record Fetch() implements Question {}

    /**
     * @param fitToLead the shards that the node is caught up on; none if it is stopping
     * @param warm see {@link Warmth}
     * @param slowness see {@link Slowness}
     * @param jumpMicros see {@link MedianClock#jumpMicros}
     * @param rememberedMicros see {@link TieBreak}
     * @param monotonicMicros less its {@link Slew}. See {@link MedianPace}
     * @param copies the shards whose replicas on the node are copies that have yet to be compared
     * @param synchronisedMicros see {@link MedianClock#synchronisedMicros}
     * @param starting whether it has yet to listen, or to load its accounts
     */
    record Pong(long clockMicros, long mapVersion, int clusterVersion, List<Integer> fitToLead, boolean warm,
            long slowness, @Since(value = 5, ignorable = true) @Nullable List<Sighting> sightings,
            @Since(value = 5, ignorable = true) @Nullable Long jumpMicros,
            @Since(value = 6, ignorable = true) @Nullable Hindrance hindrance,
            @Since(value = 7, ignorable = true) @Nullable Long rememberedMicros,
            @Since(value = 7, ignorable = true) @Nullable Long monotonicMicros,
            @Since(value = 8, ignorable = true) @Nullable List<Integer> copies,
            @Since(value = 8, ignorable = true) Slowness.@Nullable Lately slownessLately,
            @Since(value = 9, ignorable = true) @Nullable Long synchronisedMicros,
            @Since(value = 9, ignorable = true) @Nullable Boolean starting) {}

    record Reports(List<NodeReport> reports) {}

    default <T> CompletableFuture<T> ask(Network network, int node, long timeoutMillis, Class<T> answer) {
        return network.call(node, Service.CLUSTER, Lane.CONTROL, Codec.of(Question.class).encode(this), timeoutMillis)
                .thenApply(Codec.of(answer)::decode);
    }
}
