package org.payledger.ledger.protocol;

import org.payledger.codec.Fixed;

/**
 * That a source stopped serving the slots of a move.
 *
 * @param entry names the log entry that did it, since a deposed leader can log another for the same move
 */
public record Handover(Move move, @Fixed long entry) {}
