package org.payledger.consensus;

import org.payledger.codec.Fixed;
import org.payledger.consensus.core.Entry;

/**
 * A committed entry as it is kept outside the group. Its index follows from its place.
 *
 * @param kind means something only to this module
 */
public record LogEntry(long term, @Fixed long hash, int kind, byte[] data) {
    /** Whether its data is the state machine's. */
    public boolean isData() {
        return kind == Entry.Kind.DATA.ordinal();
    }
}
