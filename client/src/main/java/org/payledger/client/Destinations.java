package org.payledger.client;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * The open streams, and which of them is nearest to each {@linkplain Targets target}, by the word of their nodes. It may
 * be out of date, which costs a hop.
 */
final class Destinations {
    /** Which replicas of its shard a call is sent to. */
    enum Aim {
        ANY_NODE, LEADER, FOLLOWER;

        /** The ranges of slots for which a node is such a replica, by its answer to {@code GET /v1/routes}. */
        JsonNode rangesIn(JsonNode routes) {
            return this == ANY_NODE ? MissingNode.getInstance() : routes.path(this == LEADER ? "slots" : "followed");
        }

        boolean isMetBy(JsonNode routes) {
            return !rangesIn(routes).isEmpty();
        }
    }

    static final Destinations NONE = new Destinations(List.of(), List.of(), Aim.ANY_NODE);

    private final List<Stream> streams;
    private final List<JsonNode> routes;
    private final Aim aim;
    private final @Nullable Stream[] byTarget;

    /** @param routes each stream's answer to {@code GET /v1/routes} */
    Destinations(List<Stream> streams, List<JsonNode> routes, Aim aim) {
        this.streams = List.copyOf(streams);
        this.routes = routes;
        this.aim = aim;
        byTarget = new Stream[routes.stream().anyMatch(aim::isMetBy) ? Targets.COUNT : 0];
        if (byTarget.length == 0) return;
        int[] claims = new int[Targets.COUNT];
        for (int i = 0; i < streams.size(); i++) {
            for (JsonNode range : aim.rangesIn(routes.get(i))) {
                int end = Math.min(Targets.SLOTS, range.path("to").intValue(0));
                for (int slot = Math.max(0, range.path("from").intValue(0)); slot < end; slot++) {
                    claim(slot, streams.get(i), claims);
                }
                claim(Targets.shard(range.path("shard").intValue(-1)), streams.get(i), claims);
            }
        }
    }

    /** Streams that name the same slots get about equal shares of them. */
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

    boolean isFor(List<Stream> open, List<JsonNode> said, Aim wanted) {
        return streams.equals(open) && routes.equals(said) && aim == wanted;
    }

    /** How many streams go to a node that leads nothing and is not silent. */
    long followers() {
        return streams.stream().filter(stream -> !stream.isSilent() && Aim.FOLLOWER.isMetBy(stream.routes())).count();
    }

    @Nullable
    Stream of(Errand errand) {
        int target = byTarget.length == 0 ? Targets.ANY : errand.target();
        return target == Targets.ANY ? null : byTarget[target];
    }
}
