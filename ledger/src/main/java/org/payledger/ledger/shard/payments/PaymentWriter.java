package org.payledger.ledger.shard.payments;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.tracking.PaymentState;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.shard.cases.Cases;
import org.payledger.ledger.shard.cases.PaymentCase;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.journal.PaymentRows;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RuleVersion;

/**
 * Writes a payment's own row and its matters, both of which grow with its charges. While the notices that waited for a payment are
 * applied {@link #together}, it does so only once.
 */
final class PaymentWriter {
    private static final int TIMELINE_STRETCH = 16;

    private final Header header;
    private final Journal journal;
    private final PaymentRows rows;
    private final Cases cases;
    private boolean defers;
    private Sequel.@Nullable Totalled unsaved;

    PaymentWriter(Header header, Journal journal, PaymentRows rows, Cases cases) {
        this.header = header;
        this.journal = journal;
        this.rows = rows;
        this.cases = cases;
    }

    /** Runs what applies a new payment's notices, and touches no other payment. */
    void together(Recorded payment, Runnable notices) {
        defers = header.follows(RuleVersion.V0_7) && payment.cause() instanceof Cause.Payment;
        try {
            // A capture may have had its hold's notices already.
            Sequel before = defers ? journal.sequel(payment.position()) : null;
            notices.run();
            if (unsaved == null) return;
            journal.setSequel(payment, unsaved);
            cases.restate(payment, mattersOf(payment, before), mattersOf(payment, unsaved));
        } finally {
            defers = false;
            unsaved = null;
        }
    }

    /** The payment with what has yet to be written. */
    Tracked latest(Tracked stored) {
        return unsaved == null ? stored : new Tracked(stored.recorded(), unsaved);
    }

    void save(Recorded payment, PaymentState state, List<Long> recent, @Nullable Recorded latest) {
        List<Long> later = new ArrayList<>(recent);
        if (later.size() >= TIMELINE_STRETCH) {
            rows.put(payment.position(), new PaymentRows.Stretch(recent));
            later.clear();
        }
        if (latest != null) later.add(latest.position() - payment.position());
        var row = new Sequel.Totalled(state, later);
        if (defers) unsaved = row;
        else
            journal.setSequel(payment, row);
    }

    /** Adds the matters of the whole payment to those of a change's parts. */
    void addMatters(PaymentDraft draft, Binding before, Binding after) {
        if (defers) return;
        draft.mattersBefore.addAll(before.matters(header.follows(RuleVersion.V0_5)));
        draft.mattersAfter.addAll(after.matters(header.follows(RuleVersion.V0_5)));
    }

    private static List<PaymentCase> mattersOf(Recorded payment, @Nullable Sequel row) {
        return row instanceof Sequel.Totalled(PaymentState state, _)
                ? new Binding(state, PaymentTerms.of(payment)).matters(true)
                : List.of();
    }
}
