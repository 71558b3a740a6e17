package org.payledger.server.cluster;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/**
 * Tells a client which slots this node leads, so that it can save a hop. Each node speaks only of itself, so the answer
 * also serves a client that reaches it under another name or through a load balancer.
 */
public record LeaderRoutes(ClusterContext node, Hosts hosts) {
    private record Slots(int from, int to, int shard) {}

    private record Led(int nodes, int shards, List<Slots> slots) {}

    public void addTo(Routes routes) {
        routes.get("/v1/routes", Permission.READ, _ -> CompletableFuture.completedFuture(Response.of(200, led())));
    }

    private Led led() {
        ClusterMap map = node.maps().current();
        SlotMap slots = map.slots();
        return new Led(map.present().size(), slots.shards(),
                slots.ranges().stream().filter(range -> leads(range.shard()))
                        .map(range -> new Slots(range.from(), slots.endOfRange(range.from()), range.shard())).toList());
    }

    private boolean leads(int shard) {
        ShardHost host = hosts.get(shard);
        return host != null && host.leads();
    }
}
