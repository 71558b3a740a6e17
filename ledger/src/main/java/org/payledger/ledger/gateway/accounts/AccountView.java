package org.payledger.ledger.gateway.accounts;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountStatus;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.protocol.Home;
import org.payledger.ledger.protocol.Outline;

/** An account as it is now. {@code owed} is its debt, which is not negative. */
public record AccountView(AccountDefinition definition, BigInteger balance, BigInteger held, BigInteger owed,
        BigInteger pending, AccountStatus status, @Nullable PayoutTerms terms, int subAccounts) {
    static AccountView of(String id, Outline completed) {
        Home home = completed.home();
        return new AccountView(
                new AccountDefinition(id, completed.kind(), completed.currency(), home.openingBalance(),
                        home.creditLimit()),
                completed.balance().toBigInteger(), completed.held().toBigInteger(), home.debt().toBigInteger(),
                completed.pending().toBigInteger(), home.status(), home.terms(),
                completed.parts());
    }

    public BigInteger available() {
        return balance.add(BigInteger.valueOf(definition.creditLimit())).subtract(held).subtract(owed)
                .subtract(pending);
    }
}
