/**
 * Idempotency keys. A <b>claim</b>, on the key's shard, binds a key to one request and one executing shard. There the
 * claim has at most one <b>result</b>. A <b>use</b> is the lasting trace of a claim.
 */
package org.payledger.ledger.shard.keys;
