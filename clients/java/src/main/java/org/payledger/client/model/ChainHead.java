package org.payledger.client.model;

import java.time.Instant;

/**
 * A seal in a shard's journal.
 *
 * @param hash in hex, the SHA-256 chain over every record of the shard before this position
 */
public record ChainHead(int shard, long position, Instant time, String hash) {}
