package org.payledger.consensus.replica;

import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.consensus.Arbiter;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Raft;
import org.payledger.net.Grid;
import org.payledger.runtime.Loop;

/**
 * Asks every node for its lineage, and for the groups that were forced with this one, before an election in which no voter is sure. Nodes that a force request took for gone
 * come back unsure, so that is their only way to serve beside the survivor. A node that does not answer is passed over, or
 * one dead node would keep the cluster down after a loss of power. The {@link Arbiter} is asked too, and is never passed over. It alone is asked if some voter is sure, but too few to vouch for the log.
 * A sure majority only tells it of an election, if the group has long had no leader.
 */
final class Lookout {
    /** The nodes that were added while this one was away call it twice a second, and it cannot ask them until then. */
    private static final long INTRODUCTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final String ADOPTED = "it holds the archive's copy, which serves only by a force request. Run"
            + " `payledger cluster force-quorum` again, or bring the lost nodes back";
    private static final String RIVALS = "other nodes hold the shard from another forced quorum";
    private static final String YIELDED = "it has seen the shard served from another forced quorum, which is later by its date."
            + " Start those nodes. If they are gone for good, run `payledger cluster force-quorum` again";

    private final Site site;
    private final Jobs jobs;

    /** Those on the disk. */
    private final Set<Bar> bars = EnumSet.noneOf(Bar.class);
    /** It is on the disk too. */
    private @Nullable Lineage yieldedTo;
    private boolean storing;
    private List<Integer> rivals = List.of();
    private @Nullable String objection;
    private boolean asking;
    private long askAt = INTRODUCTION_NANOS;
    private long announceFrom;

    Lookout(Site site, Jobs jobs, boolean isNew) {
        this.site = site;
        this.jobs = jobs;
        if (isNew || site.roster().replicas() == 1) askAt = 0;
    }

    static Arbiter.History historyOf(Lineage lineage) {
        return new Arbiter.History(lineage.forcedQuorums(), lineage.id());
    }

    /** Whether a lineage was forced where fences decide, and has none. Only an operator can then rank it. */
    static boolean isUnfenced(Site site, Lineage lineage) {
        return lineage.forcedQuorums() > 0 && fenceStatusOf(site, lineage) == Arbiter.FenceStatus.UNSEEN;
    }

    /** What the arbiter held against the election when it was last asked. */
    @Nullable
    String objection() {
        return objection;
    }

    /** The nodes whose lineage held the election up when they were last asked. */
    List<Integer> rivals() {
        return rivals;
    }

    void recall(Opening.Opened opened, Run<?> run) {
        bars.addAll(opened.bars());
        yieldedTo = opened.yieldedTo().filter(run.lineage::disputes).orElse(null);
        if (!bars.isEmpty() || yieldedTo != null) run.raft.suspend();
    }

    /**
     * Says that a lineage which its own {@linkplain Lineage#disputes disputes} has a leader, while its own has none. It keeps its files,
     * but no longer stands without a force request. So it need not hold up that lineage's next election.
     */
    void yieldTo(Lineage serving, Run<?> run) {
        storeYielding(serving, () -> run.handle(run.raft::suspend));
    }

    /** What it tells the lookouts of other nodes. */
    Lineage lineageShown(Run<?> run) {
        return yieldedTo == null || run.raft.leader() != Raft.NOBODY ? run.lineage : yieldedTo;
    }

