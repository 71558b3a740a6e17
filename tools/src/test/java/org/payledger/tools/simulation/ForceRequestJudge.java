package org.payledger.tools.simulation;

import static org.payledger.consensus.ForceRequest.DECLINED;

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

/** Follows each request to force a quorum to its end, and demands that the reason for declining one was true while it was open. */
final class ForceRequestJudge {
    /** For how long a replica may go by a leader that has gone, or by its agreement to a peer's force request. */
    private static final long LEADER_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long AGREEMENT_NANOS = Duration.ofSeconds(11).toNanos();

    private final class Operation {
        final Holder copy;
        final NodeProcess process;
        final Lineage lineage;
        final ArchiveTerms terms;
        /** How far the archive had the log of its lineage, short of a move of slots that a forced shard has lost. */
        final long archivedIndex;

        /** A rival may object, and give way a moment later. */
        final boolean hadARival;
        final List<Integer> gone = cluster.gone();
        final long givenNanos = now();
        long takenNanos = Long.MAX_VALUE;
        long endedNanos = Long.MAX_VALUE;

        Operation(Holder copy) {
            this.copy = copy;
            process = cluster.process(copy.node());
            lineage = truth.logOf(copy).lineage();
            terms = archived.termsFor(copy.shard());
            archivedIndex = Math.min(archived.lastIndexOf(copy.shard(), lineage), truth.lastIndexBeforeALostMove(copy));
            hadARival = copiesOf(copy.shard()).anyMatch(peer -> truth.areAtOdds(copy, peer));
        }

        boolean isOpen() {
            return endedNanos == Long.MAX_VALUE;
        }
    }

    private final Cluster cluster;
    private final Lineages truth;
    private final ArchivedCopies archived;
    private final List<Operation> all = new ArrayList<>();
    /** By when the force requests of the run's other faults had ended. */
    private final Map<Holder, Long> earlier = new HashMap<>();
    /** When each of these last held. */
    private final long[] ledNanos = new long[64];
    private long shardGoneNanos = -1;
    private long silentNanos = -1;
    private long pausedNanos = Long.MIN_VALUE;
    private List<NodeProcess> running = List.of();

    ForceRequestJudge(Cluster cluster, ArchivedCopies archived) {
        this.cluster = cluster;
        this.archived = archived;
        archived.ledNanos = shard -> ledNanos[shard];
        truth = cluster.lineages;
        truth.endEarlierForceRequests().forEach(copy -> earlier.put(copy, now()));
    }

    /** Returns false if the command itself refuses the force request, since the replica has no log. */
    boolean give(Holder copy, boolean withOldMap) {
        cluster.diary.note("Force request for " + copy);
        var forceRequest = new Operation(copy);
        cluster.requestForce(copy.node(), copy.shard(), cluster.gone(),
                withOldMap ? cluster.firstMapOf(copy.node()) : cluster.map(), forceRequest.terms);
        if (cluster.hasUnreadForceRequest(copy)) return all.add(forceRequest);
        truth.noteEnd(copy, Fate.HOLDS_NOTHING);
        return false;
    }

    boolean isOpen(int shard) {
        return all.stream().anyMatch(forceRequest -> forceRequest.isOpen() && forceRequest.copy.shard() == shard);
    }

    /** Call it often. It tells of the force requests that have ended since. */
    void follow(boolean networkIsCut, BiConsumer<Holder, Fate> ended) {
        observe(networkIsCut);
        for (Operation forceRequest : all.stream().filter(Operation::isOpen).toList()) {
            ReplicaStatus status = forceRequest.process.status(forceRequest.copy.shard());
            if (status != null && forceRequest.takenNanos == Long.MAX_VALUE
                    && !cluster.hasUnreadForceRequest(forceRequest.copy))
                forceRequest.takenNanos = now();
            if (status == null || status.forcedQuorums() > forceRequest.lineage.forcedQuorums())
                truth.lookAt(forceRequest.copy);
            Fate fate;
            if (truth.hasObeyed(forceRequest.copy)) {
                fate = Fate.OBEYED;
                Lineage forced = truth.logOf(forceRequest.copy).lineage();
                Aftermath.require(
                        forceRequest.terms.equals(ArchiveTerms.WITHOUT) || !forced.overrules(forceRequest.lineage)
                                || forced.fromIndex() >= forceRequest.archivedIndex
                                || archived.wasCutTo(forceRequest.copy.shard(), forceRequest.lineage,
                                        forced.fromIndex()),
                        forceRequest.copy + " is forced with all that the archive holds, which is up to "
                                + forceRequest.archivedIndex);
            } else if (status == null) {
                fate = Fate.VOID;
            } else if (status.leader() != ReplicaStatus.NO_LEADER && hasShown(forceRequest)) {
                if (status.leader() == forceRequest.copy.node() && status.phase() != Phase.LEADING) continue;
                fate = Fate.HAS_A_LEADER;
            } else if (answerTo(forceRequest.copy, status).contains(DECLINED) && hasShown(forceRequest)) {
                // An unread force request is set aside with the replica's files, and the status then has the refusal before it.
                StoredLog log = truth.logOf(forceRequest.copy);
                fate = log.exists() && log.lineage().equals(forceRequest.lineage)
                        ? judge(forceRequest, answerTo(forceRequest.copy, status))
                        : Fate.VOID;
            } else if (status.appliedIndex() == 0 && status.members().isEmpty() && hasShown(forceRequest)
                    && !truth.logOf(forceRequest.copy).lineage().equals(forceRequest.lineage)
                    && truth.logOf(forceRequest.copy).last().index() == 0) {
                fate = Fate.VOID;
            } else {
                continue;
            }
            forceRequest.endedNanos = now();
            cluster.diary.note("Force request for " + forceRequest.copy + ": " + fate);
            cluster.diary.forceRequests.merge(fate, 1, Integer::sum);
            truth.noteEnd(forceRequest.copy, fate);
            ended.accept(forceRequest.copy, fate);
        }
    }

