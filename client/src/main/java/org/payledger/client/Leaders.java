package org.payledger.client;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The open streams, and which of them goes to the leader of each {@linkplain Targets target}, by the word of their nodes.
 * It may be out of date, which costs a hop.
 */
final class Leaders {
    static final Leaders NONE = new Leaders(List.of(), List.of(), false);

    private final List<Stream> streams;
    private final List<JsonNode> routes;
    private final boolean direct;
    private final @Nullable Stream[] byTarget;

    /**
     * @param routes each stream's answer to {@code GET /v1/routes}
     * @param direct whether calls go to leaders at all
     */
    Leaders(List<Stream> streams, List<JsonNode> routes, boolean direct) {
        this.streams = List.copyOf(streams);
        this.routes = routes;
        this.direct = direct;
        byTarget = new Stream[direct && routes.stream().anyMatch(Leaders::leadsAny) ? Targets.COUNT : 0];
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

    static boolean leadsAny(JsonNode routes) {
        return !routes.path("slots").isEmpty();
    }

    boolean isFor(List<Stream> open, List<JsonNode> said, boolean toLeaders) {
        return streams.equals(open) && routes.equals(said) && direct == toLeaders;
    }

    /** How many shards have a stream to their leader that is not silent. */
    int shardsWithLeader() {
        Set<Integer> shards = new HashSet<>();
        for (int i = 0; i < streams.size(); i++) {
            if (streams.get(i).isSilent()) continue;
            for (JsonNode range : routes.get(i).path("slots"))
                shards.add(range.path("shard").intValue(-1));
        }
        return shards.size();
    }

    @Nullable
    Stream of(Errand errand) {
        int target = byTarget.length == 0 ? Targets.ANY : errand.target();
        return target == Targets.ANY ? null : byTarget[target];
    }
}
