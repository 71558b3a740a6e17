package org.payledger.ledger.shard.accounts;

import org.payledger.codec.Encoder;

/**
 * Notes which accounts change in a round of the audit, and the row that each had when the round began. The audit finds their
 * present rows in its view. It takes notes only after it has been asked for some, and until they fill their space.
 *
 * <p>A row tells whether it has had an entry in this round, and such a row has been noted. So an account has one note however busy
 * it is, and no set of accounts is kept. Only a change without an entry, such as a hold, may be followed by another note.
 */
public final class ReplacedRows {
    /**
     * Each note has the lengths of a key and a row, whether the account may be noted again, the key and the row. A new account's
     * row is empty.
     *
     * @param after the journal position after which they are complete
     * @param overflowed whether earlier ones were dropped for lack of space
     */
    public record Notes(long after, boolean overflowed, Encoder rows) {}

    /** The notes and their taker's spare each lie in an array that doubles, so they take this many times their limit. */
    public static final int MEMORY_PER_BYTE = 4;
    private static final int FIRST_BYTES = 1 << 10;
    private static final int MOST_HEAD_BYTES = 8;
    /** Every row's last position is above this. */
    private static final long NOT_NOTING = -1;

    /** It and its taker's take turns, since notes live long enough for the collector to copy them more than once. */
    private Encoder notes = new Encoder(0);
    private int maxBytes;
    private boolean overflowed;
    private long after = NOT_NOTING;

    ReplacedRows() {}

    /** Called before an account's row is written. */
    void note(Account account) {
        if (account.storedPosition > after) return;
        int length = account.keyLength + account.storedLength;
        if (notes.size() + MOST_HEAD_BYTES + length > maxBytes) {
            stop();
            overflowed = true;
            return;
        }
        notes.writeInt(account.keyLength);
        notes.writeInt(account.storedLength);
        notes.writeBoolean(account.lastPosition <= after);
        notes.writeRaw(account.bytes, 0, length);
    }

    /** Ends a round and begins the next. See {@code Shard.takeReplacedRows}. */
    public Notes take(long lastPosition, Encoder spare, int spaceBytes) {
        Notes taken = new Notes(after == NOT_NOTING ? lastPosition : after, overflowed, notes);
        int capacity = spare.array().length;
        notes = capacity == 0 || capacity / 2 > spaceBytes ? new Encoder(FIRST_BYTES) : spare;
        notes.truncate(0);
        maxBytes = spaceBytes;
        overflowed = false;
        after = lastPosition;
        return taken;
    }

    public void stop() {
        after = NOT_NOTING;
        notes = new Encoder(0);
    }
}
