package org.payledger.ledger.shard.keys;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Since;
import org.payledger.codec.Tag;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Refusal;

/** What came of a key, on the shard that executed it. */
public sealed interface KeyResult {
    /** Its transaction's, or 0 if there is none. */
    long position();

    @Tag(1)
    record Posted(long position) implements KeyResult {}

    /** @param origin present if the key's reservation is on another shard, which may lose it */
    @Tag(2)
    record Refused(Refusal refusal, @Since(5) @Nullable Origin origin) implements KeyResult {
        @Override
        public long position() {
            return 0;
        }
    }

    /** What a refusal needs to give back its reservation, since it has no transaction that tells the operation. */
    record Origin(int slot, Digest fingerprint) {}

    /**
     * Posted, with what the transaction does not tell of a reservation that may be lost. That is the slot of a tagged key.
     *
     * @param fingerprint present if the operation was amended, so that the reservation is not that of the operation as it was executed
     */
    @Tag(3)
    record Tagged(long position, int slot, @Since(5) @Nullable Digest fingerprint) implements KeyResult {}
}
