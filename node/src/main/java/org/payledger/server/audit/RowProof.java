package org.payledger.server.audit;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.accounts.SalesDays;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Findings;
import org.payledger.server.host.log.WrongRows;
import org.payledger.server.host.verification.Proof;
import org.payledger.storage.DamagedStore;
import org.payledger.storage.ViewTakenBack;

/** The checks of a replica's {@link Proof}: a {@link Pass}, and then its keys. It samples nothing, asks no other node, and names rows instead of findings. */
public final class RowProof implements Proof.Check, Findings.Subjects {
    @FunctionalInterface
    private interface Stage {
        boolean advance(StoreReader view, long deadlineNanos);
    }

    private static final Duration STEP = Duration.ofMillis(100);
    /** A journal of up to this length takes about one step, and is given no deadline. */
    private static final long FEW_RECORDS = 100_000;
    private static final Duration NO_HURRY = Duration.ofDays(1);

    private final Findings findings;
    private final WrongRows found;
    private final LedgerRules rules;
    private final ReservationCheck reservations;
    private final long mostBytes;
    private @Nullable Queue<Stage> stages;
    private boolean hasJustFailed;
    private @Nullable RuntimeException damage;

    public RowProof(int node, int shard, LedgerRules rules, SlotMap slots, WrongRows found, int neighbours) {
        mostBytes = Math.min(Pass.URGENT_BYTES, Pass.NODE_BYTES / Math.max(1, neighbours));
        reservations = new ReservationCheck(rules, slot -> slots.shardOf(slot) == shard, found);
        this.found = found;
        this.rules = rules;
        findings = new Findings(node, shard, new Ids(rules), this);
    }

    /** A stage is given up if two steps in a row cannot read. That failure is thrown only once the other stages have ended. */
    @Override
    public boolean advance(StoreReader view) {
        long deadlineNanos = System.nanoTime() + (view.lastPosition() > FEW_RECORDS ? STEP : NO_HURRY).toNanos();
        try {
            if (stages == null) stages = begin(view);
            while (!stages.isEmpty() && stages.element().advance(view, deadlineNanos))
                stages.remove();
            hasJustFailed = false;
        } catch (ViewTakenBack _) {
            return false;
        } catch (DamagedStore | UncheckedIOException failure) {
            hasJustFailed = !hasJustFailed;
            if (hasJustFailed) return false;
            if (stages == null) throw failure;
            damage = failure;
            stages.remove();
        }
        if (stages.isEmpty() && damage != null) throw damage;
        return stages.isEmpty();
    }

    private Queue<Stage> begin(StoreReader view) {
        var results = new ResultCheck(findings.shard(), rules, view, found);
        var pass = new Pass(findings, new Rights(null, findings, true), _ -> true,
                new Sample(0, 0, view.lastPosition()), mostBytes,
                null, results::observe);
        pass.goPastDamagedStates(failure -> damage = failure);
        // The results can be compared only with all of the journal.
        Stage ofResults = (rows, deadlineNanos) -> !pass.hasShownAll() || results.advance(rows, deadlineNanos);
        return new ArrayDeque<>(List.of(pass::advance, ofResults, reservations::advance));
    }

    @Override
    public void account(String id) {
        found.add(Table.ACCOUNTS, WrongRows.only(RowKeys.account(id)));
        found.add(Table.SPANS, WrongRows.only(RowKeys.account(id)));
        found.add(Table.SALES, WrongRows.startingWith(SalesDays.prefix(RowKeys.account(id))));
        found.add(Table.MARKS, WrongRows.startingWith(RowKeys.marks(id)));
    }

    @Override
    public void slot(int slot) {
        found.add(Table.ACCOUNTS, WrongRows.startingWith(Pass.firstKeyOf(slot)));
        found.add(Table.SALES, WrongRows.startingWith(Pass.firstKeyOf(slot)));
    }

    @Override
    public void transaction(long position) {
        for (Table table : List.of(Table.STATES, Table.PAYMENT_PARTS, Table.THAWED))
            found.add(table, WrongRows.startingWith(RowKeys.position(position)));
    }
}
