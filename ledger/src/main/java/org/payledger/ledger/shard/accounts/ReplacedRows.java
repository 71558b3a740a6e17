package org.payledger.ledger.shard.accounts;

import java.util.ArrayDeque;
import org.payledger.codec.Encoder;

/**
 * Notes each account row that is replaced and the one that replaces it, so that the audit need not look for either. It
 * takes notes only after it has been asked for some, and until they fill their space.
 */
public final class ReplacedRows {
    /**
     * Each note is a key, the old row and the new row. A new account's old row is empty.
     *
     * @param after the journal position after which they are complete
     * @param overflowed whether earlier ones were dropped for lack of space
     */
    public record Notes(long after, boolean overflowed, Encoder rows) {}

    /** The notes and their taker's spare each lie in an array that doubles, so they take this many times their limit. */
    public static final int MEMORY_PER_BYTE = 4;
    private static final int FIRST_BYTES = 1 << 10;
    private static final long NOT_NOTING = -1;

    /** Covers the notes of the writes that came before any journal record after a position. */
    private record Page(long position, int length) {}

    private final ArrayDeque<Page> pages = new ArrayDeque<>();
    /** It and its taker's take turns, since notes live long enough for the collector to copy them more than once. */
    private Encoder notes = new Encoder(0);
    private int pageBytes;
    private int maxBytes;
    private boolean overflowed;
    private long after = NOT_NOTING;

    ReplacedRows() {}

    /** Called before an account's row is written. */
    void note(Account account, Encoder row) {
        if (after == NOT_NOTING) return;
        if (notes.size() + account.keyLength + account.storedLength + row.size() > maxBytes) {
            stop();
            overflowed = true;
            return;
        }
        notes.writeBytes(account.bytes, 0, account.keyLength);
        notes.writeBytes(account.bytes, account.keyLength, account.storedLength);
        notes.writeBytes(row.array(), 0, row.size());
    }

    /** Called whenever the clock moves, with the journal's last position. */
    public void endPage(long position) {
        if (notes.size() == pageBytes) return;
        pages.add(new Page(position, notes.size() - pageBytes));
        pageBytes = notes.size();
    }

    /** See {@code Shard.takeReplacedRows}. */
    public Notes take(long position, long lastPosition, Encoder offered, int spaceBytes) {
        maxBytes = spaceBytes;
        endPage(lastPosition);
        Encoder spare = offered.array().length / 2 > spaceBytes ? new Encoder(0) : offered;
        spare.truncate(0);
        boolean dropped = overflowed;
        overflowed = false;
        if (after == NOT_NOTING) {
            after = lastPosition;
            notes = new Encoder(FIRST_BYTES);
        }
        if (after > position || position > lastPosition) return new Notes(position, dropped, spare);
        int length = 0;
        while (!pages.isEmpty() && pages.getFirst().position <= position)
            length += pages.removeFirst().length;
        Notes taken = new Notes(after, dropped, notes);
        spare.writeRaw(notes.array(), length, notes.size() - length);
        notes.truncate(length);
        notes = spare;
        pageBytes -= length;
        after = position;
        return taken;
    }

    public void stop() {
        after = NOT_NOTING;
        pages.clear();
        notes = new Encoder(0);
        pageBytes = 0;
    }
}
