package org.payledger.server.audit;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.ledger.shard.accounts.ReplacedRows;
import org.payledger.ledger.shard.state.Evicted;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;
import org.payledger.server.audit.findings.Unchecked;
import org.payledger.storage.StoreView;

/**
 * The continuous audit of one local replica, and its scrub. Each round reads the records written since the last.
 *
 * <p>Every replica checks its hash chain, and compares it with its peers'. Only the leader checks each transaction's sum
 * and the balances of each {@link Interval}. Those are the costly checks, and what they look for is a fault in the
 * posting code, which every replica would share.
 */
final class Watch implements AutoCloseable {
    private static final Duration SCRUB_PERIOD = Duration.ofHours(1);
    /** How much faster the scrub works while it is looking for an account that it knows to be wrong. */
    private static final int SUSPICION_FACTOR = 10;

    private static final int MOST_NOTES_BYTES = 48 << 20;
    /** For the thorough scrubs of all the node's replicas. */
    private static final long THOROUGH_BYTES = Runtime.getRuntime().maxMemory() / 64;

    /** A guess at the share of their space that dropped notes would have taken. */
    private static final double OVERFLOWED = 2;
    /** What every scrub checks in full, and so may clear. */
    private static final Set<Finding.Kind> SCRUBBED = Set.of(Finding.Kind.UNBALANCED, Finding.Kind.CHAIN,
            Finding.Kind.UNREADABLE);
    /** What only a scrub that takes no samples may clear. */
    private static final Set<Finding.Kind> SAMPLED = Set.of(Finding.Kind.BALANCE, Finding.Kind.STATE);

    private final Site site;
    private final Findings findings;
    private final Rights rights;
    private final Meters meters;
    private final PeerWatch rows;

    // Only on the audit's thread.
    /** Where the shard will write its next notes, while it takes them. */
    private @Nullable Encoder spare;
    private int notesBytes = MOST_NOTES_BYTES;
    private double fullness;
    private @Nullable JournalReader tail;
    /** The {@link Site#load} that the last round read. */
    private @Nullable Object load;

    private @Nullable Pass scrub;
    /** The scrub of a long journal takes samples, so that it ends soon. This one takes none, and may outlast many of those. */
    private @Nullable Pass thorough;
    private CompletableFuture<?> logCheck = CompletableFuture.completedFuture(true);
    private long scrubMark;
    private long thoroughMark;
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

    /** From the next round on, keeps the memory of the shard's notes to its part of what all that this node leads share. */
    void shareNotes(long nodeBytes, long ledShards) {
        notesBytes = (int) Math.min(MOST_NOTES_BYTES,
                nodeBytes / Math.max(1, ledShards) / ReplacedRows.MEMORY_PER_BYTE);
    }

    /** The share of their space that the last round's notes took. It forgets it. */
    double takeFullness() {
        double taken = fullness;
        fullness = 0;
        return taken;
    }

    /** Waits for the next view, and on a leader for its notes. It must be given to {@link #round}. */
    Site.Round next() {
        int shard = findings.shard();
        Object before = site.load(shard);
        Site.Round round = nextOf(shard);
        if (!Objects.equals(load, before) || !Objects.equals(load, site.load(shard))) forgetHistory();
        load = before;
        return round;
    }

    /** The replica may have another journal by now, as after a forced quorum has overruled it. */
    private void forgetHistory() {
        tail = null;
        broken = List.of();
        restartScrub();
    }

    private Site.Round nextOf(int shard) {
        boolean leads = site.leads(shard);
        if (!leads && spare == null) return new Site.Round(site.view(shard).join(), null);
        Encoder next = leads ? Objects.requireNonNullElseGet(spare, () -> new Encoder(0)) : null;
        Site.Round round = site.endRound(shard, next, notesBytes).join();
        spare = leads ? Objects.requireNonNull(round.notes()).rows() : null;
        return round;
    }

