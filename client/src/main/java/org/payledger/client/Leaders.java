package org.payledger.client;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The open streams, and which of them goes to the leader of each {@linkplain Targets target}, by the word of their nodes.
 * It may be out of date, which costs a hop.
 */
final class Leaders {
    static final Leaders NONE = new Leaders(List.of(), List.of());

    private final List<Stream> streams;
    private final List<JsonNode> routes;
    private final @Nullable Stream[] byTarget;

    /** @param routes each stream's answer to {@code GET /v1/routes} */
    Leaders(List<Stream> streams, List<JsonNode> routes) {
        this.streams = List.copyOf(streams);
        this.routes = routes;
        // If few nodes lead, as when three have one shard, the others had better do the work of reading calls.
        long leading = routes.stream().filter(said -> !said.path("slots").isEmpty()).count();
        byTarget = new Stream[leading == 0 || 4 * leading < 3L * streams.size() ? 0 : Targets.COUNT];
        if (byTarget.length == 0) return;
        int[] claims = new int[Targets.COUNT];
        for (int i = 0; i < streams.size(); i++) {
            for (JsonNode range : routes.get(i).path("slots")) {
                int end = Math.min(Targets.SLOTS, range.path("to").intValue(0));
                for (int slot = Math.max(0, range.path("from").intValue(0)); slot < end; slot++) {
                    claim(slot, streams.get(i), claims);
                }
                claim(Targets.shard(range.path("shard").intValue(-1)), streams.get(i), claims);
            }
        }
    }

    /** Several streams to one node get about equal shares of its slots. */
    private void claim(int target, Stream stream, int[] claims) {
        if (target == Targets.ANY) return;
        claims[target]++;
        if (Long.remainderUnsigned(Targets.mix(target * 131L + claims[target]), claims[target]) == 0) {
            byTarget[target] = stream;
        }
    }

    List<Stream> streams() {
        return streams;
    }

    List<JsonNode> routes() {
        return routes;
    }

    @Nullable
    Stream of(Errand errand) {
        int target = byTarget.length == 0 ? Targets.ANY : errand.target();
        return target == Targets.ANY ? null : byTarget[target];
    }
}
