package org.payledger.ledger.shard.state;

import org.payledger.codec.Fixed;

/**
 * A reading of a leader's monotonic clock, which setting the date does not touch.
 *
 * @param run two readings can be compared only if this is the same. A leader that may have missed some time starts a new one
 */
public record Stopwatch(@Fixed long run, long micros) {}
