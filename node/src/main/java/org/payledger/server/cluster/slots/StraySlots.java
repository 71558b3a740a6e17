package org.payledger.server.cluster.slots;

import static org.payledger.server.cluster.Chore.DONE;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.recovery.SlotOwners;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.ClusterContext;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.SlotMove;
import org.payledger.server.host.Hosts;
import org.payledger.server.host.ShardHost;
import org.payledger.server.routing.BackgroundGateway;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves slots to where a settled map has them, if {@linkplain SlotOwners the shards differ from it}. Each leader looks once after
 * a start, a growth or a forced quorum. It belongs to the cluster's loop.
 */
public final class StraySlots {
    private static final Logger LOG = LoggerFactory.getLogger(StraySlots.class);

    private record Occasion(SlotMap slots, int forcedQuorums) {}

    private final ClusterContext node;
    private final Hosts hosts;
    private final BackgroundGateway gateway;
    private final Map<Integer, Occasion> agreed = new HashMap<>();
    private final Map<Integer, MoveSize> sizesByTarget = new HashMap<>();

    public StraySlots(ClusterContext node, Hosts hosts, BackgroundGateway gateway) {
        this.node = node;
        this.hosts = hosts;
        this.gateway = gateway;
    }

    /** Makes at most one move for each shard. */
    public CompletableFuture<Void> run() {
        ClusterMap map = node.map();
        if (!map.areSlotsEven() || map.placements().size() == 1) return DONE;
        return CompletableFuture.allOf(hosts.all().stream()
                .filter(host -> host.leads() && !host.isUnsound() && host.number() < map.placements().size())
                .map(host -> tend(host, map.slots())).toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> tend(ShardHost host, SlotMap slots) {
        var occasion = new Occasion(slots, host.replica().status().forcedQuorums());
        if (occasion.equals(agreed.get(host.number()))) return DONE;
        return gateway.call(ledger -> SlotOwners.astray(ledger, host.number(), slots)).thenCompose(astray -> {
            if (astray.isEmpty()) {
                agreed.put(host.number(), occasion);
                return DONE;
            }
            // This node may not have heard of a growth that has begun.
            return node.register().latest().thenCompose(latest -> latest.areSlotsEven() && latest.slots().equals(slots)
                    ? move(astray.getFirst())
                    : DONE);
        });
    }

    private CompletableFuture<Void> move(SlotOwners.Astray slots) {
        MoveSize size = sizesByTarget.computeIfAbsent(slots.shard(), _ -> new MoveSize());
        var move = new SlotMove(slots.from(), Math.min(slots.to(), slots.from() + size.slots()),
                slots.shard());
        return gateway.call(ledger -> ledger.moveSlots(move.from(), move.to(), move.target())).thenAccept(pause -> {
            LOG.info("Moved {} slots to shard {}, where the cluster map has them", move.to() - move.from(),
                    move.target());
            size.note(move, pause);
        });
    }
}
