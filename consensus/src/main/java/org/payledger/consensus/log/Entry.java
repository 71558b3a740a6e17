package org.payledger.consensus.log;

import java.nio.ByteBuffer;

/** One entry of a replicated log. */
public sealed interface Entry {
    long term();

    long index();

    /** Bytes for the state machine. The buffer is shared, so read it through a slice. */
    record Data(long term, long index, ByteBuffer bytes) implements Entry {}

    /** A change of members, or a new leader's restatement of them. */
    record Members(long term, long index, Configuration configuration) implements Entry {}
}
