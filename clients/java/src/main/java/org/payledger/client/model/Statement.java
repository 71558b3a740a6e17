package org.payledger.client.model;

import java.math.BigInteger;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * An account's entries in a range of time. Iterating over them fetches further pages.
 *
 * @param owed its debt at the end, which a node of release 0.7.0 does not give
 */
public record Statement(BigInteger openingBalance, BigInteger closingBalance, Instant asOf, Iterable<Line> entries,
        @Nullable BigInteger owed) {
    /** One entry of the account. */
    public record Line(String transaction, String type, long amount, Instant time, @Nullable String payment,
            Transaction.@Nullable Fact fact, @Nullable String reference) {}
}
