package org.payledger.tools.simulation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Arbiter.History;
import org.payledger.consensus.ForceRequest;
import org.payledger.consensus.ReplicaStatus;
import org.payledger.consensus.ReplicaStatus.Phase;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Position;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.Shard;
import org.payledger.server.archive.ArchiveFences;
import org.payledger.server.archive.ClusterArchive;
import org.payledger.server.cluster.ClusterMap;
import org.payledger.server.host.ShardHost;
import org.payledger.tools.chaos.history.Window;
import org.payledger.tools.simulation.Durability.StoredLog;

/**
 * What has truly become of each shard's log: where it forked, what each fork lost, and which entries moved slots. It watches
 * every leader and reads the disks, and never looks at the rows by which the ledger judges a copy.
 */
final class Lineages {
    /**
     * Something that a copy may be declined for lacking.
     *
     * @param entry null for a force request that other shards have counted on, which its node holds before any log does
     * @param lineage that of the node's copy then. Such a force request goes with that copy, if it is set aside
     */
    private record Milestone(int shard, Fate lack, long nanos, @Nullable Position entry, int node,
            Lineage lineage) {}

    private record Name(int shard, Lineage lineage) {}

    private record Loss(int shard, Window during) {}

    private record Progress(int forcedQuorums, long index) {}

    /**
     * A copy as it was when it got a force request. It had applied all that its shard answered before {@code heldUntil}.
     *
     * @param timeMicros the ledger time of its state, or 0 if that was not open
     */
    private record Requested(Branch from, Set<Milestone> held, long index, long heldUntil, long givenNanos,
            long timeMicros) {}

    /** One lineage of one shard. */
    private static final class Branch {
        final Set<Milestone> milestones = new HashSet<>();
        /** When a leader first had applied each index. */
        final NavigableMap<Long, Long> reached = new TreeMap<>();
        @Nullable
        Branch parent;
        @Nullable
        SlotMap slots;
        int forcedQuorums;
        int survivor = -1;
        long forkedNanos = Long.MIN_VALUE;
        /** The shards that were forced together with it, until it has been mended. */
        final Set<Integer> together = new HashSet<>();
        /** Whether it was given up, and has been the latest again since. */
        boolean isRevived;

        /** The furthest that a leader has applied. */
        long lastIndex() {
            return Objects.requireNonNullElse(reached.lowerKey(Long.MAX_VALUE), 0L);
        }

        boolean descendsFrom(Branch other) {
            return equals(other) || (parent != null && parent.descendsFrom(other));
        }
    }

    private final Cluster cluster;
    private final Map<Name, Branch> branches = new HashMap<>();
    private final Map<Integer, Branch> latest = new TreeMap<>();
    private final List<Milestone> milestones = new ArrayList<>();
    private final List<Loss> losses = new ArrayList<>();
    private final List<Integer> forcedShards = new ArrayList<>();
    private final Map<Holder, Branch> led = new HashMap<>();
    private final Map<Holder, Progress> applied = new HashMap<>();
    private final Set<Holder> everRequested = new HashSet<>();
    private final Map<Holder, Requested> requested = new HashMap<>();
    /** Until when other shards' force requests may have counted on a copy's. */
    private final Map<Holder, Long> undecided = new LinkedHashMap<>();
    /** For a shard that has yet to serve again, the log for which it answered a force request that was then obeyed. */
    private final Map<Integer, StoredLog> countedOn = new HashMap<>();
    /** For each of those shards, the ones that obeyed. */
    private final Map<Integer, Set<Integer>> countedOnBy = new HashMap<>();
    private final Set<Integer> parted = new HashSet<>();
    private long wholeUntilMicros = Long.MAX_VALUE;

    Lineages(Cluster cluster) {
        this.cluster = cluster;
    }

