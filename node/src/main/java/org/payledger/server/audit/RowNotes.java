package org.payledger.server.audit;

import java.util.Arrays;
import org.payledger.codec.Decoder;
import org.payledger.codec.Encoder;
import org.payledger.ledger.shard.accounts.ReplacedRows;

/** A cursor over the notes of {@link ReplacedRows}. Its fields say where the parts of the present note lie. */
final class RowNotes {
    final byte[] bytes;
    int start;
    int keyAt;
    int keyLength;
    int oldAt;
    int oldLength;
    int newAt;
    int newLength;
    private final Decoder in;

    RowNotes(Encoder notes) {
        bytes = notes.array();
        in = new Decoder(bytes, 0, notes.size());
    }

    boolean next() {
        if (!in.hasMore()) return false;
        start = in.position();
        keyLength = in.readLength();
        keyAt = in.skip(keyLength);
        oldLength = in.readLength();
        oldAt = in.skip(oldLength);
        newLength = in.readLength();
        newAt = in.skip(newLength);
        return true;
    }

    /** Goes to the note that had a {@link #start}. */
    RowNotes moveTo(int noteStart) {
        in.rewind(noteStart);
        next();
        return this;
    }

    byte[] key() {
        return Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength);
    }

    /** Empty for a new account. */
    byte[] oldRow() {
        return Arrays.copyOfRange(bytes, oldAt, oldAt + oldLength);
    }

    byte[] newRow() {
        return Arrays.copyOfRange(bytes, newAt, newAt + newLength);
    }

    boolean hasKeyOf(RowNotes other) {
        return Arrays.equals(bytes, keyAt, keyAt + keyLength, other.bytes, other.keyAt, other.keyAt + other.keyLength);
    }

    boolean newRowIs(byte[] row, int offset, int length) {
        return Arrays.equals(bytes, newAt, newAt + newLength, row, offset, offset + length);
    }
}
