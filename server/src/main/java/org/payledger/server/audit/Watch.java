package org.payledger.server.audit;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Encoder;
import org.payledger.storage.StoreView;

/**
 * The continuous audit of one local replica, and its scrub. Each round reads the records written since the last.
 *
 * <p>Every replica checks its hash chain, and compares it with its peers'. Only the leader checks each transaction's sum
 * and the balances of each {@link Interval}. Those are the costly checks, and what they look for is a fault in the
 * posting code, which every replica would share.
 */
final class Watch implements AutoCloseable {
    /** An account is read twice in each, however often it is posted to, but a long one pins more of the store. */
    static final Duration INTERVAL = Duration.ofSeconds(2);
    /** These bound an interval's memory. After a longer gap between rounds, the scrub checks the balances instead. */
    private static final int MAX_TALLIED_ACCOUNTS = 250_000;
    private static final long MAX_TALLIED_RECORDS = 1_000_000;
    private static final Duration SCRUB_PERIOD = Duration.ofHours(1);
    /** How much faster the scrub works while it is looking for an account that it knows to be wrong. */
    private static final int SUSPICION_FACTOR = 10;

    /** What a scrub checks in full, and so may clear. */
    private static final Set<Finding.Kind> SCRUBBED = Set.of(Finding.Kind.UNBALANCED, Finding.Kind.BALANCE,
            Finding.Kind.CHAIN, Finding.Kind.UNREADABLE, Finding.Kind.STATE);

    private final Site site;
    private final Findings findings;
    private final Rights rights;
    private final Meters meters;
    private final PeerWatch rows;

    // Only on the audit's thread.
    private final Encoder replaced = new Encoder(1 << 10);
    private final RewrittenAccounts rewritten = new RewrittenAccounts();
    private @Nullable JournalReader tail;
    private @Nullable Interval interval;
    private @Nullable Pass scrub;
    private CompletableFuture<?> logCheck = CompletableFuture.completedFuture(true);
    private long scrubMark;
    private long scrubDueNanos = System.nanoTime();

    private volatile long auditedNanos = System.nanoTime();
    private volatile List<JournalReader.Stretch> broken = List.of();
    private volatile List<Finding> disagreements = List.of();

    Watch(Site site, Findings findings, Meters meters) {
        this.meters = meters;
        this.site = site;
        this.findings = findings;
        this.rights = new Rights(site, findings, false);
        this.rows = new PeerWatch(site, findings);
    }

    /** How long ago the last state that has been audited was current. */
    long lagNanos() {
        return System.nanoTime() - auditedNanos;
    }

    Findings findings() {
        return findings;
    }

    List<Finding> allFindings() {
        return Stream.concat(findings.all().stream(), disagreements.stream()).toList();
    }

    /**
     * Audits up to a view, and then scrubs it for a while if a scrub is due. It takes the view over.
     *
     * @param takenNanos when the view was asked for
     */
    void round(StoreView view, long takenNanos, long scrubNanos) {
        try {
            meters.audit(() -> follow(view, takenNanos));
            meters.scrub(() -> scrub(view, scrubNanos));
        } finally {
            if (interval == null || !view.equals(interval.start())) view.close();
        }
    }

    /** Returns the number of new records. */
    private long follow(StoreView view, long takenNanos) {
        if (tail == null) tail = new JournalReader(findings, view);
        long fresh = view.lastPosition() - tail.position();
        if (fresh < 0) throw new Unchecked("the replica has gone back to its checkpoint");
        if (interval != null && fresh > MAX_TALLIED_RECORDS) close();
        boolean leads = site.leads(findings.shard());
        replaced.truncate(0);
        if (leads) site.takeReplacedRows(findings.shard(), view.lastPosition(), replaced);
        if (leads || interval != null) {
            tail.readTo(view, Long.MAX_VALUE, interval == null ? Figure.Sink.NONE : interval.sink());
        } else {
            tail.skim(view);
        }
        if (broken.isEmpty()) broken = tail.broken();
        if (interval != null) {
            interval.note(replaced);
            if (leads && takenNanos - interval.startNanos() < INTERVAL.toNanos()
                    && interval.accounts() < MAX_TALLIED_ACCOUNTS) {
                return fresh;
            }
            interval.check(view, rights);
            interval.close();
        }
        interval = leads ? new Interval(view, takenNanos, rewritten, findings) : null;
        auditedNanos = takenNanos;
        return fresh;
    }

    /** Returns whether it completed a scrub. */
    private boolean scrub(StoreView view, long budgetNanos) {
        long now = System.nanoTime();
        if (scrub == null) {
            if (now - scrubDueNanos < 0) return false;
            scrub = new Pass(findings, rights, site.checkFiles(findings.shard()).join(), JournalReader.Observer.NONE);
            scrubMark = findings.mark();
            logCheck = site.checkLog(findings.shard()).thenAccept(damage -> damage.ifPresent(findings::addLogDamage));
            scrubDueNanos = now + SCRUB_PERIOD.toNanos();
        }
        boolean complete = scrub.advance(view, now + budgetNanos * (scrub.suspicious() ? SUSPICION_FACTOR : 1));
        if (!scrub.broken().isEmpty()) broken = scrub.broken();
        if (!complete || !logCheck.isDone()) return false;
        if (logCheck.isCompletedExceptionally()) {
            restartScrub();
            return false;
        }
        findings.clearUnconfirmed(scrubMark, SCRUBBED);
        broken = scrub.broken();
        scrub = null;
        return true;
    }

    /** The replica could not be read. It may come back rebuilt, so whatever has been found is looked for afresh. */
    void interrupt() {
        close();
        if (findings.all().isEmpty()) return;
        tail = null;
        restartScrub();
    }

    /** Drops the scrub that is under way, and begins another in the next round. */
    void restartScrub() {
        scrub = null;
        scrubDueNanos = System.nanoTime();
    }

    /** On the thread that compares. */
    void compareRows(Peers peers, Duration budget) {
        rows.step(peers, budget);
    }

    /** Compares with the other replicas that answer. Any thread may call it. Repairing a peer clears what it finds. */
    void compareWith(Peers peers, StoreView view) {
        Findings fresh = findings.fresh();
        for (int peer : site.holders(findings.shard())) {
            try {
                if (peer != peers.self()) new Agreement(view, peers, peer, fresh).check(broken);
            } catch (CompletionException _) {
                // A peer that is down or catching up is compared when it returns.
            }
        }
        disagreements = fresh.all();
    }

    /** Gives up the balances that it has yet to check, and leaves them to a scrub. The watch can go on afterwards. */
    @Override
    public void close() {
        if (interval == null) return;
        interval.close();
        interval = null;
        scrubDueNanos = System.nanoTime();
    }
}
