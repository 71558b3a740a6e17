/**
 * The seam between a replica and the Raft protocol. An engine elects, replicates and commits. It is given its log, its
 * checkpoints and its network, and it lives from one start of a replica to the next halt.
 */
package org.payledger.consensus.engine;
