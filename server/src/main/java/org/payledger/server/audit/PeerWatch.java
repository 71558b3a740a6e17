package org.payledger.server.audit;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Origin;

/**
 * Compares one local replica's rows with its peers', a step at a time. Each replica does so when it starts or has
 * been copied, and after that the leader does, hourly. One that has found a difference goes on until it is gone. For one thread.
 */
final class PeerWatch {
    private static final Duration PERIOD = Duration.ofHours(1);
    /** After a comparison that some replica missed. */
    private static final Duration RETRY = Duration.ofMinutes(1);
    /** After one that has not freed a copy, as when the message that says so was lost. */
    private static final Duration COPY_RETRY = Duration.ofSeconds(10);
    /** Until the comparison ends, a replica that differs goes on serving, and a copy confirms nothing. So those are hurried. */
    private static final Duration HURRIED_STEP = Duration.ofSeconds(2);

    private final Site site;
    private final Findings findings;
    private @Nullable RowComparison comparison;
    /** The replica's origin when the last comparison began. */
    private @Nullable Origin tried;
    /** The shard's nodes at that time. */
    private List<Integer> holders = List.of();
    private long mark;
    private long dueNanos = System.nanoTime();
    /** When a replica that a comparison has left a copy begins the next. */
    private long copyDueNanos = System.nanoTime();
    private boolean everCompared;
    /** A difference that outlasted one comparison may last long, and is no reason to hurry again. */
    private boolean repeating;

    PeerWatch(Site site, Findings findings) {
        this.site = site;
        this.findings = findings;
    }

    void step(Peers peers, Duration budget) {
        // A copy needs the word of all that the comparison began with, and a replaced node leaves just after the copy is made.
        if (comparison != null && tried != null && tried.isCopy()
                && !site.holders(findings.shard()).containsAll(holders)) {
            comparison = null;
            tried = null;
        }
        if (comparison == null) {
            boolean due = System.nanoTime() - dueNanos >= 0 && (!everCompared || site.leads(findings.shard()));
            Origin origin = site.origin(findings.shard());
            boolean copied = origin != null && origin.isCopy() && site.holders(findings.shard()).contains(peers.self())
                    && (!origin.equals(tried) || System.nanoTime() - copyDueNanos >= 0);
            if (!due && !copied && !findings.hasHad(Finding.Kind.DIVERGENCE)) return;
            holders = site.holders(findings.shard());
            comparison = new RowComparison(site, peers, findings, List.of());
            tried = origin;
            mark = findings.mark();
            repeating = findings.hasHad(Finding.Kind.DIVERGENCE);
        }
        boolean freesCopy = !repeating && tried != null && tried.isCopy();
        boolean ended = comparison
                .advance(freesCopy || (!repeating && comparison.hasOutvoted()) ? HURRIED_STEP : budget);
        if (freesCopy && !comparison.uncompared().isEmpty()) {
            // Only a comparison of all the replicas frees it, so the next begins at once.
            copyDueNanos = System.nanoTime();
            dueNanos = copyDueNanos;
            comparison = null;
            return;
        }
        if (!ended) return;
        comparison.rebuildOutvoted(false);
        boolean whole = comparison.uncompared().isEmpty();
        if (whole) findings.clearUnconfirmed(mark, Set.of(Finding.Kind.DIVERGENCE));
        everCompared |= whole;
        copyDueNanos = System.nanoTime() + COPY_RETRY.toNanos();
        dueNanos = System.nanoTime() + (whole ? PERIOD : RETRY).toNanos();
        comparison = null;
    }
}
