package org.payledger.consensus.replica;

import org.jspecify.annotations.Nullable;

/** What is known to be wrong with the files of a replica that runs on in spite of it, until it can be rebuilt. */
final class Damage {
    /** In the log or a manifest. A later checkpoint may leave it behind, so each check replaces it. */
    @Nullable
    String ofLog;
    /** In the state machine's files. */
    @Nullable
    String ofState;

    boolean isKnown() {
        return ofLog != null || ofState != null;
    }

    /** A sentence for an operator, or null. */
    @Nullable
    String problem() {
        return isKnown()
                ? (ofState != null ? ofState : ofLog) + "; it goes on until a peer with sound files can rebuild it"
                : null;
    }

    void clear() {
        ofLog = null;
        ofState = null;
    }
}
