package org.payledger.ledger.gateway;

import java.math.BigInteger;
import java.util.List;
import org.payledger.ledger.model.AccountDefinition;

/** An account as it is now. {@code owed} is its debt, which is not negative. */
public record AccountView(AccountDefinition definition, BigInteger balance, BigInteger held, BigInteger owed,
        List<Part> subAccounts) {
    public record Part(int shard, BigInteger balance, BigInteger rights) {}

    public BigInteger available() {
        return balance.add(BigInteger.valueOf(definition.creditLimit())).subtract(held).subtract(owed);
    }
}