    void tend(Run<?> run, long now) {
        Raft raft = run.raft;
        if (raft.leader() != Raft.NOBODY) {
            rivals = List.of();
            objection = null;
            askAt = now + INTRODUCTION_NANOS;
            announceFrom = now + Abstention.ABSENCE_NANOS;
            store(Bar.ADOPTED, false);
            storeYielding(null, () -> {});
        }
        store(Bar.SUSPENDED, raft.isSuspended());
        raft.oweAnnouncement(now >= announceFrom && fenceStatusOf(site, run.lineage) != Arbiter.FenceStatus.NOT_KEPT);
        if (raft.awaitsOnlyAnnouncement()) {
            if (!asking) announce(run, now);
            return;
        }
        boolean isBrief = raft.needsOnlyAGlance();
        if (asking || !raft.awaitsLookout() || (now < askAt && (!isBrief || objection != null))) return;
        asking = true;
        askAt = now + site.timing().solitude() / 2;
        int generation = site.freshnessMarker().generation();
        List<Integer> asked = isBrief ? List.of() : audience(run);
        boolean isFirst = raft.log().last().isFounding();
        Map<Integer, Lineage> found = new TreeMap<>();
        var compare = new Request.Compare();
        CompletableFuture<?> answers = CompletableFuture.allOf(asked.stream()
                .map(node -> (asked.size() < Grid.MOST_DIRECT
                        ? site.ask(node, compare)
                        : site.askThroughGrid(node, compare))
                        .thenAccept(answer -> found.put(node, Wire.LINEAGES.read(new Decoder(answer)))))
                .toArray(CompletableFuture<?>[]::new)).exceptionally(_ -> null);
        CompletableFuture<Optional<String>> ofOtherGroups = asked.isEmpty() || isFirst
                ? CompletableFuture.completedFuture(Optional.empty())
                : site.roster().objectionOfOtherGroups(site.group());
        // The arbiter announces an election that it agrees to, so it is asked last.
        answers.thenCompose(_ -> ofOtherGroups).thenComposeAsync(
                theirs -> ownObjection(found.values(), run.lineage).or(() -> theirs)
                        .map(why -> CompletableFuture.completedFuture(Optional.of(why)))
                        .orElseGet(() -> site.roster().arbiter().objectionToElecting(site.group(),
                                historyOf(run.lineage), isFirst)),
                site.loop())
                .thenAcceptAsync(objected -> run.handle(() -> {
                    asking = false;
                    objection = yieldedTo != null ? YIELDED : objected.orElse(null);
                    if (objection != null) askAt = now + site.timing().solitude();
                    found.values().removeIf(theirs -> !isRival(theirs, run.lineage));
                    rivals = List.copyOf(found.keySet());
                    if (objection != null || generation != site.freshnessMarker().generation()) return;
                    if (isBrief) raft.glanced();
                    else if (rivals.isEmpty() && asked.containsAll(audience(run))) raft.allowUnsureVotes();
                }), site.loop());
    }

    private Optional<String> ownObjection(Collection<Lineage> found, Lineage own) {
        if (bars.contains(Bar.ADOPTED)) return Optional.of(ADOPTED);
        if (yieldedTo != null) return Optional.of(YIELDED);
        return found.stream().anyMatch(theirs -> isRival(theirs, own)) ? Optional.of(RIVALS) : Optional.empty();
    }

    private void announce(Run<?> run, long now) {
        asking = true;
        site.roster().arbiter().announce(site.group()).thenRunAsync(() -> run.handle(() -> {
            asking = false;
            announceFrom = now + Abstention.ABSENCE_NANOS;
            run.raft.oweAnnouncement(false);
        }), site.loop());
    }

    private void store(Bar bar, boolean holds) {
        if (storing || bars.contains(bar) == holds) return;
        storing = true;
        jobs.perform(Loop.Workers.URGENT, () -> bar.set(site.directory(), holds), () -> {
            storing = false;
            if (holds) bars.add(bar);
            else
                bars.remove(bar);
        });
    }

    private void storeYielding(@Nullable Lineage to, Runnable then) {
        if (storing || Objects.equals(yieldedTo, to)) return;
        storing = true;
        jobs.perform(Loop.Workers.URGENT, () -> site.directory().noteYielding(to), () -> {
            storing = false;
            yieldedTo = to;
            then.run();
        });
    }

    /** Only a group that is meant to have several voters can have been forced without them. */
    private List<Integer> audience(Run<?> run) {
        return site.roster().replicas() == 1 ? List.of() : ForceProposals.audience(site, run);
    }

    private boolean isRival(Lineage theirs, Lineage own) {
        if (fenceStatusOf(site, theirs) == Arbiter.FenceStatus.SUPERSEDED
                && fenceStatusOf(site, own) == Arbiter.FenceStatus.LATEST)
            return false;
        return theirs.overrules(own) || own.disputes(theirs) || (own.overrules(theirs) && isUnfenced(site, theirs));
    }

    private static Arbiter.FenceStatus fenceStatusOf(Site site, Lineage lineage) {
        return site.roster().arbiter().fenceStatusOf(site.group(), lineage.id());
    }
}
