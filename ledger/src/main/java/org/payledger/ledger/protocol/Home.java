package org.payledger.ledger.protocol;

import org.payledger.codec.Exact;

/**
 * What only an account's home knows. Its debt, {@code borrowed - repaid}, mirrors the balance of {@code owed:}.
 *
 * @param created when the account came to exist. It is 0 for one that came back from a forced quorum with no definition. Once that
 *        has been opened again it is minus the time of that, since its older entries keep it in every snapshot
 */
public record Home(long created, long openingBalance, long creditLimit, Exact borrowed, Exact repaid) {
    /** When it was given its definition and its opening balance. */
    public long opened() {
        return Math.abs(created);
    }

    public Exact debt() {
        return borrowed.subtract(repaid);
    }

    public Home borrow(long amount) {
        return new Home(created, openingBalance, creditLimit, borrowed.add(Exact.valueOf(amount)), repaid);
    }

    public Home repay(long amount) {
        return new Home(created, openingBalance, creditLimit, borrowed, repaid.add(Exact.valueOf(amount)));
    }
}
