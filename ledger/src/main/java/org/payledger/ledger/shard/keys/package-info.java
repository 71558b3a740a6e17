/**
 * Idempotency keys. A <b>reservation</b>, on the key's shard, binds a key to one request and one executing shard. There the
 * reservation has at most one <b>result</b>. A <b>use</b> is the lasting trace of a reservation.
 */
package org.payledger.ledger.shard.keys;
