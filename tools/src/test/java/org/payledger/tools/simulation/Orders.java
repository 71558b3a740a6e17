package org.payledger.tools.simulation;

import static org.payledger.consensus.ForceOrder.DECLINED;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.consensus.core.Lineage;
import org.payledger.server.shipping.ArchiveTerms;
import org.payledger.simulator.Machine;
import org.payledger.tools.simulation.Durability.StoredLog;

/** Follows each order to force a quorum to its end, and demands that the reason for declining one was true while it was open. */
final class Orders {
    /** For how long a replica may go by a leader that has gone, or by its agreement to a peer's order. */
    private static final long LEADER_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long AGREEMENT_NANOS = Duration.ofSeconds(11).toNanos();

    private final class Order {
        final Holder copy;
        final NodeProcess process;
        final Lineage lineage;
        final ArchiveTerms terms;
        /** How far the archive had the log of its lineage. */
        final long archivedIndex;

        /** A rival may object, and give way a moment later. */
        final boolean hadARival;
        final List<Integer> gone = cluster.gone();
        final long givenNanos = now();
        long takenNanos = Long.MAX_VALUE;
        long endedNanos = Long.MAX_VALUE;

        Order(Holder copy) {
            this.copy = copy;
            process = cluster.process(copy.node());
            lineage = truth.logOf(copy).lineage();
            terms = archived.termsFor(copy.shard());
            archivedIndex = archived.lastIndexOf(copy.shard(), lineage);
            hadARival = copiesOf(copy.shard()).anyMatch(peer -> truth.areAtOdds(copy, peer));
        }

        boolean isOpen() {
            return endedNanos == Long.MAX_VALUE;
        }
    }

    private final Cluster cluster;
    private final Lineages truth;
    private final ArchivedCopies archived;
    private final List<Order> all = new ArrayList<>();
    /** By when the orders of the run's other faults had ended. */
    private final Map<Holder, Long> earlier = new HashMap<>();
    /** When each of these last held. */
    private final long[] ledNanos = new long[64];
    private long shardGoneNanos = -1;
    private long silentNanos = -1;
    private long pausedNanos = Long.MIN_VALUE;
    private List<NodeProcess> running = List.of();

    Orders(Cluster cluster, ArchivedCopies archived) {
        this.cluster = cluster;
        this.archived = archived;
        archived.ledNanos = shard -> ledNanos[shard];
        truth = cluster.lineages;
        truth.endEarlierOrders().forEach(copy -> earlier.put(copy, now()));
    }

    /** Returns false if the command itself refuses the order, since the replica has no log. */
    boolean give(Holder copy, boolean withOldMap) {
        cluster.diary.note("ORDER for " + copy);
        var order = new Order(copy);
        cluster.order(copy.node(), copy.shard(), cluster.gone(),
                withOldMap ? cluster.firstMapOf(copy.node()) : cluster.map(), order.terms);
        if (cluster.hasUnreadOrder(copy)) return all.add(order);
        truth.noteEnd(copy, Fate.HOLDS_NOTHING);
        return false;
    }

    boolean isOpen(int shard) {
        return all.stream().anyMatch(order -> order.isOpen() && order.copy.shard() == shard);
    }

    /** Call it often. It tells of the orders that have ended since. */
    void follow(boolean networkIsCut, BiConsumer<Holder, Fate> ended) {
        observe(networkIsCut);
        for (Order order : all.stream().filter(Order::isOpen).toList()) {
            ReplicaStatus status = order.process.status(order.copy.shard());
            if (status != null && order.takenNanos == Long.MAX_VALUE && !cluster.hasUnreadOrder(order.copy))
                order.takenNanos = now();
            if (status == null || status.forcedQuorums() > order.lineage.forcedQuorums()) truth.lookAt(order.copy);
            Fate fate;
            if (truth.hasObeyed(order.copy)) {
                fate = Fate.OBEYED;
                Lineage forced = truth.logOf(order.copy).lineage();
                Aftermath.require(order.terms.equals(ArchiveTerms.WITHOUT) || !forced.overrules(order.lineage)
                        || forced.fromIndex() >= order.archivedIndex
                        || archived.wasCutTo(order.copy.shard(), order.lineage, forced.fromIndex()),
                        order.copy + " is forced with all that the archive holds, which is up to "
                                + order.archivedIndex);
            } else if (status == null) {
                fate = Fate.VOID;
            } else if (status.leader() != ReplicaStatus.NO_LEADER && hasShown(order)) {
                if (status.leader() == order.copy.node() && status.phase() != Phase.LEADING) continue;
                fate = Fate.HAS_A_LEADER;
            } else if (answerTo(order.copy, status).contains(DECLINED) && hasShown(order)) {
                // An unread order is set aside with the replica's files, and the status then has the refusal before it.
                StoredLog log = truth.logOf(order.copy);
                fate = log.exists() && log.lineage().equals(order.lineage)
                        ? judge(order, answerTo(order.copy, status))
                        : Fate.VOID;
            } else if (status.appliedIndex() == 0 && status.members().isEmpty() && hasShown(order)
                    && !truth.logOf(order.copy).lineage().equals(order.lineage)
                    && truth.logOf(order.copy).last().index() == 0) {
                fate = Fate.VOID;
            } else {
                continue;
            }
            order.endedNanos = now();
            cluster.diary.note("ORDER for " + order.copy + ": " + fate);
            cluster.diary.orders.merge(fate, 1, Integer::sum);
            truth.noteEnd(order.copy, fate);
            ended.accept(order.copy, fate);
        }
    }

