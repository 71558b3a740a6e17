package org.payledger.server.api;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.payledger.ledger.model.Digest;
import org.payledger.ledger.model.Hashes;
import org.payledger.ledger.model.Operation;
import org.payledger.ledger.model.TransactionId;

/**
 * An id that this ledger did not issue becomes one that no shard will reach, so that its 404 is recorded under the key like
 * any other. The key is bound to a digest of the text. Before cluster version 5 that was only its hash code, and in a batch
 * that of the path as it was spelt. Those keys must still replay.
 */
final class ForeignIds {
    private ForeignIds() {}

    static TransactionId of(String text) {
        // UTF-8 would make all unpaired surrogates alike.
        ByteBuffer characters = ByteBuffer.allocate(Character.BYTES * text.length());
        characters.asCharBuffer().put(text);
        Digest digest = Digest.of(Hashes.sha256(), characters.array());
        return new TransactionId(0, TransactionId.UNREACHED_POSITION, (int) digest.low(), digest.high());
    }

    /**
     * The operations that the key of a request about an earlier transaction may be bound to. The first is the one to bind it to now.
     *
     * @param spelt the text before its percent escapes were decoded
     */
    static List<Operation> formsOf(Operation operation, String text, String spelt) {
        boolean foreign = Objects.requireNonNull(operation.subject()).position() == TransactionId.UNREACHED_POSITION;
        if (!foreign && text.equals(spelt)) return List.of(operation);
        Operation earlier = foreign ? operation.about(byHashCode(text)) : operation;
        return Stream.of(operation, earlier,
                operation.about(byHashCode(spelt))).distinct().toList();
    }

    private static TransactionId byHashCode(String text) {
        return new TransactionId(0, TransactionId.UNREACHED_POSITION, text.hashCode());
    }
}
