package org.payledger.ledger.protocol;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.codec.Since;
import org.payledger.ledger.model.AccountStatus;
import org.payledger.ledger.model.PayoutTerms;

/**
 * What only an account's home knows. Its debt, {@code borrowed - repaid}, mirrors the balance of {@code owed:}.
 *
 * @param created when the account came to exist. It is 0 for one that came back from a forced quorum with no definition. Once that
 *        has been opened again it is minus the time of that, since its older entries keep it in every snapshot
 * @param storedStatus null in place of {@link AccountStatus#ACTIVE}
 * @param terms null unless they withhold something
 */
public record Home(long created, long openingBalance, long creditLimit, Exact borrowed, Exact repaid,
        @Since(6) @Nullable AccountStatus storedStatus, @Since(8) @Nullable PayoutTerms terms) {
    public Home(long created, long openingBalance, long creditLimit, Exact borrowed, Exact repaid) {
        this(created, openingBalance, creditLimit, borrowed, repaid, null, null);
    }

    public AccountStatus status() {
        return storedStatus == null ? AccountStatus.ACTIVE : storedStatus;
    }

    public Home with(AccountStatus status) {
        return new Home(created, openingBalance, creditLimit, borrowed, repaid,
                status == AccountStatus.ACTIVE ? null : status, terms);
    }

    public Home with(@Nullable PayoutTerms next) {
        return new Home(created, openingBalance, creditLimit, borrowed, repaid, storedStatus, next);
    }

    /** With the status and the terms of another. */
    public Home limitedAs(Home other) {
        return with(other.status()).with(other.terms);
    }

    /** When it was given its definition and its opening balance. */
    public long opened() {
        return Math.abs(created);
    }

    public Exact debt() {
        return borrowed.subtract(repaid);
    }

    public Home borrow(long amount) {
        return new Home(created, openingBalance, creditLimit, borrowed.add(Exact.valueOf(amount)), repaid, storedStatus,
                terms);
    }

    public Home repay(long amount) {
        return new Home(created, openingBalance, creditLimit, borrowed, repaid.add(Exact.valueOf(amount)), storedStatus,
                terms);
    }
}
