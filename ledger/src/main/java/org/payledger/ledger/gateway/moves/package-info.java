/**
 * Drives a move of slots. After a failure, any gateway can take the move up again.
 */
package org.payledger.ledger.gateway.moves;
