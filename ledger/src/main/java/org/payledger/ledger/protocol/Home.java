package org.payledger.ledger.protocol;

import java.math.BigInteger;

/**
 * What only an account's home knows. Its debt, {@code borrowed - repaid}, mirrors the balance of {@code owed:}.
 *
 * @param created when the account came to exist
 */
public record Home(long created, long openingBalance, long creditLimit, BigInteger borrowed, BigInteger repaid) {
    public BigInteger debt() {
        return borrowed.subtract(repaid);
    }

    public Home borrow(long amount) {
        return new Home(created, openingBalance, creditLimit, borrowed.add(BigInteger.valueOf(amount)), repaid);
    }

    public Home repay(long amount) {
        return new Home(created, openingBalance, creditLimit, borrowed, repaid.add(BigInteger.valueOf(amount)));
    }
}
