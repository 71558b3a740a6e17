package org.payledger.consensus.replica;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Decoder;
import org.payledger.consensus.Arbiter;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Raft;

/**
 * Asks every node for its lineage before an election in which no voter is sure. Nodes that an order took for gone
 * come back unsure, so that is their only way to serve beside the survivor. A node that does not answer is passed over, or
 * one dead node would keep the cluster down after a loss of power. The {@link Arbiter} is asked too, and is never passed over.
 */
final class Lookout {
    /** The nodes that were added while this one was away call it twice a second, and it cannot ask them until then. */
    private static final long INTRODUCTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Site site;
    private List<Integer> rivals = List.of();
    private @Nullable String objection;
    private boolean asking;
    private long askAt = INTRODUCTION_NANOS;

    Lookout(Site site, boolean isNew) {
        this.site = site;
        if (isNew || site.roster().replicas() == 1) askAt = 0;
    }

    static Arbiter.History historyOf(Lineage lineage) {
        return new Arbiter.History(lineage.forcedQuorums(), lineage.id());
    }

    /** Whether a lineage was forced where claims decide, and has none. Only an operator can then rank it. */
    static boolean isUnclaimed(Site site, Lineage lineage) {
        return lineage.forcedQuorums() > 0 && claimOf(site, lineage) == Arbiter.Claim.UNSEEN;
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

    void tend(Run<?> run, long now) {
        Raft raft = run.raft;
        if (raft.leader() != Raft.NOBODY) {
            rivals = List.of();
            objection = null;
            askAt = now + INTRODUCTION_NANOS;
        }
        if (asking || now < askAt || !raft.awaitsLookout()) return;
        asking = true;
        askAt = now + site.timing().solitude() / 2;
        int generation = site.witness().generation();
        List<Integer> asked = audience(run);
        Map<Integer, Lineage> found = new TreeMap<>();
        CompletableFuture<?> answers = CompletableFuture.allOf(asked.stream()
                .map(node -> site.ask(node, new Request.Compare())
                        .thenAccept(answer -> found.put(node, Wire.LINEAGES.read(new Decoder(answer)))))
                .toArray(CompletableFuture<?>[]::new)).exceptionally(_ -> null);
        answers.thenCompose(_ -> site.roster().arbiter().objectionToElecting(site.group(), historyOf(run.lineage)))
                .thenAcceptAsync(objected -> run.handle(() -> {
                    asking = false;
                    objection = objected.orElse(null);
                    if (objection != null) askAt = now + site.timing().solitude();
                    found.values().removeIf(theirs -> !isRival(theirs, run.lineage));
                    rivals = List.copyOf(found.keySet());
                    if (objection == null && rivals.isEmpty() && generation == site.witness().generation()
                            && asked.containsAll(audience(run))) {
                        raft.allowUnsureVotes();
                    }
                }), site.loop());
    }

    /** Only a group that is meant to have several voters can have been forced without them. */
    private List<Integer> audience(Run<?> run) {
        return site.roster().replicas() == 1 ? List.of() : Claims.audience(site, run);
    }

    private boolean isRival(Lineage theirs, Lineage own) {
        if (claimOf(site, theirs) == Arbiter.Claim.SUPERSEDED && claimOf(site, own) == Arbiter.Claim.LATEST)
            return false;
        return theirs.overrules(own) || own.disputes(theirs) || (own.overrules(theirs) && isUnclaimed(site, theirs));
    }

    private static Arbiter.Claim claimOf(Site site, Lineage lineage) {
        return site.roster().arbiter().claimOf(site.group(), lineage.id());
    }
}
