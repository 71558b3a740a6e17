package org.payledger.ledger.protocol;

import org.payledger.ledger.model.KeyHash;

/**
 * The first result, a transaction or a refusal, that an entry of a {@link Tail} gives a key.
 *
 * @param entry its place in the tail, from 0
 * @param time when the key was reserved
 * @param withReservation whether the same entry made the reservation. If not, that reservation had been committed
 * @param wasForced whether a later entry of the tail is that of a forced quorum, which committed this one
 */
public record Deed(int entry, KeyHash key, long time, boolean withReservation, boolean wasForced) {}