    void changed(NodeProcess node, ShardHost host, ReplicaStatus before, ReplicaStatus status) {
        if (cluster.invariants.mayBeRotten(node.id)) return;
        var holder = new Holder(node.id, host.number());
        if (status.caughtUp()) applied.put(holder, new Progress(status.forcedQuorums(), status.appliedIndex()));
        // A leader still commits and answers while it hands over, and in the turn in which it stops leading.
        Branch ledBefore = led.get(holder);
        if (ledBefore != null && before.leader() == node.id) {
            // A leader that was deposed long ago has only older news.
            if (status.phase() != Phase.LEADING && status.appliedIndex() > ledBefore.lastIndex())
                noteMilestones(ledBefore, holder, host, status.appliedIndex());
            ledBefore.reached.putIfAbsent(status.appliedIndex(), now());
        }
        if (before.leader() != node.id || status.leader() != node.id) led.remove(holder);
        if (status.phase() != Phase.LEADING) return;
        if (before.phase() != Phase.LEADING) led.remove(holder);
        StoredLog told = countedOn.remove(holder.shard());
        Set<Integer> obeyed = countedOnBy.remove(holder.shard());
        if (told != null && obeyed != null && !logOf(holder).lineage().overrules(told.lineage())) parted.addAll(obeyed);
        Branch branch = led.computeIfAbsent(holder,
                _ -> branchOf(holder, status.forcedQuorums() == 0 ? Lineage.FIRST : logOf(holder).lineage()));
        branch.reached.putIfAbsent(status.appliedIndex(), now());
        Branch present = latest.getOrDefault(holder.shard(), branch);
        if (present.isRevived && !present.equals(branch)) present.reached.putIfAbsent(Long.MAX_VALUE, now());
        noteMilestones(branch, holder, host, status.appliedIndex());
    }

    /** A status is published between two entries, so the state is that as of its index. */
    private void noteMilestones(Branch branch, Holder leader, ShardHost host, long index) {
        Shard shard = host.shardIfOpen();
        if (shard == null) return;
        if (branch.slots != null && losesASlot(leader.shard(), branch.slots, shard.slots()))
            note(branch, leader, Fate.LACKS_A_HANDOVER, index);
        if (branch.slots != null && losesASlot(leader.shard(), shard.slots(), branch.slots))
            note(branch, leader, Fate.LACKS_AN_ARRIVAL, index);
        if (shard.forcedQuorums() > branch.forcedQuorums) note(branch, leader, Fate.LACKS_A_FORCING, index);
        if (shard.isSound()) branch.together.clear();
        branch.slots = shard.slots();
        branch.forcedQuorums = shard.forcedQuorums();
    }

    void noteForceRequest(Holder copy) {
        StoredLog log = logOf(copy);
        Branch branch = branchOf(copy, log.lineage());
        Progress progress = applied.get(copy);
        long index = progress == null || progress.forcedQuorums != log.lineage().forcedQuorums()
                ? 0
                : Math.min(progress.index, log.last().index());
        long heldUntil = branch.reached.tailMap(index, false).values().stream().min(Long::compare).orElse(now());
        long timeMicros = cluster.running().stream().filter(node -> node.id == copy.node())
                .flatMap(node -> node.hosts().stream())
                .filter(host -> host.number() == copy.shard()).map(ShardHost::shardIfOpen).filter(Objects::nonNull)
                .mapToLong(Shard::clock).findAny().orElse(0);
        requested.put(copy, new Requested(branch, heldBy(copy, log), index, heldUntil, now(), timeMicros));
        undecided.put(copy, Long.MAX_VALUE);
        everRequested.add(copy);
    }

    /** Call it on a cluster that is well. Returns the copies that have ever had a force request. */
    Set<Holder> endEarlierForceRequests() {
        undecided.clear();
        return Set.copyOf(everRequested);
    }

    /** No other shard counts on a force request that is declined, but one may have on a force request that ends in another way. */
    void noteEnd(Holder copy, Fate fate) {
        undecided.computeIfPresent(copy, (_, _) -> fate.isOnItsMerits() ? null : now());
    }

    /** Whether a copy's log lacks a move of slots or a forcing that its shard has made in any lineage. */
    boolean lacks(Holder copy, Fate lack) {
        return missingFrom(copy).anyMatch(milestone -> milestone.lack == lack);
    }

    /** Whether it lacks one that a log has held. */
    boolean hasLostAMilestone(Holder copy) {
        return missingFrom(copy).anyMatch(milestone -> milestone.entry != null);
    }

    /**
     * How far a copy's lineage had got when a shard that was forced with its own, and still waits for it, made the first move of slots
     * that it has since lost. No entry up to there can remember that move. With no such move, it is the greatest number.
     */
    long lastIndexBeforeALostMove(Holder copy) {
        Branch own = branchOf(copy, logOf(copy).lineage());
        return milestones.stream()
                .filter(move -> move.shard != copy.shard() && move.lack != Fate.LACKS_A_FORCING
                        && move.nanos > own.forkedNanos
                        && (isLostBeside(copy.shard(), move)
                                || (countedOn.containsKey(copy.shard()) && isAboutToBeLost(move))))
                .mapToLong(move -> own.reached.entrySet().stream()
                        .filter(step -> step.getKey() < Long.MAX_VALUE && step.getValue() < move.nanos)
                        .mapToLong(Map.Entry::getKey).max().orElse(0))
                .min().orElse(Long.MAX_VALUE);
    }

