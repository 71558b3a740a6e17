/**
 * A shard's side of moving slots. The target serves a slot only after the source has stopped, and has sent all of its
 * reservations, homes and parked notices.
 */
package org.payledger.ledger.shard.moves;
