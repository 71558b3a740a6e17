package org.payledger.server.cluster.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.ClusterContext;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.Regions;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.http.Permission;
import org.payledger.server.http.Response;
import org.payledger.server.http.Routes;

/**
 * Tells a client where to send its calls so that they save hops. What a node says that it leads or follows also serves a client that
 * reaches it under another name or through a load balancer. The gateways serve one that reaches the nodes by their own URLs.
 *
 * @param threads how many of this node's loops serve callers
 */
public record LeaderRoutes(ClusterContext node, Hosts hosts, int threads) {
    private record Slots(int from, int to, int shard) {}

    private record Gateway(String url, List<Slots> slots) {}

    private record Led(int nodes, int shards, List<Slots> slots, List<Slots> followed, String cluster, long version,
            String url, List<Gateway> gateways, boolean slow, int threads,
            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean far,
            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean successor) {}

    /** No client keeps streams to more. */
    private static final int MOST_GATEWAYS = 128;

    public void addTo(Routes routes) {
        routes.get("/v1/routes", Permission.READ, request -> {
            request.query();
            return Response.of(200, led()).now();
        });
    }

    /**
     * Whether callers should prefer other nodes, since this one is outside the leading region. One that has been elected takes
     * callers at once, without waiting for the map to say that its region leads.
     */
    public static boolean isFar(ClusterContext node, Hosts hosts) {
        return node.maps().current().isFar(node.self()) && hosts.all().stream().noneMatch(ShardHost::leads);
    }

    private Led led() {
        ClusterMap map = node.maps().current();
        SlotMap slots = map.slots();
        Regions regions = map.regions();
        List<Slots> led = slotsIn(Phase.LEADING, slots);
        return new Led((int) map.present().stream().filter(member -> !map.isFar(member.id())).count(), slots.shards(),
                led,
                led.isEmpty() ? slotsIn(Phase.FOLLOWING, slots) : List.of(), map.cluster(), map.version(),
                map.member(node.self()).url(), slots.shards() > MOST_GATEWAYS ? List.of() : gateways(map),
                node.gossip().isTooSlowForCallers(), threads, regions == null ? null : isFar(node, hosts),
                regions == null ? null : regions.successor().equals(map.member(node.self()).zone()));
    }

    /** A shard's gateways get equal parts of each of its ranges. */
    private static List<Gateway> gateways(ClusterMap map) {
        List<List<Integer>> chosen = map.gateways();
        Map<Integer, List<Slots>> shares = new LinkedHashMap<>();
        for (SlotMap.Range range : map.slots().ranges()) {
            List<Integer> own = chosen.isEmpty() ? List.of() : chosen.get(range.shard());
            int size = map.slots().endOfRange(range.from()) - range.from();
            for (int i = 0; i < own.size(); i++) {
                shares.computeIfAbsent(own.get(i), _ -> new ArrayList<>()).add(new Slots(
                        range.from() + size * i / own.size(), range.from() + size * (i + 1) / own.size(),
                        range.shard()));
            }
        }
        return shares.entrySet().stream().map(share -> new Gateway(map.member(share.getKey()).url(), share.getValue()))
                .toList();
    }

    private List<Slots> slotsIn(Phase phase, SlotMap slots) {
        return slots.ranges().stream().filter(range -> {
            ShardHost host = hosts.get(range.shard());
            return host != null && host.replica().status().phase() == phase;
        }).map(range -> new Slots(range.from(), slots.endOfRange(range.from()), range.shard())).toList();
    }
}
