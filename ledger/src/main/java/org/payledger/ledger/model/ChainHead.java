package org.payledger.ledger.model;

/**
 * A {@link Cause.Seal} and its place. Whoever keeps one can tell later whether any record before it has changed.
 *
 * @param isArchived whether it has left the nodes with the old history
 */
@SuppressWarnings("ArrayRecordComponent") // It is never written to.
public record ChainHead(int shard, long position, long time, byte[] hash, boolean isArchived) {}
