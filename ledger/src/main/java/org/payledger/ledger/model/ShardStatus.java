package org.payledger.ledger.model;

import java.util.List;

/**
 * A shard at one instant.
 *
 * @param openAnomalies a count for each {@link Anomaly.Kind}, by ordinal
 * @param parkedKeys how many keys have facts waiting for their payment
 */
public record ShardStatus(long clock, long lastPosition, List<Total> totals, List<Long> openAnomalies,
        long parkedKeys) {}
