package org.payledger.ledger.shard.accounts;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.Leg;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.Total;
import org.payledger.ledger.model.Turnover;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * Carries the pending money of {@code fees:} along with a {@link Turnovers sum of the journal}. The sums from before cluster version 8
 * lack it, so it starts from what the accounts held at the upgrade.
 */
final class PendingFees {
    /** The pending fees after the last record from before the upgrade. */
    private record AtUpgrade(long position, List<Total> fees) {}

    private static final Codec<AtUpgrade> AT_UPGRADE = Codec.of(AtUpgrade.class);

    private final AtUpgrade start;
    /** Null until the sum has reached the start. */
    private @Nullable Map<String, Exact> byCurrency;

    PendingFees(StoreReader store, Header header, Turnover from) {
        byte[] stored = store.get(Table.REGISTERS, RowKeys.PENDING_FEES);
        start = stored != null
                ? AT_UPGRADE.decode(stored)
                : new AtUpgrade(header.follows(RuleVersion.V0_8) ? 0 : -1, List.of());
        if (from.pendingFees() != null) take(from.pendingFees());
        reach(from.position());
    }

    static void noteUpgrade(Store store, Header header, AccountBook book, long lastPosition) {
        List<Total> fees = new ArrayList<>();
        for (Total used : header.totals.list()) {
            Account account = book.find(Accounts.fees(used.currency()));
            if (account != null && account.hasPending()) fees.add(new Total(used.currency(), account.sums().pending()));
        }
        store.put(Table.REGISTERS, RowKeys.PENDING_FEES, AT_UPGRADE.encode(new AtUpgrade(lastPosition, fees)));
    }

    /** Takes a record, if it may change pending money. */
    void add(Recorded recorded) {
        if (byCurrency == null) return;
        for (Leg change : recorded.pending()) {
            if (Accounts.isFees(change.account()))
                byCurrency.merge(change.currency(), Exact.valueOf(change.amount()), Exact::add);
        }
    }

    /** Says that the sum has taken every record up to a position. */
    void reach(long position) {
        if (position == start.position && byCurrency == null) take(start.fees);
    }

    @Nullable
    List<Total> totals() {
        return byCurrency == null
                ? null
                : byCurrency.entrySet().stream().map(sum -> new Total(sum.getKey(), sum.getValue())).toList();
    }

    private void take(List<Total> fees) {
        Map<String, Exact> sums = new TreeMap<>();
        fees.forEach(total -> sums.put(total.currency(), total.net()));
        byCurrency = sums;
    }
}
