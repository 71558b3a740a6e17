package org.payledger.ledger.gateway.accounts;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.PayoutTerms;

/**
 * What a merchant may spend under its payout terms.
 *
 * @param terms null if it has none, as no other kind of account does
 */
public record Payable(AccountDefinition definition, @Nullable PayoutTerms terms, BigInteger available,
        BigInteger delayed, BigInteger reserved) {
    public BigInteger payable() {
        return available.subtract(delayed).subtract(reserved).max(BigInteger.ZERO);
    }
}
