package org.payledger.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.payledger.codec.Exact;
import org.payledger.codec.MalformedException;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.accounts.DayNumbers;
import org.payledger.ledger.shard.accounts.SalesDays;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;

/**
 * Recomputes merchants' sales of each day from the journal, in fixed memory. As in a {@link Sketch}, each account and day has a
 * random weight, and for each slot the journal adds what the rows subtract. It leaves out the days whose payments may have left
 * the nodes, and those whose rows are soon replaced, which no terms can reach.
 */
final class SalesCheck {
    private static final int CHECKED_DAYS = PayoutTerms.MOST_DAYS + 1;

    private final long seed = new SecureRandom().nextLong();
    private final long[] bySlot = new long[SlotMap.SLOTS];
    private final BitSet differing = new BitSet();
    private final Findings findings;
    private final long firstDay;
    private final long since;
    private long rows;

    /** @param floorTime of the last record that will not be read, or 0 */
    SalesCheck(Findings findings, StoreReader view, long floorTime) {
        this.findings = findings;
        // Before cluster version 8 there are no sales, and the next pass sees to any that come meanwhile.
        firstDay = Header.rulesIn(view).atLeast(RuleVersion.V0_8)
                ? Math.max(floorTime == 0 ? 0 : PayoutTerms.dayOf(floorTime) + 1, today(view) - CHECKED_DAYS)
                : Long.MAX_VALUE;
        since = SalesDays.since(view);
    }

    /** Takes a record whose legs have just been read. If the view is taken back, it has changed nothing. */
    void add(StoreReader view, long position, JournalRecord record, Cause cause) {
        if (cause instanceof Cause.Payment payment) {
            if (payment.processor() != null) return;
            for (int i = Cause.Payment.MERCHANT; i < Math.min(payment.feesEntry(), record.legCount()); i++) {
                Slice id = record.leg(i).account;
                add(id.bytes, id.offset, id.length, record.time(), record.leg(i).amount);
            }
            return;
        }
        Cause.Earlier payment = cause.aboutPayment();
        if (payment == null || (record.legCount() == 0 && cause.pending() == null)) return;
        long paid = record.time() - payment.micros();
        Recorded fact = counts(paid) ? JournalReader.recordAt(view, findings.shard(), position) : null;
        if (fact == null) return;
        Map<String, Long> changes = new HashMap<>();
        fact.entries().forEach(entry -> changes.merge(entry.account(), entry.amount(), Long::sum));
        fact.pending().forEach(leg -> changes.merge(leg.account(), -leg.amount(), Long::sum));
        Objects.requireNonNullElse(cause.belowZero(), List.<Leg>of())
                .forEach(leg -> changes.merge(leg.account(), leg.amount(), Long::sum));
        changes.keySet().removeIf(account -> !isMerchant(view, account));
        changes.forEach((merchant, change) -> {
            byte[] id = merchant.getBytes(UTF_8);
            add(id, 0, id.length, paid, change);
        });
    }

    /** Begins a slot's rows. They count only once all have been read, since they must come from one view. */
    void beginRows() {
        rows = 0;
    }

    /** Takes a merchant's row. */
    void subtract(StoreReader view, byte[] key, byte[] value) {
        try {
            Exact earned = AccountRows.ROW.decode(value).sums().earned();
            SalesDays.byDay(view, DayNumbers.in(view), key, earned).tailMap(firstDay, true)
                    .forEach((day, sales) -> rows += sales.low()
                            * weight(key, RowKeys.SLOT_BYTES, key.length - RowKeys.SLOT_BYTES, day));
        } catch (MalformedException | ArithmeticException _) {
            differing.set(RowKeys.slotOf(key));
        }
    }

    /** Judges a slot, whose rows have been taken since {@link #beginRows}. */
    void endRows(int slot) {
        if (bySlot[slot] != rows) differing.set(slot);
        beginRows();
    }

    /** @param suspects the slots whose balances are wrong, from which their sales follow */
    void conclude(StoreReader view, BitSet suspects) {
        // Ledger time has leapt during the pass, and may have replaced rows that it counted on.
        if (today(view) - SalesDays.KEPT_DAYS >= firstDay) return;
        differing.andNot(suspects);
        differing.stream().forEach(slot -> {
            findings.subjects.slot(slot);
            findings.add(Finding.Kind.BALANCE, "a merchant of slot " + slot,
                    "has stored sales that differ from its payments");
        });
    }

    private void add(byte[] id, int from, int length, long paid, long amount) {
        if (counts(paid))
            bySlot[SlotMap.slotOf(id, from, length)] += amount * weight(id, from, length, PayoutTerms.dayOf(paid));
    }

    private boolean counts(long paid) {
        return paid >= since && PayoutTerms.dayOf(paid) >= firstDay;
    }

    private boolean isMerchant(StoreReader view, String account) {
        if (account.indexOf(':') >= 0) return false;
        AccountRow row = AccountRows.decode(AccountRows.ROW, account,
                view.get(Table.ACCOUNTS, RowKeys.account(account)), findings);
        return row != null && row.kind() == AccountKind.MERCHANT;
    }

    private long weight(byte[] id, int from, int length, long day) {
        return Hashes.mix(Hashes.mix(seed ^ Hashes.quick(id, from, length)) + day) | 1;
    }

    private static long today(StoreReader view) {
        return PayoutTerms.dayOf(Header.read(view).clock());
    }
}
