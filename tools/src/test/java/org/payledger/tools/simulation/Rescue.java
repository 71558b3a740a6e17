package org.payledger.tools.simulation;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.payledger.consensus.ReplicaStatus;

/**
 * An operator who follows the runbook after a loss. Every shard with no leader gets a force request. One that is declined goes to
 * another copy, and when none is left, lost nodes are brought back.
 */
final class Rescue {
    private static final long RETRY_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long DISPUTE_NANOS = Duration.ofSeconds(4).toNanos();

    private final Cluster cluster;
    private final RandomGenerator random;
    private final ForceRequestJudge forceRequests;
    private final ArchivedCopies archived;
    private final Set<Holder> declined = new HashSet<>();
    /** The copies that lack a forced quorum. No node's return changes that, so they are not tried while others may come. */
    private final Set<Holder> outdated = new HashSet<>();
    /** The shards whose last force request was declined beside a copy from another forced quorum. */
    private final Set<Integer> atOdds = new HashSet<>();
    /** For some shards, a survivor that was declined for a longer copy, though that lacks a forced quorum. */
    private final Map<Integer, Holder> hidden = new HashMap<>();
    private final Map<Integer, Long> retryNanos = new HashMap<>();
    /** When each node that may still hold an abandoned copy was started. */
    private final Map<Integer, Long> returnedNanos = new TreeMap<>();
    private boolean networkIsCut;
    private boolean isPartitioned;
    private boolean finished;
    private boolean isAway;

    /** An old copy and an old map together may know nothing of a growth, and then no force request can be judged. */
    private boolean mapMayBeOld = true;

    Rescue(Cluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.random = random;
        archived = new ArchivedCopies(cluster, random);
        forceRequests = new ForceRequestJudge(cluster, archived);
    }

    /** Goes on until every shard has a leader, or something else comes first. */
    void force(BooleanSupplier interrupted) {
        declined.clear();
        outdated.clear();
        if (random.nextInt(8) == 0) isolateASurvivor();
        cluster.demand("the forced quorums", () -> {
            List<Integer> leaderless = forceRequests.shards().filter(this::needsALeader).boxed().toList();
            if (leaderless.isEmpty() || interrupted.getAsBoolean()) return true;
            leaderless.forEach(this::tend);
            return false;
        });
        heal();
    }

    /** Follows the force requests from now until {@link #finish}. */
    void watch() {
        forceRequests.follow(networkIsCut || isPartitioned, this::ended);
        if (!isAway) tendReturned();
        if (!finished) cluster.scheduler.after(Duration.ofMillis(40), this::watch);
    }

    /** Says whether the next loss's partition is in place, in which a force request that is still open finds nodes silent. */
    void notePartition(boolean lasts) {
        isPartitioned = lasts;
    }

    /**
     * If an earlier survivor runs that waits for an empty disk, all nodes lose power before the operator heeds it. They come back
     * within each other's reach, and its shard may then wait, but nothing more may be lost.
     */
    void losePowerBesideAnEarlierSurvivor(Traffic traffic) {
        if (returnedNanos.isEmpty()) return;
        cluster.scheduler.runFor(Duration.ofSeconds(2));
        List<Holder> abandoned = returnedNanos.keySet().stream().flatMap(this::abandonedOn).toList();
        if (abandoned.stream().noneMatch(cluster.lineages::isDisputed)) return;
        cluster.diary.note("all nodes lose power beside " + abandoned);
        cluster.diary.reached.add(Rare.POWER_LOST_BESIDE_AN_EARLIER_SURVIVOR);
        isAway = true;
        cluster.ids().forEach(id -> cluster.machine(id).losePower());
        cluster.ids().forEach(cluster::start);
        traffic.burst(10_000);
        cluster.scheduler.runFor(Duration.ofSeconds(10));
        isAway = false;
    }

