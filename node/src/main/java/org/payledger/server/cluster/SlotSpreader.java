package org.payledger.server.cluster;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.payledger.server.routing.BackgroundGateway;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads the slots evenly after shards are added. It runs on the leader of shard 0. Each move is written in the map
 * before it starts, so whoever leads next finishes that same move. It belongs to the cluster's loop.
 */
public final class SlotSpreader {
    private static final Logger LOG = LoggerFactory.getLogger(SlotSpreader.class);

    private final ClusterContext node;
    private final BackgroundGateway gateway;
    private final BooleanSupplier leads;
    private final RollCall rollCall;
    private final MoveSize size = new MoveSize();

    public SlotSpreader(ClusterContext node, BackgroundGateway gateway, BooleanSupplier leads, RollCall rollCall) {
        this.rollCall = rollCall;
        this.node = node;
        this.gateway = gateway;
        this.leads = leads;
    }

    /** Makes moves until none is due. */
    public CompletableFuture<Void> run() {
        if (!leads.getAsBoolean() || node.maps().isRecovering() || announced(node.map()).moving() == null)
            return Chore.DONE;
        return node.register().change(this::announced).thenCompose(map -> {
            SlotMove move = map.moving();
            return move == null ? Chore.DONE : make(move).thenCompose(_ -> run());
        });
    }

    private CompletableFuture<ClusterMap> make(SlotMove move) {
        return gateway.call(ledger -> ledger.moveSlots(move.from(), move.to(), move.target())).thenCompose(pause -> {
            LOG.info("Moved {} slots to shard {}; they paused for {} ms and {} rows", move.to() - move.from(),
                    move.target(), pause.micros() / 1000, pause.rows());
            size.note(move, pause);
            return node.register().change(map -> move.equals(map.moving())
                    ? announced(map.with(map.slots().assign(move.from(), move.to(), move.target()), null))
                    : map);
        });
    }

    /**
     * A shard is given slots only once it has all its copies. Its first wait until every node knows of it.
     */
    private ClusterMap announced(ClusterMap map) {
        if (map.moving() != null) return map;
        return SlotMove.next(map.slots(), map.placements().size(), size::slotsFor)
                .filter(move -> map.placements().get(move.target()).members().size() >= map.replicas())
                .filter(move -> move.target() < map.slots().shards()
                        || rollCall.isKnown(map, move.target()))
                .map(move -> map.with(map.slots(), move)).orElse(map);
    }
}
