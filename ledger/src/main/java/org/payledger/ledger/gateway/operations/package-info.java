/**
 * Takes a keyed request to its key's shard, and then to the shard that its reservation names. Any step may be repeated.
 */
package org.payledger.ledger.gateway.operations;
