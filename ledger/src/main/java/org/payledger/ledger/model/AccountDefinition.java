package org.payledger.ledger.model;

/** What an account is. It never changes. */
public record AccountDefinition(String id, AccountKind kind, String currency, long openingBalance, long creditLimit) {
    public AccountDefinition {
        Checks.requireAmount(openingBalance, 0, "opening_balance");
        Checks.requireAmount(creditLimit, 0, "credit_limit");
    }
}
