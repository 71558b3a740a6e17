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
    int rowAt;
    /** 0 for a new account. */
    int rowLength;
    /** Whether a later note may be of the same account. */
    boolean mayRepeat;
    private final Decoder in;

    RowNotes(Encoder notes) {
        bytes = notes.array();
        in = new Decoder(bytes, 0, notes.size());
    }

    boolean next() {
        if (!in.hasMore()) return false;
        start = in.position();
        keyLength = in.readLength();
        rowLength = in.readLength();
        mayRepeat = in.readBoolean();
        keyAt = in.skip(keyLength);
        rowAt = in.skip(rowLength);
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

    byte[] row() {
        return Arrays.copyOfRange(bytes, rowAt, rowAt + rowLength);
    }

    boolean hasKeyOf(RowNotes other) {
        return Arrays.equals(bytes, keyAt, keyAt + keyLength, other.bytes, other.keyAt, other.keyAt + other.keyLength);
    }
}
