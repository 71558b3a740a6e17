/**
 * Checks an order to force a quorum, and afterwards gives the shard back the claims and links that other shards
 * remember.
 */
package org.payledger.ledger.gateway.recovery;
