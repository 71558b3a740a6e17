/**
 * A node's side of a backup. A <b>cut</b> is a replica's files as of one ledger time, taken at the last moment before
 * its clock passes that time. Every message carries its sender's clock, so the cuts of all shards at one time hold no
 * effect without its cause: together they are a state that the ledger could have stopped in.
 */
package org.payledger.server.backup;
