package org.payledger.server.cluster;

import java.util.function.BooleanSupplier;
import org.payledger.ledger.gateway.Pause;
import org.payledger.server.routing.BackgroundGateway;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads the slots evenly after shards are added. It runs on the leader of shard 0. Each move is written in the map
 * before it starts, so whoever leads next finishes that same move. One thread at a time calls it.
 */
public final class SlotSpreader {
    private static final Logger LOG = LoggerFactory.getLogger(SlotSpreader.class);

    private final Steward.Context node;
    private final BackgroundGateway gateway;
    private final BooleanSupplier leads;
    private final MoveSize size = new MoveSize();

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
            Pause pause = gateway.call(ledger -> ledger.moveSlots(move.from(), move.to(), move.target())).join();
            LOG.info("Moved {} slots to shard {}; they paused for {} ms and {} rows", move.to() - move.from(),
                    move.target(), pause.micros() / 1000, pause.rows());
            size.note(move, pause);
            node.register().change(map -> move.equals(map.moving())
                    ? announced(map.with(map.slots().assign(move.from(), move.to(), move.target()), null))
                    : map).join();
        }
    }

    /** A shard is given slots only once it has all its copies. */
    private ClusterMap announced(ClusterMap map) {
        if (map.moving() != null) return map;
        return SlotMove.next(map.slots(), map.placements().size(), size::slotsFor)
                .filter(move -> map.placements().get(move.target()).members().size() >= map.replicas())
                .map(move -> map.with(map.slots(), move)).orElse(map);
    }
}
