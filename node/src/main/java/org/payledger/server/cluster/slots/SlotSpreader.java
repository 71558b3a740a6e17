package org.payledger.server.cluster.slots;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.payledger.ledger.gateway.Gateway;
import org.payledger.ledger.model.SlotMap;
import org.payledger.server.cluster.Chore;
import org.payledger.server.cluster.ClusterContext;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.cluster.RollCall;
import org.payledger.server.cluster.SlotMove;
import org.payledger.server.routing.BackgroundGateway;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads the slots evenly after shards are added, in rounds of one move from each shard that has too many. It runs on the leader
 * of shard 0, and belongs to the cluster's loop.
 *
 * <p>A round's first move is written in the map before it starts, so whoever leads next finishes that same move. Only that one may
 * give a shard its first slots. The others are written when they have ended. If one never is, a later round takes the same slots,
 * and finds them wherever they are.
 */
public final class SlotSpreader {
    private static final Logger LOG = LoggerFactory.getLogger(SlotSpreader.class);
    /** All their keys pass through this node, and often go to one shard, which must go on serving. */
    private static final int MOST_MOVES = 8;

    private final ClusterContext node;
    private final BackgroundGateway gateway;
    private final BooleanSupplier leads;
    private final RollCall rollCall;
    private final Map<Integer, MoveSize> sizesByTarget = new HashMap<>();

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
            return move == null ? Chore.DONE : makeRound(map, move).thenCompose(_ -> run());
        });
    }

    /** It waits for every move, and then fails if any has. */
    private CompletableFuture<Void> makeRound(ClusterMap map, SlotMove first) {
        int firstSource = map.slots().shardOf(first.from());
        int[] owned = SlotMove.counts(map.slots(), map.placements().size());
        List<SlotMove> moves = Stream.concat(Stream.of(first), due(map)
                .filter(move -> map.slots().shardOf(move.from()) != firstSource && owned[move.target()] > 0
                        && map.clusterVersion() >= Gateway.VERSION_8))
                .toList();
        List<SlotMove> made = new ArrayList<>();
        CompletableFuture<Void> all = CompletableFuture.allOf(moves.stream()
                .map(move -> make(move).thenRun(() -> made.add(move)))
                .toArray(CompletableFuture<?>[]::new));
        return all.exceptionally(_ -> null).thenCompose(_ -> made.contains(first)
                ? node.register().change(latest -> first.equals(latest.moving()) ? ended(latest, made) : latest)
                        .thenCompose(_ -> all)
                : all);
    }

    private CompletableFuture<Void> make(SlotMove move) {
        return gateway.call(ledger -> ledger.moveSlots(move.from(), move.to(), move.target())).thenAccept(pause -> {
            LOG.info("Moved {} slots to shard {}; they paused for {} ms and {} rows", move.to() - move.from(),
                    move.target(), pause.micros() / 1000, pause.rows());
            sizeFor(move).note(move, pause);
        });
    }

    private ClusterMap ended(ClusterMap map, List<SlotMove> moves) {
        SlotMap slots = map.slots();
        for (SlotMove move : moves)
            slots = slots.assign(move.from(), move.to(), move.target());
        return announced(map.with(slots, null));
    }

    /** A shard's first slots wait until every node knows of it. They go before other moves, which can then run beside the rest. */
    private ClusterMap announced(ClusterMap map) {
        if (map.moving() != null) return map;
        int newcomer = map.slots().shards();
        List<SlotMove> due = due(map).toList();
        return due.stream().filter(move -> move.target() == newcomer).findFirst()
                .filter(_ -> rollCall.isKnown(map, newcomer))
                .or(() -> due.stream().filter(move -> move.target() < newcomer).findFirst())
                .map(move -> map.with(map.slots(), move)).orElse(map);
    }

    /** A shard is given slots only once it has all its copies. */
    private Stream<SlotMove> due(ClusterMap map) {
        int sources = map.clusterVersion() >= Gateway.VERSION_8 ? MOST_MOVES : 1;
        return SlotMove.fromEachSource(map.slots(), map.placements().size(), sources).stream()
                .filter(move -> map.placements().get(move.target()).members().size() >= map.replicas())
                .map(move -> move.limitedTo(sizeFor(move).slots()));
    }

    private MoveSize sizeFor(SlotMove move) {
        return sizesByTarget.computeIfAbsent(move.target(), _ -> new MoveSize());
    }
}
