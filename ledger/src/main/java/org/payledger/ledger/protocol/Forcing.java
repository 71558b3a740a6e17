package org.payledger.ledger.protocol;

import org.payledger.ledger.codec.Fixed;

/** That a shard's quorum was forced. The id differs between any two such events, and one event may have several. */
public record Forcing(int shard, @Fixed long id) {}
