package org.payledger.server.audit;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.consensus.Origin;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;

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
    /** The copy that has differed from the one replica with which it was compared. */
    private @Nullable Origin contradicted;

    PeerWatch(Site site, Findings findings) {
        this.site = site;
        this.findings = findings;
    }

    /** Whether a comparison is under way that would free this replica, which is a copy. */
    boolean isHurried() {
        return comparison != null && !repeating && tried != null && tried.isCopy();
    }

    void step(Peers peers, Duration budget) {
        Origin origin = site.origin(findings.shard());
        if (comparison != null && origin != null && origin.isCopy() && !canFree(comparison, origin)) {
            comparison = null;
            tried = null;
        }
        if (comparison == null) {
            boolean due = System.nanoTime() - dueNanos >= 0 && (!everCompared || site.leads(findings.shard()));
            boolean copied = origin != null && origin.isCopy() && site.holders(findings.shard()).contains(peers.self())
                    && (!origin.equals(tried) || System.nanoTime() - copyDueNanos >= 0);
            if (!due && !copied && !findings.hasHad(Finding.Kind.DIVERGENCE)) return;
            holders = site.holders(findings.shard());
            comparison = new RowComparison(site, peers, findings, List.of());
            tried = origin;
            mark = findings.mark();
            repeating = findings.hasHad(Finding.Kind.DIVERGENCE);
            if (copied && !repeating && !Objects.equals(origin, contradicted)) comparison.preferStranger();
        }
        boolean freesCopy = isHurried();
        boolean ended = comparison
                .advance(freesCopy || (!repeating && comparison.hasOutvoted()) ? HURRIED_STEP : budget);
        if (comparison.differsFromStranger()) contradicted = tried;
        if (freesCopy && (!comparison.uncompared().isEmpty() || comparison.differsFromStranger())) {
            // This one can no longer free it, so the next begins at once.
            copyDueNanos = System.nanoTime();
            dueNanos = copyDueNanos;
            comparison = null;
            return;
        }
        if (!ended) return;
        comparison.rebuildOutvoted(false);
        boolean whole = comparison.isOfAll() && comparison.uncompared().isEmpty();
        if (whole) findings.clearUnconfirmed(mark, Set.of(Finding.Kind.DIVERGENCE));
        everCompared |= whole;
        copyDueNanos = System.nanoTime() + COPY_RETRY.toNanos();
        dueNanos = System.nanoTime() + (whole ? PERIOD : RETRY).toNanos();
        comparison = null;
    }

    /** One of all the replicas needs all that it began with, and a replaced node leaves just after the copy is made. */
    private boolean canFree(RowComparison begun, Origin copy) {
        return copy.equals(tried) && (!begun.isOfAll() || site.holders(findings.shard()).containsAll(holders));
    }
}