    /**
     * Audits up to a view, and then scrubs it for a while if a scrub is due. It takes the view over.
     *
     * @param takenNanos when the view was asked for
     */
    void round(Site.Round round, long takenNanos, long scrubNanos) {
        try (StoreView view = round.view()) {
            meters.audit(() -> followUnlessEvicted(new HotReader(view), round.notes()));
            auditedNanos = takenNanos;
            meters.scrub(() -> scrubBoth(view, scrubNanos));
        }
    }

    /** The quicker one goes first, since it is the one that tests the files. */
    private boolean scrubBoth(StoreView view, long budgetNanos) {
        long share = scrub != null && thorough != null ? budgetNanos / 2 : budgetNanos;
        boolean complete = scrub(view, share);
        if (!complete && thorough != null && thorough.advance(view, System.nanoTime() + share)) {
            findings.clearUnconfirmed(thoroughMark, SAMPLED);
            thorough = null;
        }
        return complete;
    }

    /** A replica that was away may have been given a checkpoint without the records that come next. A scrub covers those. */
    private long followUnlessEvicted(HotReader view, ReplacedRows.@Nullable Notes notes) {
        try {
            return follow(view, notes);
        } catch (Evicted _) {
            close();
            tail = null;
            scrubDueNanos = System.nanoTime();
            return 0;
        }
    }

    /** Returns the number of new records. */
    private long follow(HotReader view, ReplacedRows.@Nullable Notes notes) {
        if (tail == null) tail = new JournalReader(findings, view);
        long fresh = view.lastPosition() - tail.position();
        if (fresh < 0) throw new Unchecked("the replica has gone back to its checkpoint");
        if (notes != null) checkBalances(tail, view, notes);
        else
            tail.skim(view);
        if (broken.isEmpty()) broken = tail.broken();
        return fresh;
    }

    private void checkBalances(JournalReader reader, HotReader view, ReplacedRows.Notes notes) {
        fullness = notes.overflowed() ? OVERFLOWED : (double) notes.rows().size() / Math.max(1, notesBytes);
        if (notes.overflowed()) scrubDueNanos = System.nanoTime();
        // Such notes were begun for an earlier watch, and some of their records have been passed.
        if (notes.after() < reader.position()) {
            reader.readTo(view, Long.MAX_VALUE, Figure.Sink.NONE);
            return;
        }
        reader.readTo(view, notes.after(), Figure.Sink.NONE);
        Interval interval = new Interval(notes, findings);
        reader.readTo(view, Long.MAX_VALUE, interval.sink());
        interval.check(view, rights);
    }

    /** Returns whether it completed a scrub. */
    private boolean scrub(StoreView view, long budgetNanos) {
        long now = System.nanoTime();
        if (scrub == null) {
            if (now - scrubDueNanos < 0) return false;
            scrub = new Pass(findings, rights, site.checkFiles(findings.shard()).join(),
                    new Sample(site.sampledRecords(), 0, 0), 0, null, (_, _, _, _) -> {});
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
        if (view.lastPosition() < site.sampledRecords()) {
            findings.clearUnconfirmed(scrubMark, SAMPLED);
        } else if (thorough == null) {
            thoroughMark = findings.mark();
            thorough = new Pass(findings, rights, _ -> true, new Sample(0, 0, view.lastPosition()),
                    THOROUGH_BYTES / Math.max(1, site.localShards().size()), null, (_, _, _, _) -> {});
        }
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
        thorough = null;
        scrubDueNanos = System.nanoTime();
    }

    /** See {@link PeerWatch#isHurried}. On the thread that compares. */
    boolean isHurried() {
        return rows.isHurried();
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
                if (peer != peers.self()) new Agreement(new HotReader(view), peers, peer, fresh).check(broken);
            } catch (CompletionException _) {
                // A peer that is down or catching up is compared when it returns.
            }
        }
        disagreements = fresh.all();
    }

    /** Gives up the balances that it has yet to check, and leaves them to a scrub. The watch can go on afterwards. */
    @Override
    public void close() {
        if (spare == null) return;
        spare = null;
        site.stopNotes(findings.shard());
        scrubDueNanos = System.nanoTime();
    }
}
