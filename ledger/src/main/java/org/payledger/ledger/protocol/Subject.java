package org.payledger.ledger.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;

/**
 * An archived transaction.
 *
 * @param rows what has happened to it since, in order of their keys. They are null if a gateway has left them out
 */
public record Subject(long position, byte[] record, @Nullable List<Row> rows) {
    public static final Codec<Subject> CODEC = Codec.of(Subject.class);

    /** @param key a byte for the table, and then what follows the position in the row's own key */
    public record Row(byte[] key, byte[] value) {
        public int bytes() {
            return key.length + value.length;
        }
    }

    public long rowBytes() {
        return rows == null ? 0 : rows.stream().mapToLong(Row::bytes).sum();
    }
}
