package org.payledger.ledger.model;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;

/**
 * A shard at one instant.
 *
 * @param openCases a count for each {@link Case.Kind}, by ordinal
 * @param parkedKeys how many keys have facts waiting for their payment
 * @param shardsKnown one more than the highest shard that it has exchanged slots with or knows to have been forced, or than
 *        the first shards
 * @param recordsToBackfill how many from before cluster version 5 it has yet to go through, or null if it is done
 * @param version the cluster version of its latest entry, or null before 5
 * @param hasRecordsToIndex true or null
 * @param awaitsResending true while lost requests may still be sent again, and otherwise null
 * @param uncheckedLeapMicros how far its time leapt across the stops that await a check of the clocks, or null if none does
 * @param awaitsDate in the reply to a tick, true if the shard refuses writes since its clocks are far ahead; otherwise null
 */
public record ShardStatus(long clock, long lastPosition, List<Total> totals, List<Long> openCases,
        long parkedKeys, int shardsKnown, @Since(5) @Nullable Long recordsToBackfill,
        @Since(5) @Nullable Integer version, @Since(7) @Nullable Boolean hasRecordsToIndex,
        @Since(7) @Nullable Boolean awaitsResending, @Since(7) @Nullable Long uncheckedLeapMicros,
        @Since(8) @Nullable Boolean awaitsDate) {}
