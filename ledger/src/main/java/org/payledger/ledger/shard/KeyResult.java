package org.payledger.ledger.shard;

import org.payledger.ledger.codec.Tag;
import org.payledger.ledger.model.Refusal;

/** What came of a key, on the shard that executed it. */
public sealed interface KeyResult {
    /** Its transaction's, or 0 if there is none. */
    long position();

    @Tag(1)
    record Posted(long position) implements KeyResult {}

    @Tag(2)
    record Refused(Refusal refusal) implements KeyResult {
        @Override
        public long position() {
            return 0;
        }
    }

    /** Posted, for a key whose tag put its claim on another shard. If that loses it, nothing else tells the slot. */
    @Tag(3)
    record Tagged(long position, int slot) implements KeyResult {}
}
