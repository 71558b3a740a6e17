package org.payledger.client.model;

import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sums of a range of time that ends at {@code asOf}, which is the present if the end that was asked for has yet to come. */
public record TrialBalance(Instant asOf, List<Row> data) {
    /**
     * What the accounts of one kind and currency held at both ends, and their gross movements between.
     *
     * @param pending only for fees: the part of {@code closing} that processors had yet to confirm, if that is known
     */
    public record Row(String kind, String currency, BigInteger opening, BigInteger debits, BigInteger credits,
            BigInteger closing, @Nullable BigInteger pending) {}
}
