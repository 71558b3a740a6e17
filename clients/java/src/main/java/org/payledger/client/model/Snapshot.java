package org.payledger.client.model;

import java.math.BigInteger;
import java.time.Instant;
import java.util.Map;

/**
 * An instant at which the whole ledger can be read for ever, and the sum of all balances then, by currency.
 *
 * @param partitions how many of the feed's partitions hold everything up to that instant
 */
public record Snapshot(Instant asOf, Map<String, BigInteger> totals, int partitions) {}
