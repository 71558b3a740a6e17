/**
 * How a gateway reaches shards: one frame for each shard in each turn of the loop, with the clock carried between
 * them. {@link Unavailable} means that the outcome is unknown.
 */
package org.payledger.ledger.gateway.calls;
