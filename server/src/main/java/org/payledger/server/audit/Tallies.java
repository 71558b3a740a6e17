package org.payledger.server.audit;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.shard.AccountRow;

/** The exact sums that a stretch of the journal adds to each account that it touches. */
final class Tallies implements Figure.Sink {
    private static final String SEVERAL = "several currencies";

    private static final class Tally {
        final WideSums sums = new WideSums(Figure.ALL.size());
        String currency;

        Tally(String currency) {
            this.currency = currency;
        }
    }

    private final Map<String, Tally> byAccount = new HashMap<>();

    @Override
    public void add(String account, String currency, Figure figure, long amount) {
        Tally tally = byAccount.get(account);
        if (tally == null) {
            tally = new Tally(currency);
            byAccount.put(account, tally);
        } else if (!tally.currency.equals(currency)) {
            tally.currency = SEVERAL;
        }
        tally.sums.addProduct(figure.ordinal(), amount, 1);
    }

    List<String> accounts() {
        return new ArrayList<>(byAccount.keySet());
    }

    /**
     * Checks that an account's row went from one state to another by what the journal says, and forgets the account.
     * Null is no row.
     */
    void settle(String account, @Nullable AccountRow before, @Nullable AccountRow after, Findings findings) {
        Tally tally = byAccount.remove(account);
        String fault = after == null ? "has entries but no stored balance" : fault(tally, before, after);
        if (fault != null) findings.addAccount(Finding.Kind.BALANCE, account, fault);
    }

    private static @Nullable String fault(@Nullable Tally tally, @Nullable AccountRow before, AccountRow after) {
        if (tally != null && !tally.currency.equals(after.currency())) {
            return "is in " + after.currency() + ", but its entries are in " + tally.currency;
        }
        for (Figure figure : Figure.ALL) {
            BigInteger expected = before == null ? BigInteger.ZERO : figure.in(before);
            if (tally != null) expected = expected.add(tally.sums.get(figure.ordinal()));
            if (!expected.equals(figure.in(after))) {
                return "has stored " + figure.words() + " of " + figure.in(after) + ", but its entries give "
                        + expected;
            }
        }
        return null;
    }
}
