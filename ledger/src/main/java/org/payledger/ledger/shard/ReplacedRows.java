package org.payledger.ledger.shard;

import java.util.ArrayDeque;
import org.payledger.ledger.codec.Encoder;

/**
 * Notes the account rows that are replaced, so that the audit need not fetch them from disk again. It takes notes only
 * after it has been asked for some, and until they fill their space.
 */
final class ReplacedRows {
    private static final int MAX_BYTES = 32 << 20;

    /** Covers the notes of the writes that came before any journal record after a position. */
    private record Page(long position, int length) {}

    /** One array is used throughout, since notes live long enough for the collector to copy them more than once. */
    private final Encoder notes = new Encoder(1 << 10);
    private final ArrayDeque<Page> pages = new ArrayDeque<>();
    private int pageBytes;
    private boolean noting;

    /** Called before an account's row is written. */
    void note(Account account) {
        if (!noting) return;
        notes.writeBytes(account.bytes, 0, account.keyLength);
        notes.writeBytes(account.bytes, account.keyLength, account.storedLength);
    }

    /** Called whenever the clock moves, with the journal's last position. */
    void endPage(long position) {
        if (notes.size() == pageBytes) return;
        pages.add(new Page(position, notes.size() - pageBytes));
        pageBytes = notes.size();
        if (pageBytes <= MAX_BYTES) return;
        noting = false;
        pages.clear();
        notes.truncate(0);
        pageBytes = 0;
    }

    /** See {@link Shard#takeReplacedRows}. */
    int take(long position, Encoder into) {
        int taken = 0;
        while (!pages.isEmpty() && pages.getFirst().position <= position)
            taken += pages.removeFirst().length;
        into.writeRaw(notes.array(), 0, taken);
        System.arraycopy(notes.array(), taken, notes.array(), 0, notes.size() - taken);
        notes.truncate(notes.size() - taken);
        pageBytes -= taken;
        noting = true;
        return taken;
    }
}
