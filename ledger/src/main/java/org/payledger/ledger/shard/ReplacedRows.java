package org.payledger.ledger.shard;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.payledger.ledger.codec.Encoder;

/**
 * Notes the account rows that are replaced, so that the audit need not fetch them from disk again. It takes notes only
 * after it has been asked for some, and until they fill their space.
 */
final class ReplacedRows {
    private static final int MAX_BYTES = 32 << 20;

    /** The notes of the writes that came before any journal record after a position. */
    private record Page(long position, byte[] notes) {}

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
        if (notes.size() == 0) return;
        pageBytes += notes.size();
        pages.add(new Page(position, notes.take()));
        if (pageBytes <= MAX_BYTES) return;
        noting = false;
        pages.clear();
        pageBytes = 0;
    }

    /** See {@link Shard#takeReplacedRows}. */
    List<byte[]> take(long position) {
        List<byte[]> taken = new ArrayList<>();
        while (!pages.isEmpty() && pages.getFirst().position <= position) {
            taken.add(pages.removeFirst().notes);
            pageBytes -= taken.getLast().length;
        }
        noting = true;
        return taken;
    }
}
