package org.payledger.server.audit;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.accounts.ReplacedRows;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;
import org.payledger.server.audit.findings.Finding;
import org.payledger.server.audit.findings.Findings;

/**
 * The records of one round, and the accounts that changed with them. From its noted row to the one that the view finds, each
 * account must have changed by exactly its entries. So a write that the store has lost shows too, even if every replica lost it.
 * One {@link Sketch} takes the entries less the changes, so both are read once, in order. Only if it is not zero are they read
 * again, to name the accounts.
 */
final class Interval {
    private static final int PREFETCHED = 64;

    private final Findings findings;
    private final Sketch sketch = new Sketch(1);
    private final long start;
    private final Encoder notes;
    private final StoredAccount before;
    private final StoredAccount after;
    private final Slice held = new Slice();
    private byte[] key = {};

    Interval(ReplacedRows.Notes replaced, Findings findings) {
        this.findings = findings;
        start = replaced.after();
        notes = replaced.rows();
        before = new StoredAccount(findings);
        after = new StoredAccount(findings);
    }

    /** Takes the records that follow the start. */
    Figure.Sink sink() {
        return sketch;
    }

    /** Its sink must have been given everything up to the end of the view. */
    void check(StoreReader end, Rights rights) {
        NotedAccounts noted = new NotedAccounts(notes);
        RowNotes note = new RowNotes(notes);
        Keys window = new Keys();
        int[] starts = new int[PREFETCHED];
        do {
            window.clear();
            while (window.count() < PREFETCHED && note.next()) {
                if (!noted.isFirst(note)) continue;
                starts[window.count()] = note.start;
                window.add(note.bytes, note.keyAt, note.keyLength);
            }
            end.prefetch(Table.ACCOUNTS, window);
            // This leaves the cursor on the window's last note, after which a full window goes on.
            for (int i = 0; i < window.count(); i++)
                check(note.moveTo(starts[i]), end, rights);
        } while (window.count() == PREFETCHED);
        if (!sketch.agrees(0)) name(end);
    }

    private void check(RowNotes note, StoreReader end, Rights rights) {
        before.name(note.bytes, note.keyAt, note.keyLength);
        after.name(note.bytes, note.keyAt, note.keyLength);
        if (note.rowLength == 0) before.clear();
        else if (!before.load(note.bytes, note.rowAt, note.rowLength)) return;
        if (key.length < note.keyLength) key = new byte[2 * note.keyLength];
        System.arraycopy(note.bytes, note.keyAt, key, 0, note.keyLength);
        if (!end.find(Table.ACCOUNTS, key, note.keyLength, held)) {
            findings.addAccount(Finding.Kind.BALANCE, after.name(), Tallies.NO_ROW);
        } else if (after.load(held.bytes, held.offset, held.length)) {
            sketch.subtractChange(before, after);
            if (after.hasReceivedSince(before)) rights.check(end, after, before.received());
            else
                rights.checkAlone(after);
        }
    }

    private void name(StoreReader end) {
        Tallies tallies = new Tallies();
        JournalReader.after(start, findings.fresh()).readTo(end, Long.MAX_VALUE, tallies);
        Set<String> seen = new HashSet<>();
        for (RowNotes note = new RowNotes(notes); note.next();) {
            String account = after.name(note.bytes, note.keyAt, note.keyLength).name();
            if (!seen.add(account)) continue;
            Tallies.check(account, tallies.remove(account), decode(account, note.row()),
                    decode(account, end.get(Table.ACCOUNTS, note.key())), findings);
        }
        for (Tallies.Tally unwritten : tallies.all()) {
            AccountRow row = decode(unwritten.account, end.get(Table.ACCOUNTS, RowKeys.account(unwritten.account)));
            Tallies.check(unwritten.account, unwritten, row, row, findings);
        }
    }

    private @Nullable AccountRow decode(String account, byte @Nullable [] stored) {
        return AccountRows.decodeNoted(account, stored, findings);
    }
}
