package org.payledger.ledger.protocol;

import org.payledger.ledger.model.AccountKind;

/**
 * A home or a part of an account that an entry of a {@link Tail} makes. All that were committed agree in kind and currency.
 *
 * @param entry its place in the tail, from 0
 */
public record NewRow(int entry, String account, AccountKind kind, String currency, boolean isHome) {
    public boolean differsFrom(AccountKind otherKind, String otherCurrency) {
        return kind != otherKind || !currency.equals(otherCurrency);
    }
}
