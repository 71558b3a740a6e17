/**
 * Writes, reads and checks messages where they lie in a buffer, so that a payment's path need not build their records. The
 * bytes are those of the parent package's messages, and nothing in that package uses these classes.
 */
package org.payledger.ledger.protocol.flat;
