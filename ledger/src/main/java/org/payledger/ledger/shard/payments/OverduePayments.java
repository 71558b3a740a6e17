package org.payledger.ledger.shard.payments;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.payledger.ledger.model.Case;
import org.payledger.ledger.model.Facts;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.PaymentTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.tracking.PaymentState;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.cases.Cases;
import org.payledger.ledger.shard.cases.PaymentCase;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** Lists the payments that the processor has left undecided for too long. */
public final class OverduePayments {
    /** Before version 5, a tick lists no slow charge while this many are open. */
    private static final int OLD_MAX_OPEN = 10_000;
    /** A charge that is known to be under way gets this many times as long. A bank debit can take 14 business days. */
    private static final int SLOW_CHARGE_FACTOR = 21;
    private static final int SLOW_CHARGES_PER_TICK = 200;
    private static final byte[] SLOW = {'s'};
    /** Before the time at which a charge began, for a payment that has come due before that charge has. */
    private static final byte[] LATER = {'t'};

    /** The payments that wait for a slow charge, oldest first. */
    private final Rows<Rows.Present> slow;
    private final LedgerRules rules;
    private final Header header;
    private final Journal journal;
    private final Cases cases;

    public OverduePayments(Store store, LedgerRules rules, Header header, Journal journal, Cases cases) {
        slow = new Rows<>(store, Table.EXCEPTIONS, Rows.Present.class);
        this.rules = rules;
        this.header = header;
        this.journal = journal;
        this.cases = cases;
    }

    /** The silent payments among the next records that are old enough. */
    public Reply find() {
        if (rules.pendingMicros() == LedgerRules.FOR_EVER) return Reply.ABSENT;
        List<Long> pending = new ArrayList<>();
        long upTo = header.overduePosition;
        for (long end = Math.min(journal.lastPosition(), upTo + Query.Overdue.PAGE); upTo < end; upTo++) {
            if (header.clock - journal.head(upTo + 1).time <= rules.pendingMicros()) break;
            if (isSilent(upTo + 1)) pending.add(upTo + 1);
        }
        return upTo == header.overduePosition ? Reply.ABSENT : new Reply.Overdue(pending, upTo);
    }

    /** {@link #find} reads no record up to this position again. */
    public long lookedUpTo() {
        return rules.pendingMicros() == LedgerRules.FOR_EVER ? journal.lastPosition() : header.overduePosition;
    }

    public Reply flag(Command.FlagOverdue command) {
        if (command.upTo() > journal.lastPosition()) return Reply.ABSENT;
        for (long position : command.positions()) {
            if (position > journal.floor() && isSilent(position))
                cases.raise(journal.read(position), PaymentCase.OVERDUE);
        }
        header.overduePosition = Math.max(header.overduePosition, command.upTo());
        return Reply.OK;
    }

    /** Whether a tick would look at no payment. */
    public boolean isIdle() {
        return isFull() || (first(SLOW, 0).isLast() && first(LATER, 0).isLast());
    }

    public void flagSlowCharges() {
        if (isFull()) return;
        for (Rows.Row<Rows.Present> row : first(SLOW, SLOW_CHARGES_PER_TICK).rows()) {
            Recorded payment = journal.read(RowKeys.positionOf(row.key()));
            if (!isLongAgo(payment.time())) break;
            review(payment, row.key());
        }
        if (!header.follows(RuleVersion.V0_5)) return;
        for (Rows.Row<Rows.Present> row : first(LATER, SLOW_CHARGES_PER_TICK).rows()) {
            if (!isLongAgo(ByteBuffer.wrap(row.key()).getLong(LATER.length))) break;
            review(journal.read(RowKeys.positionOf(row.key())), row.key());
        }
    }

    /** {@linkplain Journal#keepHot Keeps} a page of the payments that wait for a slow charge. Returns where to go on, or empty. */
    public byte[] keepHot(byte[] cursor, int limit) {
        Rows.Page<Rows.Present> page = slow.page(cursor.length == 0 ? SLOW : cursor,
                key -> key[0] == SLOW[0] || key[0] == LATER[0], limit);
        page.rows().forEach(row -> journal.keepHot(RowKeys.positionOf(row.key())));
        return page.next();
    }

    private Rows.Page<Rows.Present> first(byte[] prefix, int limit) {
        return slow.page(prefix, key -> key[0] == prefix[0], limit);
    }

    private boolean isLongAgo(long time) {
        return (header.clock - time) / SLOW_CHARGE_FACTOR > rules.pendingMicros();
    }

    /** Lists a payment whose row has come due, unless its charge has ended or began later. */
    private void review(Recorded payment, byte[] row) {
        slow.delete(row);
        if (header.follows(RuleVersion.V0_5)
                && journal.sequel(payment.position()) instanceof Sequel.Totalled(PaymentState state, _)) {
            Binding binding = new Binding(state, PaymentTerms.of(payment));
            if (!isSlow(binding)) return;
            long began = binding.underWaySince();
            // A date that is further ahead than the wait is long cannot be believed.
            boolean believable = (began - header.clock) / SLOW_CHARGE_FACTOR <= rules.pendingMicros();
            if (began > payment.time() && believable && !isLongAgo(began)) {
                slow.put(RowKeys.timed(LATER, began, payment.position()), new Rows.Present());
                journal.keepHot(payment.position());
                return;
            }
        }
        cases.raise(payment, PaymentCase.stillProcessing(endedCharges(payment)));
    }

    /** Takes note of news of a payment. Version 4 wrote no row for a debit that follows a failed charge, so a repeat does. */
    void follow(Recorded payment, Binding before, Binding after) {
        if (isSilent(before) && !isSilent(after)) heardOf(payment.position());
        if (!isSlow(before) && !isSlow(after)) return;
        byte[] key = RowKeys.concat(SLOW, RowKeys.position(payment.position()));
        if (isSlow(after)) {
            if (isSlow(before) && !after.triesAgain()) return;
            slow.put(key, new Rows.Present());
            journal.keepHot(payment.position());
            closeTries(payment, endedCharges(payment));
        } else {
            slow.delete(key);
            closeTries(payment, endedCharges(payment) + 1);
        }
    }

    private void closeTries(Recorded payment, int count) {
        for (int ended = 0; ended < count; ended++)
            cases.close(payment, PaymentCase.stillProcessing(ended), "a notification arrived");
    }

    void heardOf(long payment) {
        if (payment <= header.overduePosition) {
            cases.close(journal.read(payment), PaymentCase.OVERDUE, "a notification arrived");
        }
    }

    /** Version 4 told no try from another. */
    private int endedCharges(Recorded payment) {
        return header.follows(RuleVersion.V0_5)
                && journal.sequel(payment.position()) instanceof Sequel.Totalled(PaymentState state, _)
                        ? (int) state.attempts().stream().filter(Binding::hasEnded).count()
                        : 0;
    }

    private boolean isSlow(Binding binding) {
        return binding.processing() || (binding.triesAgain() && header.follows(RuleVersion.V0_5));
    }

    private boolean isFull() {
        return !header.follows(RuleVersion.V0_5) && header.openCases(Case.Kind.PENDING_TOO_LONG) >= OLD_MAX_OPEN;
    }

    private boolean isSilent(long position) {
        if (!journal.head(position).isPayment) return false;
        Sequel sequel = journal.sequel(position);
        return sequel == null || (sequel instanceof Sequel.Totalled(PaymentState state, _)
                && isSilent(new Binding(state, PaymentTerms.of(journal.read(position)))));
    }

    private static boolean isSilent(Binding binding) {
        return binding.status() == Facts.Status.PENDING && !binding.processing();
    }
}
