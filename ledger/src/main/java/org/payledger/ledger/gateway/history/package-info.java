/**
 * Reads of the past: snapshots, statements, timelines and listings. The ledger <b>as of</b> a time is each shard's
 * records up to it, read once that shard's clock has reached it.
 */
package org.payledger.ledger.gateway.history;
