package org.payledger.server.audit;

import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * Checks that the store kept each account row that it was given: the row is either in the view, or is what the account's
 * next note replaced. A store that loses a write may do so on every replica, and their digests would then agree.
 */
final class ReadBack {
    private static final int PREFETCHED = 64;

    private final StoreReader end;
    private final Findings findings;
    private final RowNotes note;
    private final RowNotes ahead;
    private final RowNotes earlier;
    private final StoredAccount names;
    /** The accounts whose first noted row is not the view's. Most have only one note, and are not kept. */
    private final LatestNotes unseen;
    private final Keys window = new Keys();
    private final int[] hashes = new int[PREFETCHED];
    private final Slice held = new Slice();
    private byte[] key = {};

    ReadBack(Encoder notes, StoreReader end, Findings findings) {
        this.end = end;
        this.findings = findings;
        note = new RowNotes(notes);
        ahead = new RowNotes(notes);
        earlier = new RowNotes(notes);
        names = new StoredAccount(findings);
        unseen = new LatestNotes(notes);
    }

    void check() {
        do {
            window.clear();
            while (window.count() < PREFETCHED && ahead.next()) {
                hashes[window.count()] = LatestNotes.hashOf(ahead);
                window.add(ahead.bytes, ahead.keyAt, ahead.keyLength);
            }
            unseen.prefetch(hashes, window.count());
            end.prefetch(Table.ACCOUNTS, window);
            for (int i = 0; i < window.count() && note.next(); i++)
                follow(hashes[i]);
        } while (window.count() == PREFETCHED);
        int[] last = unseen.starts();
        for (int from = 0; from < last.length; from += PREFETCHED)
            checkLast(last, from, Math.min(from + PREFETCHED, last.length));
    }

    private void follow(int hash) {
        int latest = unseen.replace(note, hash);
        if (latest == LatestNotes.NONE) {
            if (!isHeld(note)) unseen.add(note, hash);
        } else if (!earlier.moveTo(latest).newRowIs(note.bytes, note.oldAt, note.oldLength)) {
            compare(earlier, note.oldRow());
        }
    }

    private void checkLast(int[] starts, int from, int to) {
        window.clear();
        for (int i = from; i < to; i++)
            window.add(ahead.moveTo(starts[i]).bytes, ahead.keyAt, ahead.keyLength);
        end.prefetch(Table.ACCOUNTS, window);
        for (int i = from; i < to; i++) {
            if (!isHeld(earlier.moveTo(starts[i]))) compare(earlier, end.get(Table.ACCOUNTS, earlier.key()));
        }
    }

    private boolean isHeld(RowNotes noted) {
        if (key.length < noted.keyLength) key = new byte[2 * noted.keyLength];
        System.arraycopy(noted.bytes, noted.keyAt, key, 0, noted.keyLength);
        return end.find(Table.ACCOUNTS, key, noted.keyLength, held)
                && noted.newRowIs(held.bytes, held.offset, held.length);
    }

    /**
     * Only figures count. A note may be later than the view, if no record came between, and a row whose figures are zero
     * may have been deleted.
     */
    private void compare(RowNotes noted, byte @Nullable [] stored) {
        String account = names.name(noted.bytes, noted.keyAt, noted.keyLength).name();
        AccountRow given = AccountRows.decodeNoted(account, noted.newRow(), findings);
        AccountRow kept = AccountRows.decodeNoted(account, stored, findings);
        if (given == null || (kept == null && Figure.ALL.stream().allMatch(figure -> figure.in(given).signum() == 0)))
            return;
        Tallies.check(account, null, given, kept, findings);
    }
}
