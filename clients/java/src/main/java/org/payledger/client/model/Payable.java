package org.payledger.client.model;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * What a merchant may spend under its payout terms.
 *
 * @param payable {@code available - delayed - reserved}, and at least 0
 * @param terms null unless they withhold something
 */
public record Payable(String id, String currency, BigInteger available, BigInteger delayed, BigInteger reserved,
        BigInteger payable, @Nullable PayoutTerms terms) {}
