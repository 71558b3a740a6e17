package org.payledger.server.audit;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Ids;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.host.log.WrongRows;
import org.payledger.server.host.verification.Proof;

/** The {@link Pass} of a replica's {@link Proof}. It samples nothing, asks no other node, and names rows instead of findings. */
public final class RowProof implements Proof.Check, Findings.Subjects {
    private static final Duration STEP = Duration.ofMillis(100);
    /** A journal of up to this length takes about one step, and is given no deadline. */
    private static final long FEW_RECORDS = 100_000;
    private static final Duration NO_HURRY = Duration.ofDays(1);

    private final Findings findings;
    private final WrongRows found;
    private @Nullable Pass pass;

    public RowProof(int node, int shard, LedgerRules rules, WrongRows found) {
        this.found = found;
        findings = new Findings(node, shard, new Ids(rules), this);
    }

    @Override
    public boolean advance(StoreReader view) {
        if (pass == null)
            pass = new Pass(findings, null, _ -> true, new Sample(0, 0, view.lastPosition()), null, (_, _, _, _) -> {});
        return pass.advance(view, System.nanoTime() + (view.lastPosition() > FEW_RECORDS ? STEP : NO_HURRY).toNanos());
    }

    @Override
    public void account(String id) {
        found.add(Table.ACCOUNTS, WrongRows.only(RowKeys.account(id)));
        found.add(Table.MARKS, WrongRows.startingWith(RowKeys.marks(id)));
    }

    @Override
    public void slot(int slot) {
        found.add(Table.ACCOUNTS, WrongRows.startingWith(Pass.firstKeyOf(slot)));
    }

    @Override
    public void transaction(long position) {
        for (Table table : List.of(Table.STATES, Table.PAYMENT_PARTS, Table.THAWED))
            found.add(table, WrongRows.startingWith(RowKeys.position(position)));
    }
}
