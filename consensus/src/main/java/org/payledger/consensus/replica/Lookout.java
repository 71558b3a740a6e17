package org.payledger.consensus.replica;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.payledger.codec.Decoder;
import org.payledger.consensus.core.Lineage;
import org.payledger.consensus.core.Raft;

/**
 * Asks every node for its lineage before an election in which no voter is sure. Nodes that an order took for gone
 * come back unsure, so that is their only way to serve beside the survivor. A node that does not answer is passed over, or
 * one dead node would keep the cluster down after a loss of power.
 */
final class Lookout {
    /** The nodes that were added while this one was away call it twice a second, and it cannot ask them until then. */
    private static final long INTRODUCTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Site site;
    private List<Integer> rivals = List.of();
    private boolean asking;
    private long askAt = INTRODUCTION_NANOS;

    Lookout(Site site, boolean isNew) {
        this.site = site;
        if (isNew) askAt = 0;
    }

    /** The nodes whose lineage held the election up when they were last asked. */
    List<Integer> rivals() {
        return rivals;
    }

    void tend(Run<?> run, long now) {
        Raft raft = run.raft;
        if (raft.leader() != Raft.NOBODY) {
            rivals = List.of();
            askAt = now + INTRODUCTION_NANOS;
        }
        if (asking || now < askAt || !raft.awaitsLookout()) return;
        asking = true;
        askAt = now + site.timing().solitude() / 2;
        int generation = site.witness().generation();
        List<Integer> asked = Claims.audience(site, run);
        Set<Integer> found = new TreeSet<>();
        CompletableFuture.allOf(asked.stream().map(node -> site.ask(node, new Request.Compare()).thenAccept(answer -> {
            Lineage theirs = Wire.LINEAGES.read(new Decoder(answer));
            if (theirs.overrules(run.lineage) || run.lineage.disputes(theirs)) found.add(node);
        })).toArray(CompletableFuture<?>[]::new)).whenComplete((_, _) -> run.handle(() -> {
            asking = false;
            rivals = List.copyOf(found);
            if (rivals.isEmpty() && generation == site.witness().generation()
                    && asked.containsAll(Claims.audience(site, run))) {
                raft.allowUnsureVotes();
            }
        }));
    }
}
