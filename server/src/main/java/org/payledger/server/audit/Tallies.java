package org.payledger.server.audit;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.shard.AccountRow;

/** The exact sums that a stretch of the journal adds to each account that it touches. */
final class Tallies implements Figure.Sink {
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
    /** An entry adds to two figures, one after the other. */
    private @Nullable Tally last;

    @Override
    public void add(String account, String currency, Figure figure, long amount) {
        Tally tally = last != null && last.account.equals(account) ? last : byAccount.get(account);
        if (tally == null) {
            tally = new Tally(account, currency);
            byAccount.put(account, tally);
        } else if (!tally.currency.equals(currency)) {
            tally.currency = SEVERAL;
        }
        tally.sums.addProduct(figure.ordinal(), amount, 1);
        last = tally;
    }

    Collection<Tally> all() {
        return byAccount.values();
    }

    @Nullable
    Tally remove(String account) {
        last = null;
        return byAccount.remove(account);
    }

    /** Checks that an account's row went from one state to another by its tally. Null is no tally, or no row. */
    static void check(String account, @Nullable Tally tally, @Nullable AccountRow before, @Nullable AccountRow after,
            Findings findings) {
        String fault = after == null ? "has entries but no stored balance" : fault(tally, before, after);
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
