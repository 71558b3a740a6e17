package org.payledger.server.cluster;

import java.util.function.BooleanSupplier;
import org.payledger.server.routing.BackgroundGateway;

/**
 * Spreads the slots evenly after shards are added. It runs on the leader of shard 0. Each move is written in the map
 * before it starts, so whoever leads next finishes that same move. One thread at a time calls it.
 */
public final class SlotSpreader {
    /**
     * Requests for a slot wait while its accounts pass over, so moves are sized to carry about this many. Time is no
     * guide: a move's round trips cost the same however small it is.
     */
    private static final int ROWS_AT_ONCE = 4_000;
    private static final int MAX_SLOTS = 256;

    private final Steward.Context node;
    private final BackgroundGateway gateway;
    private final BooleanSupplier leads;
    private int slotsAtOnce = 1;

    public SlotSpreader(Steward.Context node, BackgroundGateway gateway, BooleanSupplier leads) {
        this.node = node;
        this.gateway = gateway;
        this.leads = leads;
    }

    /** Makes moves until none is due, and waits for them. */
    public void run() {
        while (leads.getAsBoolean() && announced(node.maps().current()).moving() != null) {
            SlotMove move = node.register().change(this::announced).join().moving();
            if (move == null) return;
            int rows = gateway.call(ledger -> ledger.moveSlots(move.from(), move.to(), move.target())).join();
            long fitting = (long) (move.to() - move.from()) * ROWS_AT_ONCE / Math.max(1, rows);
            slotsAtOnce = Math.clamp(Math.min(fitting, 4L * slotsAtOnce), 1, MAX_SLOTS);
            node.register().change(map -> move.equals(map.moving())
                    ? announced(map.with(map.slots().assign(move.from(), move.to(), move.target()), null))
                    : map).join();
        }
    }

    /** A shard is given slots only once it has all its copies. */
    private ClusterMap announced(ClusterMap map) {
        if (map.moving() != null) return map;
        return SlotMove.next(map.slots(), map.placements().size(), slotsAtOnce)
                .filter(move -> map.placements().get(move.target()).members().size() >= map.replicas())
                .map(move -> map.with(map.slots(), move)).orElse(map);
    }
}