    private boolean isLostBeside(int shard, Milestone move) {
        Branch present = latest.get(move.shard);
        return present != null && present.together.contains(shard) && !present.milestones.contains(move);
    }

    /** Whether an obeyed force request has counted on its shard, and a copy that runs and may end that forced quorum lacks it. */
    private boolean isAboutToBeLost(Milestone move) {
        return countedOn.containsKey(move.shard) && cluster.running().stream()
                .filter(node -> node.status(move.shard) != null)
                .anyMatch(node -> missingFrom(new Holder(node.id, move.shard)).anyMatch(move::equals));
    }

    private Stream<Milestone> missingFrom(Holder copy) {
        Set<Milestone> held = heldBy(copy, logOf(copy));
        return milestones.stream().filter(milestone -> milestone.shard == copy.shard() && !held.contains(milestone));
    }

    /**
     * Whether a copy could serve beside its shard's present lineage. It was forced and then given up for a rival, or no
     * voter that it knows of can tell it of the forced quorum.
     */
    boolean isAbandoned(Holder copy) {
        StoredLog log = logOf(copy);
        Branch own = branchOf(copy, log.lineage());
        Branch branch = latest.getOrDefault(copy.shard(), own);
        if (branch.equals(own) || (log.last().index() == 0 && branch.descendsFrom(own))) return false;
        while (branch != null && !own.equals(branch.parent))
            branch = branch.parent;
        return branch == null || !log.voters().contains(branch.survivor)
                || cluster.invariants.hasForgotten(branch.survivor);
    }

    /**
     * Whether a replica that runs could tell an abandoned copy so. It cannot if that copy has as many forced quorums and the
     * later date, as after a wrong clock, since it then looks abandoned itself.
     */
    boolean canBeWarned(Holder copy) {
        Lineage own = logOf(copy).lineage();
        return presentLineage(copy.shard()).anyMatch(present -> present.overrules(own) || own.disputes(present));
    }

    /** Whether wrong clocks have made an abandoned lineage look like the present one's successor. The archive may hold it. */
    boolean hasARivalThatLooksLater(int shard) {
        List<Name> names = branches.keySet().stream().filter(name -> name.shard == shard).toList();
        return names.stream().filter(name -> Objects.equals(branches.get(name), latest.get(shard)))
                .anyMatch(present -> names.stream().map(Name::lineage)
                        .anyMatch(rival -> rival.overrules(present.lineage) && !rival.disputes(present.lineage)));
    }

    /** Whether a copy waits for an operator, since it would overrule the present lineage. */
    boolean isDisputed(Holder copy) {
        return presentLineage(copy.shard()).anyMatch(present -> logOf(copy).lineage().disputes(present));
    }

    private Stream<Lineage> presentLineage(int shard) {
        return cluster.running().stream().filter(node -> !node.process.isPaused())
                .filter(node -> cluster.status(node.id, shard)
                        .filter(status -> !status.isOpening() && status.phase() != Phase.HALTED).isPresent())
                .map(node -> logOf(new Holder(node.id, shard))).filter(StoredLog::exists).map(StoredLog::lineage)
                .filter(lineage -> Objects.equals(branches.get(new Name(shard, lineage)), latest.get(shard)));
    }

    /** A copy may have obeyed and never come to lead. */
    void lookAt(Holder copy) {
        StoredLog log = logOf(copy);
        if (log.voters().equals(List.of(copy.node()))) branchOf(copy, log.lineage());
    }

    /** Of a copy that has been given a force request. */
    boolean hasObeyed(Holder copy) {
        return !requested.containsKey(copy);
    }

    /** Whether a force request has rested on this copy or on its source, and its shard has gone no other way since. */
    boolean mayBeTheLast(Holder copy) {
        StoredLog log = logOf(copy);
        return log.exists() && (countedOn.containsKey(copy.shard())
                || branchOf(copy, log.lineage()).equals(latest.get(copy.shard())));
    }

    boolean isOfTheLatest(Holder copy) {
        return branchOf(copy, logOf(copy).lineage()).equals(latest.get(copy.shard()));
    }

