package org.payledger.consensus.replica;

import org.payledger.consensus.log.Configuration;
import org.payledger.consensus.log.Position;

/**
 * What a replica holds, as told to a peer.
 *
 * @param sighting the highest serial that it has seen the asker reach
 */
record Standing(long term, Position last, Configuration configuration, boolean leads, long sighting) {
    /** The answer of a replica with no log that it can trust. */
    static final Standing NOTHING = new Standing(0, Position.START, Configuration.NONE, false, 0);
}
