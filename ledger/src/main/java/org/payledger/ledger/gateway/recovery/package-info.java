/**
 * Checks a request to force a quorum, and afterwards gives the shard back the reservations and links that other shards
 * remember.
 */
package org.payledger.ledger.gateway.recovery;
