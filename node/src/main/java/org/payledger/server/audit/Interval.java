package org.payledger.server.audit;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Encoder;
import org.payledger.codec.Exact;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.accounts.ReplacedRows;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * The records of one round, and the account rows that were written with them. Each account must have changed by exactly
 * its entries. One {@link Sketch} takes the entries less the changes, so both are read once, in order, and nothing is
 * kept for an account. Only if it is not zero are they read again, to name the accounts. {@link ReadBack} ties the
 * rows to the store.
 */
final class Interval {
    /** An account's first and last row. */
    private record Change(byte[] before, byte[] after) {}

    private final Findings findings;
    private final Sketch sketch = new Sketch(1);
    private final long start;
    private final Encoder notes;
    private final StoredAccount before;
    private final StoredAccount after;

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
        Map<String, Exact> receivers = new HashMap<>();
        for (RowNotes note = new RowNotes(notes); note.next();) {
            if (!load(note)) continue;
            sketch.subtractChange(before, after);
            rights.checkAlone(after);
            if (after.hasReceivedSince(before)) receivers.putIfAbsent(after.name(), before.received());
        }
        if (!sketch.agrees(0)) name(end);
        new ReadBack(notes, end, findings).check();
        receivers.forEach((account, received) -> {
            byte[] key = RowKeys.account(account);
            byte[] row = end.get(Table.ACCOUNTS, key);
            if (row != null && after.name(key, 0, key.length).load(row, 0, row.length))
                rights.check(end, after, received);
        });
    }

    private boolean load(RowNotes note) {
        before.name(note.bytes, note.keyAt, note.keyLength);
        after.name(note.bytes, note.keyAt, note.keyLength);
        if (note.oldLength == 0) before.clear();
        else if (!before.load(note.bytes, note.oldAt, note.oldLength)) return false;
        return after.load(note.bytes, note.newAt, note.newLength);
    }

    private void name(StoreReader end) {
        Tallies tallies = new Tallies();
        JournalReader.after(start, findings.fresh()).readTo(end, Long.MAX_VALUE, tallies);
        changes().forEach((account, change) -> Tallies.check(account, tallies.remove(account),
                decode(account, change.before), decode(account, change.after), findings));
        for (Tallies.Tally unwritten : tallies.all()) {
            AccountRow row = decode(unwritten.account, end.get(Table.ACCOUNTS, RowKeys.account(unwritten.account)));
            Tallies.check(unwritten.account, unwritten, row, row, findings);
        }
    }

    private Map<String, Change> changes() {
        Map<String, Change> changes = new LinkedHashMap<>();
        for (RowNotes note = new RowNotes(notes); note.next();) {
            changes.merge(after.name(note.bytes, note.keyAt, note.keyLength).name(),
                    new Change(note.oldRow(), note.newRow()),
                    (first, last) -> new Change(first.before, last.after));
        }
        return changes;
    }

    private @Nullable AccountRow decode(String account, byte @Nullable [] stored) {
        return AccountRows.decodeNoted(account, stored, findings);
    }
}
