package org.payledger.ledger.shard.accounts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exacts;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.model.Entry;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.model.RecordHead;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.Turnover;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.PageEnds;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * The journal's gross sums by kind and currency, for a trial balance. The janitor sums a page at a time, off the payments' path, and
 * the shard keeps each result. So the sums as of any time are one seek and at most a page away.
 *
 * <p>On its way through the records from before cluster version 6, it also indexes their charges.
 */
public final class Turnovers {
    private static final int RECORDS_PER_PAGE = 8192;
    /** Bounds what a trial balance reads from the archive, where records are large. */
    private static final int BYTES_PER_PAGE = 2 << 20;
    /** Later ones come first, since rows can be sought only forwards. */
    private static final byte[] KEPT = {'t'};

    private record Group(AccountKind kind, String currency) {}

    private final Rows<Turnover> kept;
    private final Rows<Long> registers;
    private final Header header;
    private final Journal journal;
    private final AccountBook book;

    public Turnovers(Store store, Header header, Journal journal, AccountBook book) {
        this.header = header;
        kept = new Rows<>(store, Table.INDEXES, Turnover.class);
        registers = new Rows<>(store, Table.REGISTERS, Long.class);
        this.journal = journal;
        this.book = book;
    }

    /** Called in the first log entry of cluster version 6. */
    public void noteUpgrade() {
        if (journal.lastPosition() > 0) registers.put(RowKeys.UNINDEXED, journal.lastPosition());
    }

    /** Called in the first log entry of cluster version 8, if the shard has earlier records. */
    public void notePendingFees() {
        PendingFees.noteUpgrade(kept.store(), header, book, journal.lastPosition());
    }

    public boolean hasIndexedOldCharges() {
        return unindexed() == 0;
    }

    public Reply sum(Query.Summing query) {
        long until = query.asOf() == 0 ? Long.MAX_VALUE : query.asOf();
        Turnover from = query.from() != null ? query.from() : latest(until);
        if (journal.isLost(from.position(), from.time())) return Reply.OUTDATED;
        Map<Group, Exacts> sums = new LinkedHashMap<>();
        for (Turnover.Row row : from.rows()) {
            Exacts pair = pairOf(row.kind(), row.currency(), sums);
            pair.set(0, row.debits());
            pair.set(1, row.credits());
        }
        List<Command.KeepTurnover.OldCharge> charges = new ArrayList<>();
        long unindexed = query.asOf() == 0 ? unindexed() : 0;
        var payments = new ShortPayments(sums);
        var fees = new PendingFees(kept.store(), header, from);
        PageEnds.Limit effort = journal.effort();
        long position = from.position();
        long time = from.time();
        long bytes = 0;
        boolean cutShort = false;
        while (position < journal.lastPosition() && !cutShort) {
            RecordHead head = journal.head(position + 1);
            if (head.time > until) break;
            time = head.time;
            bytes += head.bytes;
            position++;
            if (head.isShortPayment) payments.add(head);
            else if (!head.isShortSuccess)
                add(journal.read(position), sums, fees, position <= unindexed ? charges : null);
            fees.reach(position);
            cutShort = position - from.position() == RECORDS_PER_PAGE || bytes >= BYTES_PER_PAGE || effort.isSpent()
                    || charges.size() == Query.Summing.MOST_CHARGES;
        }
        List<Turnover.Row> rows = sums.entrySet().stream()
                .map(sum -> new Turnover.Row(sum.getKey().kind, sum.getKey().currency,
                        sum.getValue().get(0), sum.getValue().get(1)))
                .toList();
        return new Reply.Summed(new Turnover(position, time, rows, fees.totals()), !cutShort, charges,
                unindexed > 0 || cutShort || position - from.position() >= Query.Summing.WORTH_KEEPING);
    }

    public Reply keep(Command.KeepTurnover command) {
        Turnover turnover = command.turnover();
        if (turnover.position() < journal.floor()) return Reply.OK;
        if (journal.isLost(turnover.position(), turnover.time())) return Reply.OUTDATED;
        if (latest(turnover.time()).position() < turnover.position()) kept.put(key(turnover.time()), turnover);
        command.charges().forEach(charge -> journal.index.add(SearchBy.CHARGE, charge.id(), charge.paymentTime(),
                charge.paymentPosition()));
        long unindexed = unindexed();
        if (unindexed > 0 && unindexed <= turnover.position()) registers.delete(RowKeys.UNINDEXED);
        return Reply.OK;
    }

    /** Nearly every record is one, and decoding it whole or looking its groups up would double the cost. */
    private static final class ShortPayments {
        private final Map<Group, Exacts> sums;
        /** The sums of the latest currency, by kind. */
        private final @Nullable Exacts[] known = new Exacts[AccountKind.values().length];
        private String currency = "";

        ShortPayments(Map<Group, Exacts> sums) {
            this.sums = sums;
        }

        void add(RecordHead payment) {
            if (!payment.currency.equals(currency)) {
                Arrays.fill(known, null);
                currency = payment.currency;
            }
            add(AccountKind.CUSTOMER, -payment.amount);
            add(AccountKind.MERCHANT, payment.amount - payment.fee);
            add(AccountKind.FEES, payment.fee);
        }

        private void add(AccountKind kind, long amount) {
            if (amount == 0) return;
            Exacts pair = known[kind.ordinal()];
            if (pair == null) {
                pair = pairOf(kind, currency, sums);
                known[kind.ordinal()] = pair;
            }
            addTo(pair, amount);
        }
    }

    private static Exacts pairOf(AccountKind kind, String currency, Map<Group, Exacts> sums) {
        return sums.computeIfAbsent(new Group(kind, currency), _ -> new Exacts(2));
    }

    private static void addTo(Exacts pair, long amount) {
        pair.add(amount < 0 ? 0 : 1, Math.abs(amount));
    }

    private void add(Recorded recorded, Map<Group, Exacts> sums, PendingFees fees,
            @Nullable List<Command.KeepTurnover.OldCharge> charges) {
        fees.add(recorded);
        List<Entry> entries = recorded.entries();
        for (int i = 0; i < entries.size(); i++) {
            Entry entry = entries.get(i);
            if (entry.amount() == 0) continue;
            AccountKind kind = recorded.cause() instanceof Cause.Payment payment
                    ? payment.kindAt(i)
                    : book.get(entry.account()).kind;
            addTo(pairOf(kind, entry.currency(), sums), entry.amount());
        }
        book.forget();
        if (charges != null && recorded.cause() instanceof Cause.Reported(Cause.Earlier payment, Notice notice, _, _)
                && notice.collects()) {
            Charge charge = Notice.chargeOf(notice);
            if (charge == null || charge.id().isEmpty()) return;
            charges.add(new Command.KeepTurnover.OldCharge(charge.id(), recorded.time() - payment.micros(),
                    recorded.position() - payment.positions()));
        }
    }

    private Turnover latest(long until) {
        List<Rows.Row<Turnover>> found = kept.page(key(until), key -> key[0] == KEPT[0], 1).rows();
        return found.isEmpty() ? Turnover.NONE : found.getFirst().value();
    }

    private long unindexed() {
        return Objects.requireNonNullElse(registers.get(RowKeys.UNINDEXED), 0L);
    }

    private static byte[] key(long time) {
        return RowKeys.timed(KEPT, Long.MAX_VALUE - time, 0);
    }
}
