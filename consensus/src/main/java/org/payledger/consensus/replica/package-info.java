/**
 * A replica's life around its engine: deciding whether its disk can be trusted, rejoining when it cannot, serving
 * reads, taking checkpoints, and halting. Each replica has a <em>supervisor</em> thread that does these things one after
 * another, and may block. A <em>run</em> lasts from one start of the engine to the next halt.
 */
package org.payledger.consensus.replica;