    /** A survivor that could make no fence stops once it reads a rival's, and the runbook then has the force request given again. */
    void awaitFences() {
        cluster.demand("a fence or a stop of each survivor", () -> forceRequests.shards()
                .noneMatch(shard -> !needsALeader(shard) && cluster.lineages.hasOnlyARivalsFence(shard)));
    }

    void finish() {
        cluster.demand("an end to every force request", () -> forceRequests.shards().noneMatch(forceRequests::isOpen));
        finished = true;
    }

    /**
     * The runbook lets no lost node run again with its old data. Here all may, but those that would serve beside a survivor that
     * is out of their reach and has no fence in their archive, which is one of the manual's limits.
     */
    void bringBack(int id, boolean empty) {
        if (cluster.machine(id).process() != null) return;
        forceRequests.follow(networkIsCut || isPartitioned, this::ended);
        start(id, empty, this::isBeyondWarning);
        mapMayBeOld = false;
        declined.clear();
    }

    private void start(int id, boolean empty, Predicate<Holder> mustGo) {
        List<Holder> lost = abandonedOn(id).filter(mustGo).toList();
        if (empty || !lost.isEmpty()) {
            cluster.invariants.excuseLoss(id);
            boolean isNeeded = !empty && forceRequests.shards().mapToObj(shard -> new Holder(id, shard))
                    .anyMatch(copy -> !lost.contains(copy) && cluster.lineages.mayBeTheLast(copy));
            cluster.diary.note("node " + id + (isNeeded ? " loses " + lost : " gets an empty disk"));
            if (isNeeded) lost.forEach(cluster::erase);
            else
                cluster.erase(id);
        }
        if (abandonedOn(id).findAny().isPresent()) {
            cluster.diary.reached.add(Rare.ABANDONED_COPY_RETURNED);
            returnedNanos.put(id, cluster.scheduler.nowNanos());
        }
        cluster.start(id);
    }

    /** Erases an abandoned copy that has returned once the survivor goes out of its reach, or once its status has asked for that. */
    private void tendReturned() {
        for (int id : List.copyOf(returnedNanos.keySet())) {
            if (cluster.up(id) == null) continue;
            boolean hasAsked = cluster.scheduler.nowNanos() - requireNonNull(returnedNanos.get(id)) > DISPUTE_NANOS;
            Predicate<Holder> mustGo = copy -> isBeyondWarning(copy) || (hasAsked && cluster.lineages.isDisputed(copy));
            if (abandonedOn(id).findAny().isEmpty()) {
                returnedNanos.remove(id);
            } else if (abandonedOn(id).anyMatch(mustGo)) {
                cluster.machine(id).kill();
                start(id, false, mustGo);
            }
        }
    }

    private Stream<Holder> abandonedOn(int id) {
        return forceRequests.shards().mapToObj(shard -> new Holder(id, shard)).filter(cluster.lineages::isAbandoned);
    }

    private boolean isBeyondWarning(Holder copy) {
        return (networkIsCut || isPartitioned || !cluster.lineages.canBeWarned(copy)) && !archived.bars(copy);
    }

    /** A new shard that has no replica yet gets its founders once shard 0 serves. */
    private boolean needsALeader(int shard) {
        return cluster.leadersOf(shard).isEmpty()
                && (shard < cluster.map().slotsAfterMove().shards()
                        || forceRequests.copiesOf(shard).findAny().isPresent());
    }

    private void ended(Holder copy, Fate fate) {
        if (fate == Fate.LACKS_A_FORCING) outdated.add(copy);
        if (fate.lasts()) declined.add(copy);
        else if (fate != Fate.OBEYED && fate != Fate.VOID) retryLater(copy.shard());
        if (fate == Fate.NODE_IS_SILENT) heal();
        if (fate == Fate.RIVAL_RUNS) atOdds.add(copy.shard());
        if (fate == Fate.PEER_HAS_MORE
                && (cluster.lineages.isOfTheLatest(copy) || cluster.lineages.latestOf(copy.shard()).isEmpty())
                && rivalsAheadOf(copy).stream().anyMatch(outdated::contains))
            hidden.put(copy.shard(), copy);
    }

