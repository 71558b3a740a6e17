/**
 * What a shard needs from storage: a few ordered tables and one append-only journal. Only the shard's thread calls
 * it. A store needs no log of its own, since the replicated log replays whatever its last checkpoint lacks.
 */
package org.payledger.ledger.store;
