package org.payledger.server.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.store.Slice;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;

/** The exact sums that a stretch of the journal adds to each account that it touches. */
final class Tallies implements Figure.Sink {
    static final String NO_ROW = "has entries but no stored balance";
    private static final String SEVERAL = "several currencies";

    /** One account's sums. */
    static final class Tally {
        final String account;
        private final WideSums sums = new WideSums(Figure.ALL.size());
        private String currency;

        private Tally(String account, String currency) {
            this.account = account;
            this.currency = currency;
        }
    }

    private final Map<String, Tally> byAccount = new LinkedHashMap<>();
    private final IntPredicate wanted;
    private @Nullable Tally selected;

    Tallies() {
        this(_ -> true);
    }

    /** Tallies only the accounts of some slots. */
    Tallies(IntPredicate wanted) {
        this.wanted = wanted;
    }

    @Override
    public void select(Slice account, String currency) {
        selected = null;
        if (!wanted.test(SlotMap.slotOf(account.bytes, account.offset, account.length))) return;
        Tally tally = byAccount.computeIfAbsent(new String(account.bytes, account.offset, account.length, UTF_8),
                id -> new Tally(id, currency));
        if (!tally.currency.equals(currency)) tally.currency = SEVERAL;
        selected = tally;
    }

    @Override
    public void add(Figure figure, long amount) {
        if (selected != null) selected.sums.addProduct(figure.ordinal(), amount, 1);
    }

    Collection<Tally> all() {
        return byAccount.values();
    }

    @Nullable
    Tally remove(String account) {
        return byAccount.remove(account);
    }

    /** Checks that an account's row went from one state to another by its tally. Null is no tally, or no row. */
    static void check(String account, @Nullable Tally tally, @Nullable AccountRow before, @Nullable AccountRow after,
            Findings findings) {
        String fault = after == null ? NO_ROW : fault(tally, before, after);
        if (fault != null) findings.addAccount(Finding.Kind.BALANCE, account, fault);
    }

    /** Null if there is none. */
    private static @Nullable String fault(@Nullable Tally tally, @Nullable AccountRow before, AccountRow after) {
        if (tally != null && !tally.currency.equals(after.currency())) {
            return "is in " + after.currency() + ", but its entries are in " + tally.currency;
        }
        for (Figure figure : Figure.ALL) {
            Exact expected = before == null ? Exact.ZERO : figure.in(before);
            if (tally != null) expected = expected.add(tally.sums.get(figure.ordinal()));
            if (!expected.equals(figure.in(after))) {
                return "has stored " + figure.words() + " of " + figure.in(after) + ", but its entries give "
                        + expected;
            }
        }
        return null;
    }
}
