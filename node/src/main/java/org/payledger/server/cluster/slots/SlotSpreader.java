package org.payledger.server.cluster.slots;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
 * Spreads the slots evenly after shards are added. Each shard that has too many makes one move after another, and waits for no other.
 * It runs on the leader of shard 0, and belongs to the cluster's loop.
 *
 * <p>One move at a time is <b>announced</b> in the map before it starts, so whoever leads next finishes that same move. Only that one
 * may give a shard its first slots. The others are written when they have ended. If one never is, a later move takes the same slots,
 * and finds them wherever they are. Every move starts from a map that has just been read, and that has its source's last one. So a
 * deposed leader makes at most one more for each source.
 */
public final class SlotSpreader {
    private static final Logger LOG = LoggerFactory.getLogger(SlotSpreader.class);
    /** A target must go on serving, and the pauses of its moves share its time. */
    private static final int MOST_TO_ONE_TARGET = 8;
    /** How soon a move begins that no other's end has made due. */
    private static final Duration LOOK_PERIOD = Duration.ofMillis(200);

    private final ClusterContext node;
    private final BackgroundGateway gateway;
    private final BooleanSupplier leads;
    private final RollCall rollCall;
    private final MoveCount count = new MoveCount();
    private final Map<Integer, MoveSize> sizesByTarget = new HashMap<>();
    /** By source, the moves that are under way. */
    private final Map<Integer, SlotMove> running = new HashMap<>();
    /** By source, those that have ended, and that the map has yet to be told of. */
    private final Map<Integer, SlotMove> ended = new HashMap<>();
    /** Completes when the next move ends, and fails if that has. */
    private CompletableFuture<@Nullable Void> nextEnd = new CompletableFuture<>();

    public SlotSpreader(ClusterContext node, BackgroundGateway gateway, BooleanSupplier leads, RollCall rollCall) {
        this.rollCall = rollCall;
        this.node = node;
        this.gateway = gateway;
        this.leads = leads;
    }

    /** Makes moves until none is due or under way, or until one fails. The others then go on, and a later run sees to them. */
    public CompletableFuture<Void> run() {
        if (!leads.getAsBoolean() || node.maps().isRecovering()) {
            ended.clear();
            return Chore.DONE;
        }
        var anEnd = new CompletableFuture<@Nullable Void>();
        nextEnd = anEnd;
        return step().thenCompose(_ -> running.isEmpty() && !anEnd.isDone()
                ? Chore.DONE
                : CompletableFuture.anyOf(anEnd, node.loop().after(LOOK_PERIOD.toNanos())).thenCompose(_ -> run()));
    }

    /** Writes the moves that have ended in the map, and starts those that are then due. */
    private CompletableFuture<Void> step() {
        var progress = new Progress(Set.copyOf(running.keySet()), Map.copyOf(ended), sizesByTarget.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, size -> size.getValue().slots())));
        ClusterMap known = node.map();
        if (ended.isEmpty() && progress.announce(known).equals(known) && startable(known, progress).isEmpty())
            return Chore.DONE;
        return node.register().change(map -> progress.announce(progress.record(map))).thenAccept(map -> {
            ended.keySet().removeAll(progress.made.keySet());
            startable(map, progress).forEach(move -> start(map.slots().shardOf(move.from()), move));
        });
    }

    /** One move for each source that has none, as far as there is room. The announced move goes first. */
    private List<SlotMove> startable(ClusterMap map, Progress progress) {
        Set<Integer> busy = new HashSet<>(running.keySet());
        busy.addAll(ended.keySet());
        int[] owned = SlotMove.counts(map.slots(), map.placements().size());
        int[] arriving = new int[owned.length];
        running.values().stream().filter(move -> move.target() < owned.length)
                .forEach(move -> arriving[move.target()]++);
        Stream<SlotMove> others = map.clusterVersion() >= Gateway.VERSION_8
                ? progress.due(map).filter(move -> owned[move.target()] > 0)
                : Stream.empty();
        List<SlotMove> moves = new ArrayList<>();
        for (SlotMove move : Stream.concat(Stream.ofNullable(map.moving()), others).toList()) {
            boolean hasRoom = running.size() + moves.size() < count.most()
                    && arriving[move.target()] < MOST_TO_ONE_TARGET;
            if (!hasRoom || !busy.add(map.slots().shardOf(move.from()))) continue;
            arriving[move.target()]++;
            moves.add(move);
        }
        return moves;
    }

    private void start(int source, SlotMove move) {
        running.put(source, move);
        gateway.call(ledger -> ledger.moveSlots(move.from(), move.to(), move.target()))
                .whenComplete((pause, failure) -> {
                    running.remove(source);
                    if (failure != null) {
                        nextEnd.completeExceptionally(failure);
                        return;
                    }
                    LOG.info("Moved {} slots to shard {}; they paused for {} ms and {} rows", move.to() - move.from(),
                            move.target(), pause.micros() / 1000, pause.rows());
                    sizesByTarget.computeIfAbsent(move.target(), _ -> new MoveSize()).note(move, pause);
                    count.note(pause, running.size() + 1);
                    ended.put(source, move);
                    nextEnd.complete(null);
                });
    }

    /** The moves as they stood at one moment. It never changes, since the map is changed on a worker. */
    private final class Progress {
        private final Set<Integer> busySources;
        private final Map<Integer, SlotMove> made;
        private final Map<Integer, Integer> slotsByTarget;

        Progress(Set<Integer> busySources, Map<Integer, SlotMove> made, Map<Integer, Integer> slotsByTarget) {
            this.busySources = busySources;
            this.made = made;
            this.slotsByTarget = slotsByTarget;
        }

        /** It leaves out a move if another leader has since written or announced any of its slots, or if its target has been forgotten. */
        ClusterMap record(ClusterMap map) {
            SlotMap slots = map.slots();
            SlotMove announced = map.moving();
            for (Map.Entry<Integer, SlotMove> each : new TreeMap<>(made).entrySet()) {
                int source = each.getKey();
                SlotMove move = each.getValue();
                if (move.equals(announced)) announced = null;
                boolean isNews = slots.shardOf(move.from()) == source && slots.endOfRange(move.from()) >= move.to()
                        && (announced == null || announced.to() <= move.from() || announced.from() >= move.to());
                if (isNews && move.target() < map.placements().size() && map.hasSlots(move.target()))
                    slots = slots.assign(move.from(), move.to(), move.target());
            }
            return map.with(slots, announced);
        }

        /** A shard's first slots wait until every node knows of it. They go before other moves, which can then run beside the rest. */
        ClusterMap announce(ClusterMap map) {
            if (map.moving() != null) return map;
            int newcomer = map.slots().shards();
            List<SlotMove> due = due(map).toList();
            return due.stream().filter(move -> move.target() == newcomer).findFirst()
                    .filter(_ -> rollCall.isKnown(map, newcomer))
                    .or(() -> due.stream().filter(move -> move.target() < newcomer
                            && !busySources.contains(map.slots().shardOf(move.from()))).findFirst())
                    .map(move -> map.with(map.slots(), move)).orElse(map);
        }

        /** A shard is given slots only once it has all its copies, and while their disks have room. */
        Stream<SlotMove> due(ClusterMap map) {
            return SlotMove.plan(map.slots(), map.placements().size()).stream()
                    .filter(move -> map.placements().get(move.target()).members().size() >= map.replicas())
                    .filter(move -> node.room().mayTakeSlots(map, move.target()))
                    .map(move -> move.limitedTo(slotsByTarget.getOrDefault(move.target(), 1)));
        }
    }
}
