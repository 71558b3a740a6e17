package org.payledger.ledger.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A leg as the journal holds it. An entry of zero is kept in its transaction but is on no statement.
 * It is in its account's history only if it is a payment's merchant's, who must be able to list that payment.
 *
 * @param back how many positions earlier this account's previous entry on this shard is, or 0 if there is none.
 *        It only finds entries, and a first answer goes without it, so it is no part of an entry's equality
 */
public record Entry(String account, String currency, long amount, long back) {
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Entry entry && account.equals(entry.account) && currency.equals(entry.currency)
                && amount == entry.amount;
    }

    @Override
    public int hashCode() {
        return Objects.hash(account, currency, amount);
    }
}
