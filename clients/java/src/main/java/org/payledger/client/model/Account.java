package org.payledger.client.model;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * An account and its balance. One that is read as of a past time has no {@code available}, {@code held}, {@code owed}, {@code pending} or {@code status}.
 *
 * @param available what it can spend: {@code balance + creditLimit - held - owed - pending}
 * @param pending the part of its balance that processors have yet to confirm
 * @param subAccounts the number of shards that hold its entries
 * @param terms null unless it is a merchant whose payout terms withhold something
 */
public record Account(String id, String kind, String currency, BigInteger balance, @Nullable BigInteger available,
        @Nullable BigInteger held, @Nullable BigInteger owed, long creditLimit, int subAccounts,
        @Nullable BigInteger pending, @Nullable Status status, boolean allowNegative, @Nullable PayoutTerms terms) {
    /** Whether callers may debit it. */
    public enum Status {
        ACTIVE, DEBITS_BLOCKED
    }
}