    private List<Holder> rivalsAheadOf(Holder survivor) {
        return forceRequests.copiesOf(survivor.shard())
                .filter(copy -> (!cluster.lineages.isOfTheLatest(copy) || outdated.contains(copy))
                        && cluster.lineages.logOf(survivor).isBehind(cluster.lineages.logOf(copy)))
                .toList();
    }

    private void eraseRivals(int shard) {
        List<Holder> copies = forceRequests.copiesOf(shard).toList();
        List<Holder> rivals = copies.stream().filter(copy -> !cluster.lineages.isOfTheLatest(copy)
                && copies.stream().anyMatch(other -> cluster.lineages.areAtOdds(copy, other))).toList();
        for (Holder rival : rivals) {
            cluster.diary.note("node " + rival.node() + " loses " + rival);
            cluster.machine(rival.node()).kill();
            cluster.invariants.excuseLoss(rival.node());
            cluster.erase(rival);
            cluster.start(rival.node());
        }
    }

    private void tend(int shard) {
        if (forceRequests.isOpen(shard) || cluster.scheduler.nowNanos() < retryNanos.getOrDefault(shard, 0L)) return;
        if (cluster.running().size() + cluster.stopped().size() < cluster.ids().size()) return;
        if (atOdds.remove(shard)) {
            eraseRivals(shard);
            declined.removeIf(copy -> copy.shard() == shard);
            return;
        }
        Holder survivor = hidden.remove(shard);
        if (survivor != null) {
            // The runbook says to stop that copy's node, and to give the force request on the survivor again.
            forceRequests.copiesOf(shard).forEach(declined::add);
            declined.remove(survivor);
            rivalsAheadOf(survivor).forEach(rival -> cluster.machine(rival.node()).kill());
            return;
        }
        List<Holder> copies = new ArrayList<>(
                forceRequests.copiesOf(shard).filter(copy -> !declined.contains(copy)).toList());
        if (copies.stream().anyMatch(this::mayYetServe)) return;
        if (!archived.areFetched(shard, copies)) return;
        copies.removeIf(copy -> !cluster.lineages.logOf(copy).exists());
        if (!cluster.stopped().isEmpty()) copies.removeAll(outdated);
        Collections.shuffle(copies, random);
        if (copies.isEmpty()) findMoreCopies();
        // A careless operator gives the force request on every copy at once.
        copies.stream().limit(random.nextInt(4) == 0 ? copies.size() : 1).forEach(copy -> {
            if (!forceRequests.give(copy, mapMayBeOld && random.nextBoolean())) declined.add(copy);
        });
    }

    private boolean mayYetServe(Holder copy) {
        return cluster.status(copy.node(), copy.shard())
                .filter(status -> status.isOpening() || status.leader() != ReplicaStatus.NO_LEADER).isPresent();
    }

    private void findMoreCopies() {
        heal();
        declined.clear();
        List<Integer> lost = new ArrayList<>(cluster.stopped());
        Collections.shuffle(lost, random);
        lost.stream().limit(random.nextBoolean() ? 1 : lost.size()).forEach(id -> bringBack(id, false));
        forceRequests.shards().forEach(this::retryLater);
    }

    private void retryLater(int shard) {
        retryNanos.put(shard, cluster.scheduler.nowNanos() + RETRY_NANOS);
    }

    private void isolateASurvivor() {
        List<NodeProcess> nodes = cluster.running();
        if (nodes.size() < 2) return;
        cluster.isolate(nodes.get(random.nextInt(nodes.size())).id);
        networkIsCut = true;
        cluster.scheduler.after(Duration.ofSeconds(7), this::heal);
    }

    private void heal() {
        if (networkIsCut) cluster.simulation.network().heal();
        networkIsCut = false;
    }
}
