/**
 * The real shards and gateways over a modelled log, network and clock. Everything follows from one seed, so a failure
 * replays exactly. The checks use the journals as the truth about what was committed and when, and compare every
 * answer that a client got with them.
 */
package org.payledger.ledger.simulation;