    /** Whether the count of forced quorums favours one copy, and the date the other. So is a pair whose lesser has no fence. */
    boolean areAtOdds(Holder one, Holder other) {
        Lineage own = logOf(one).lineage();
        Lineage theirs = logOf(other).lineage();
        Holder lesser = own.overrules(theirs) ? other : one;
        return own.disputes(theirs) || theirs.disputes(own) || (!own.equals(theirs) && lacksAFence(lesser));
    }

    boolean isFenced(int shard, Lineage lineage) {
        return !cluster.bucket.store
                .namesWith("/claims/shard-" + shard + "-" + HexFormat.of().toHexDigits(lineage.id())).isEmpty();
    }

    boolean hasOnlyARivalsFence(int shard) {
        try {
            ArchiveFences fences = ArchiveFences.in(new ClusterArchive(cluster.bucket.store, cluster.map().cluster()));
            return !cluster.bucket.wasDamaged("/claims/") && latestOf(shard)
                    .filter(own -> !fences.admit(shard, new History(own.forcedQuorums(), own.id()))).isPresent();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean lacksAFence(Holder copy) {
        StoredLog log = logOf(copy);
        ClusterMap map = cluster.process(copy.node()).map();
        return map.archive() != null && map.format() == ClusterMap.FORMAT && log.last().index() > 0
                && log.lineage().forcedQuorums() > 0
                && (!isFenced(copy.shard(), log.lineage()) || cluster.bucket.hasFailedLately(copy.node()));
    }

    boolean wasForced(int node) {
        return branches.values().stream().anyMatch(branch -> branch.survivor == node);
    }

    /** Whether a forced copy may have lacked something that its shard answered within a window. */
    boolean mayHaveLost(int shard, Window window) {
        return losses.stream()
                .anyMatch(loss -> loss.shard == shard && !window.before(loss.during) && !loss.during.before(window));
    }

    /** The shards that obeyed a force request which counted on another shard's, though that one then served again without it. */
    Set<Integer> parted() {
        return Set.copyOf(parted);
    }

    /** The ledger time up to which every copy that was forced had its shard's log. */
    long wholeUntilMicros() {
        return wholeUntilMicros;
    }

    boolean wasGivenUp(int shard, long lineageId) {
        Branch present = latest.get(shard);
        return present != null && branches.entrySet().stream().anyMatch(each -> each.getKey().shard == shard
                && each.getKey().lineage.id() == lineageId && !present.descendsFrom(each.getValue()));
    }

    Optional<Lineage> latestOf(int shard) {
        return branches.keySet().stream()
                .filter(name -> name.shard == shard && Objects.equals(branches.get(name), latest.get(shard)))
                .map(Name::lineage).findAny();
    }

    int forcings() {
        return forcedShards.size();
    }

    /** The shard of each forcing, in their order. */
    List<Integer> forcedShards() {
        return List.copyOf(forcedShards);
    }

    StoredLog logOf(Holder copy) {
        return Durability.logOf(cluster.machine(copy.node()), copy.shard());
    }

    private static boolean losesASlot(int shard, SlotMap before, SlotMap after) {
        return !before.equals(after)
                && Stream.concat(before.ranges().stream(), after.ranges().stream()).mapToInt(SlotMap.Range::from)
                        .anyMatch(slot -> before.shardOf(slot) == shard && after.shardOf(slot) != shard);
    }

    private void note(Branch branch, Holder leader, Fate kind, long index) {
        StoredLog log = logOf(leader);
        Position entry = log.entries().getOrDefault(index, new Position(0, index, 0));
        var milestone = new Milestone(leader.shard(), kind, now(), entry, leader.node(), log.lineage());
        milestones.add(milestone);
        branch.milestones.add(milestone);
    }

    private Set<Milestone> heldBy(Holder copy, StoredLog log) {
        Set<Milestone> held = new HashSet<>(branchOf(copy, log.lineage()).milestones);
        held.removeIf(milestone -> milestone.entry != null && !log.holds(milestone.entry));
        milestones.stream().filter(milestone -> milestone.entry == null && milestone.shard == copy.shard()
                && milestone.node == copy.node() && milestone.lineage.equals(log.lineage())).forEach(held::add);
        return held;
    }

    /** A new lineage is first seen on the node that was forced, since that has to lead before any other can follow. */
    private Branch branchOf(Holder copy, Lineage lineage) {
        return branches.computeIfAbsent(new Name(copy.shard(), lineage),
                _ -> lineage.forcedQuorums() == 0 ? new Branch() : fork(copy, lineage));
    }

    private Branch fork(Holder copy, Lineage lineage) {
        Requested forceRequest = requested.remove(copy);
        if (forceRequest == null) throw new AssertionError(copy + " was forced with no force request");
        var branch = new Branch();
        branch.parent = forceRequest.from;
        branch.survivor = copy.node();
        branch.forkedNanos = now();
        latest.forEach((shard, other) -> {
            if (other.forkedNanos > forceRequest.givenNanos) branch.together.add(shard);
        });
        undecided.keySet().stream().map(Holder::shard).filter(shard -> cluster.leadersOf(shard).isEmpty())
                .forEach(branch.together::add);
        branch.forcedQuorums = lineage.forcedQuorums() - 1;
        forceRequest.held.stream().filter(kept -> kept.entry == null || kept.entry.index() <= lineage.fromIndex())
                .forEach(branch.milestones::add);
        // Its first entry takes over the force requests that other shards have counted on.
        milestones.stream().filter(counted -> counted.entry == null && counted.shard == copy.shard())
                .forEach(branch.milestones::add);
        branch.reached.putAll(forceRequest.from.reached.headMap(forceRequest.index, true));
        branch.reached.put(forceRequest.index + 1, forceRequest.heldUntil);
        // Whoever stays behind in the old lineage lacks all that the new one answers.
        forceRequest.from.reached.putIfAbsent(Long.MAX_VALUE, now());
        undecided.keySet().removeIf(other -> other.shard() == copy.shard());
        undecided.forEach((other, until) -> {
            // A copy answers for its shard only once its peers have had their time.
            long answersFrom = Objects.requireNonNull(requested.get(other)).givenNanos + ForceRequest.WATCH.toNanos();
            if (until > forceRequest.givenNanos + ForceRequest.WATCH.toNanos() && Math.min(until, now()) > answersFrom
                    && cluster.leadersOf(other.shard()).isEmpty())
                noteCountedOn(other, copy.shard());
        });
        note(branch, copy, Fate.LACKS_A_FORCING, lineage.fromIndex() + 1);
        noteCrossings(copy.shard(), branch);
        cluster.invariants.forgetStates(copy.shard(), lineage.forcedQuorums());
        losses.add(new Loss(copy.shard(), new Window(forceRequest.heldUntil, now())));
        forcedShards.add(copy.shard());
        wholeUntilMicros = Math.min(wholeUntilMicros, forceRequest.timeMicros);
        countedOn.remove(copy.shard());
        countedOnBy.remove(copy.shard());
        makeLatest(copy.shard(), branch);
        return branch;
    }

    private void noteCountedOn(Holder copy, int by) {
        countedOnBy.computeIfAbsent(copy.shard(), _ -> new HashSet<>()).add(by);
        var milestone = new Milestone(copy.shard(), Fate.LACKS_A_FORCING, now(), null, copy.node(),
                logOf(copy).lineage());
        milestones.add(milestone);
        Requested forceRequest = Objects.requireNonNull(requested.get(copy));
        forceRequest.held.add(milestone);
        countedOn.merge(copy.shard(), logOf(copy), (one, other) -> one.isBehind(other) ? other : one);
        // The operator has vouched that any other lineage of this shard is gone, whatever becomes of the copy's own force request.
        if (latest.getOrDefault(copy.shard(), forceRequest.from).equals(forceRequest.from)) return;
        losses.add(new Loss(copy.shard(), new Window(forceRequest.heldUntil, now())));
        makeLatest(copy.shard(), forceRequest.from);
    }

    /** The lineage that is given up lacks all that is answered from now on, until it is the latest again. */
    private void makeLatest(int shard, Branch branch) {
        branch.isRevived = branch.reached.remove(Long.MAX_VALUE) != null;
        Branch givenUp = latest.put(shard, branch);
        if (givenUp != null) givenUp.reached.putIfAbsent(Long.MAX_VALUE, now());
    }

    private void noteCrossings(int shard, Branch forced) {
        Set<Rare> reached = cluster.diary.reached;
        reached.add(Rare.QUORUM_FORCED);
        Branch before = latest.get(shard);
        if (before != null) reached.add(forced.descendsFrom(before) ? Rare.FORCED_AGAIN : Rare.FORCED_ON_A_RIVAL);
    }

    private long now() {
        return cluster.scheduler.nowNanos();
    }
}