    /** Until then, the status may be about the order before. */
    private boolean hasShown(Order order) {
        return now() - Duration.ofMillis(200).toNanos() > order.takenNanos && !order.process.process.isPaused();
    }

    /** The status shows a refusal first, but drops it if the replica still goes by a leader. */
    private String answerTo(Holder copy, ReplicaStatus status) {
        if (String.valueOf(status.problem()).contains(DECLINED)) return String.valueOf(status.problem());
        return cluster.answerToOrder(copy).orElse("");
    }

    private void observe(boolean networkIsCut) {
        List<NodeProcess> before = running;
        running = cluster.running();
        if (running.stream().anyMatch(node -> node.process.isPaused())) pausedNanos = now();
        if (networkIsCut || pausedNanos == now() || !running.equals(before)) silentNanos = now();
        shards().forEach(shard -> {
            if (copiesOf(shard).anyMatch(this::isElected)) ledNanos[shard] = now();
            if (copiesOf(shard).findAny().isEmpty()) shardGoneNanos = now();
        });
    }

    private Fate judge(Order order, String problem) {
        String why = problem.substring(problem.indexOf(DECLINED));
        Fate fate = Fate.ofDecline(why);
        Holder copy = order.copy;
        StoredLog log = truth.logOf(copy);
        Stream<Holder> peers = cluster.ids().stream().filter(id -> id != copy.node())
                .map(id -> new Holder(id, copy.shard()))
                .filter(peer -> cluster.up(peer.node()) != null || silentNanos > order.givenNanos);
        boolean justified = switch (fate) {
            case LACKS_A_HANDOVER, LACKS_AN_ARRIVAL, LACKS_A_FORCING -> truth.lacks(copy, fate);
            case ANOTHER_SHARD_LACKS -> shards().boxed().flatMap(this::copiesOf)
                    .anyMatch(other -> other.shard() != copy.shard() && truth.hasLostAMilestone(other));
            case IS_HALF_REBUILT ->
                log.lineage().forcedQuorums() > 0 && log.last().index() <= log.lineage().fromIndex() + 1;
            case SHARD_IS_GONE -> shardGoneNanos >= order.givenNanos || silentNanos > order.givenNanos;
            case HOLDS_NOTHING -> log.last().isFounding();
            case PEER_HAS_MORE -> peers.map(truth::logOf).anyMatch(log::isBehind);
            case RIVAL_RUNS -> order.hadARival || peers.anyMatch(peer -> truth.areAtOdds(copy, peer)
                    || (silentNanos > order.givenNanos && cluster.invariants.hasForgotten(peer.node())));
            case PEER_IS_REBUILT -> peers.anyMatch(peer -> cluster.invariants.hasForgotten(peer.node()));
            case PEER_HAS_THE_ORDER -> Stream
                    .concat(all.stream().map(other -> Map.entry(other.copy, other.endedNanos)),
                            earlier.entrySet().stream())
                    .anyMatch(other -> other.getKey().shard() == copy.shard() && !other.getKey().equals(copy)
                            && Math.max(other.getValue(), pausedNanos) > order.givenNanos - AGREEMENT_NANOS);
            case HAS_A_LEADER -> Math.max(ledNanos[copy.shard()], silentNanos) > order.givenNanos - LEADER_MEMORY_NANOS;
            case NODE_IS_SILENT -> silentNanos > order.givenNanos || !order.gone.containsAll(cluster.gone());
            case NODE_IS_BACK ->
                !cluster.gone().containsAll(order.gone) || pausedNanos > order.givenNanos - LEADER_MEMORY_NANOS;
            case PAUSED -> Math.max(pausedNanos, leaptNanos(copy.node())) > order.givenNanos - LEADER_MEMORY_NANOS;
            case TOOK_THE_ARCHIVES_COPY -> archived.endIfServedLate(copy);
            case NEEDS_THE_ARCHIVE ->
                !order.terms.equals(ArchiveTerms.WITHOUT) && (archived.explains(copy, why, order.givenNanos)
                        || (why.contains("has a leader") && ledNanos[copy.shard()] > order.givenNanos));
            case VOID -> truth.forcedShards().contains(copy.shard());
            case OBEYED -> false;
        };
        if (!justified)
            throw new AssertionError("An order is declined for a false reason: " + copy + ": " + why + "\n" + cluster);
        return fate;
    }

    /** A leap of the clock looks like a pause. */
    private long leaptNanos(int node) {
        return cluster.machine(node).shifts().stream().mapToLong(Machine.Shift::atNanos).max().orElse(Long.MIN_VALUE);
    }

    private boolean isElected(Holder copy) {
        return cluster.status(copy.node(), copy.shard()).filter(status -> status.leader() == copy.node()).isPresent();
    }

    Stream<Holder> copiesOf(int shard) {
        return cluster.running().stream().filter(node -> node.status(shard) != null)
                .map(node -> new Holder(node.id, shard));
    }

    IntStream shards() {
        return IntStream.range(0, cluster.map().placements().size());
    }

    private long now() {
        return cluster.scheduler.nowNanos();
    }
}
