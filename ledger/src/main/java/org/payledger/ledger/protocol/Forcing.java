package org.payledger.ledger.protocol;

import org.payledger.codec.Fixed;

/**
 * That a shard's quorum was forced. It is named by its log entry, and by each force request under which the copy had answered, since
 * shards that are forced together cannot know each other's entries.
 */
public record Forcing(int shard, @Fixed long id, boolean isForceRequest) {}
