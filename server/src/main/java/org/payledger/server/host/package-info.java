/**
 * Runs this node's replicas. A {@link org.payledger.server.host.ShardHost} joins one shard's ledger, store and
 * replicated log. A <em>frame</em> is a gateway's batch of calls, opaque here; many frames share one log entry.
 * {@code WritePath} has the stages of a write, in order.
 */
package org.payledger.server.host;
