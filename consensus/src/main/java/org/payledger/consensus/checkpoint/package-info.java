/**
 * A replica's checkpoints, and their transfer between nodes. A checkpoint is a directory of the state machine's files
 * with a manifest that gives each file's size and checksum. It appears by a rename, so it is whole or absent.
 */
package org.payledger.consensus.checkpoint;
