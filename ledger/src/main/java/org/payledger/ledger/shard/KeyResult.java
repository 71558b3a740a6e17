package org.payledger.ledger.shard;

import org.payledger.ledger.codec.Tag;
import org.payledger.ledger.model.Refusal;

/** What came of a key, on the shard that executed it. */
public sealed interface KeyResult {
    @Tag(1)
    record Posted(long position) implements KeyResult {}

    @Tag(2)
    record Refused(Refusal refusal) implements KeyResult {}
}
