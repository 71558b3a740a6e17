package org.payledger.server.audit;

import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.shard.AccountRow;
import org.payledger.ledger.shard.RowKeys;
import org.payledger.ledger.store.Table;
import org.payledger.storage.StoreView;

/**
 * The continuous audit of one local replica, and its scrub. Each round reads the records written since the last.
 *
 * <p>The leader also checks that each account that they touch changed by exactly its entries between the two views.
 * That is the costly check, and it finds faults in the posting code, which every replica would share.
 */
final class Watch implements AutoCloseable {
    /** Bounds a round's memory. After a longer gap, the scrub checks the balances instead. */
    private static final long MAX_TALLIED_RECORDS = 2_000_000;
    private static final Duration SCRUB_PAUSE = Duration.ofHours(1);
    /** How much faster the scrub works while it is looking for an account that it knows to be wrong. */
    private static final int SUSPICION_FACTOR = 10;

    private final Site site;
    private final Findings findings;
    private final Rights rights;

    // Only on the audit's thread.
    private @Nullable JournalReader tail;
    private @Nullable StoreView previous;
    private @Nullable Pass scrub;
    private long scrubDueNanos = System.nanoTime();
    private boolean led;

    private volatile long auditedNanos = System.nanoTime();
    private volatile List<JournalReader.Stretch> broken = List.of();
    private volatile List<Finding> disagreements = List.of();

    Watch(Site site, Findings findings) {
        this.site = site;
        this.findings = findings;
        this.rights = new Rights(site, findings, false);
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
     * Audits up to a view, which it takes over. Returns the number of new records.
     *
     * @param takenNanos when the view was asked for
     */
    long round(StoreView view, long takenNanos) {
        try (StoreView before = previous) {
            previous = view;
            if (tail == null) tail = new JournalReader(findings, view);
            long fresh = view.lastPosition() - tail.position();
            if (fresh < 0) throw new Unchecked("the replica has gone back to its checkpoint");
            boolean leads = site.leads(findings.shard());
            if (!leads && !led) {
                tail.readTo(view, Long.MAX_VALUE, Figure.Sink.NONE);
            } else if (before != null && fresh <= MAX_TALLIED_RECORDS) {
                Tallies tallies = new Tallies();
                tail.readTo(view, Long.MAX_VALUE, tallies);
                compare(tallies, before, view);
            } else {
                tail.readTo(view, Long.MAX_VALUE, Figure.Sink.NONE);
                if (fresh > 0) scrubDueNanos = takenNanos;
            }
            led = leads;
            auditedNanos = takenNanos;
            if (broken.isEmpty()) broken = tail.broken();
            return fresh;
        }
    }

    /** Scrubs the last round's view for a while, if a scrub is due. Returns whether that completed one. */
    boolean scrub(long budgetNanos) {
        long now = System.nanoTime();
        if (previous == null || (scrub == null && now - scrubDueNanos < 0)) return false;
        if (scrub == null) scrub = new Pass(findings, rights, _ -> {});
        boolean complete = scrub.advance(previous, now + budgetNanos * (scrub.suspicious() ? SUSPICION_FACTOR : 1));
        if (!scrub.broken().isEmpty()) broken = scrub.broken();
        if (complete) {
            scrub = null;
            scrubDueNanos = System.nanoTime() + SCRUB_PAUSE.toNanos();
        }
        return complete;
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

    /** Lets go of the last view. The watch can go on afterwards. */
    @Override
    public void close() {
        if (previous != null) previous.close();
        previous = null;
    }

    private void compare(Tallies tallies, StoreView before, StoreView after) {
        for (String account : tallies.accounts()) {
            byte[] key = RowKeys.account(account);
            AccountRow old = AccountRows.decode(AccountRows.ROW, account, before.get(Table.ACCOUNTS, key), findings);
            AccountRow row = AccountRows.decode(AccountRows.ROW, account, after.get(Table.ACCOUNTS, key), findings);
            tallies.settle(account, old, row, findings);
            if (row != null)
                rights.check(after, account, row, old == null ? BigInteger.ZERO : old.counters().received());
        }
    }
}
