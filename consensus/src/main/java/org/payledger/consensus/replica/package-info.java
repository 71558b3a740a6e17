/**
 * Drives the protocol on a loop, and joins it to the disk, the network and the state machine. A
 * {@link org.payledger.consensus.replica.LocalReplica} lasts while its group is open, and goes from one
 * <em>run</em> to the next: each opens the files, works until it halts, and closes them. Everything here belongs to the
 * replica's loop, except what says that it blocks, which runs on a worker.
 */
package org.payledger.consensus.replica;
