package org.payledger.ledger.gateway.history;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Total;

/**
 * A time that is later than everything acknowledged before it was asked for, and the sums of all balances.
 *
 * @param shards covers every shard that had a transaction then, even if this gateway's map is old
 * @param countedAt null unless some shard's part of the totals comes of a slow count that began at this earlier time
 */
public record Snapshot(long asOf, List<Total> totals, int shards, @Nullable Long countedAt) {}
