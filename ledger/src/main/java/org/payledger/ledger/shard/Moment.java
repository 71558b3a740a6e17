package org.payledger.ledger.shard;

/**
 * A shard's time after a log entry.
 *
 * @param slowedMicros all the real time that it has left out by running slow
 * @param steppedAt its time when the clocks last made a step that no stopwatch saw pass, or 0
 */
public record Moment(long clock, long slowedMicros, long steppedAt) {}