    /** Until then, the status may be about the force request before. */
    private boolean hasShown(Operation forceRequest) {
        return now() - Duration.ofMillis(200).toNanos() > forceRequest.takenNanos
                && !forceRequest.process.process.isPaused();
    }

    /** The status shows a refusal first, but drops it if the replica still goes by a leader. */
    private String answerTo(Holder copy, ReplicaStatus status) {
        if (String.valueOf(status.problem()).contains(DECLINED)) return String.valueOf(status.problem());
        return cluster.answerToForceRequest(copy).orElse("");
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

    private Fate judge(Operation forceRequest, String problem) {
        String why = problem.substring(problem.indexOf(DECLINED));
        Fate fate = Fate.ofDecline(why);
        Holder copy = forceRequest.copy;
        StoredLog log = truth.logOf(copy);
        Stream<Holder> peers = cluster.ids().stream().filter(id -> id != copy.node())
                .map(id -> new Holder(id, copy.shard()))
                .filter(peer -> cluster.up(peer.node()) != null || silentNanos > forceRequest.givenNanos);
        boolean justified = switch (fate) {
            case LACKS_A_HANDOVER, LACKS_AN_ARRIVAL, LACKS_A_FORCING -> truth.lacks(copy, fate);
            case ANOTHER_SHARD_LACKS -> shards().boxed().flatMap(this::copiesOf)
                    .anyMatch(other -> other.shard() != copy.shard() && truth.hasLostAMilestone(other));
            case IS_HALF_REBUILT ->
                log.lineage().forcedQuorums() > 0 && log.last().index() <= log.lineage().fromIndex() + 1;
            case SHARD_IS_GONE -> shardGoneNanos >= forceRequest.givenNanos || silentNanos > forceRequest.givenNanos;
            case HOLDS_NOTHING -> log.last().isFounding();
            case PEER_HAS_MORE -> peers.map(truth::logOf).anyMatch(log::isBehind);
            case RIVAL_RUNS -> forceRequest.hadARival || peers.anyMatch(peer -> truth.areAtOdds(copy, peer)
                    || (silentNanos > forceRequest.givenNanos && cluster.invariants.hasForgotten(peer.node())));
            case PEER_IS_REBUILT -> peers.anyMatch(peer -> cluster.invariants.hasForgotten(peer.node()));
            case PEER_HAS_THE_FORCE_REQUEST -> Stream
                    .concat(all.stream().map(other -> Map.entry(other.copy, other.endedNanos)),
                            earlier.entrySet().stream())
                    .anyMatch(other -> other.getKey().shard() == copy.shard() && !other.getKey().equals(copy)
                            && Math.max(other.getValue(), pausedNanos) > forceRequest.givenNanos - AGREEMENT_NANOS);
            case HAS_A_LEADER ->
                Math.max(ledNanos[copy.shard()], silentNanos) > forceRequest.givenNanos - LEADER_MEMORY_NANOS;
            case NODE_IS_SILENT ->
                silentNanos > forceRequest.givenNanos || !forceRequest.gone.containsAll(cluster.gone());
            case NODE_IS_BACK ->
                !cluster.gone().containsAll(forceRequest.gone)
                        || pausedNanos > forceRequest.givenNanos - LEADER_MEMORY_NANOS;
            case PAUSED ->
                Math.max(pausedNanos, leaptNanos(copy.node())) > forceRequest.givenNanos - LEADER_MEMORY_NANOS;
            case TOOK_THE_ARCHIVES_COPY -> archived.endIfServedLate(copy);
            case NEEDS_THE_ARCHIVE ->
                !forceRequest.terms.equals(ArchiveTerms.WITHOUT)
                        && (archived.explains(copy, why, forceRequest.givenNanos)
                                || (why.contains("has a leader") && ledNanos[copy.shard()] > forceRequest.givenNanos));
            case VOID -> truth.forcedShards().contains(copy.shard());
            case OBEYED -> false;
        };
        if (!justified)
            throw new AssertionError(
                    "A force request is declined for a false reason: " + copy + ": " + why + "\n" + cluster);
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
