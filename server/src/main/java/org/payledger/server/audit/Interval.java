package org.payledger.server.audit;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Decoder;
import org.payledger.ledger.codec.Encoder;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.shard.AccountRow;
import org.payledger.ledger.shard.ReplacedRows;
import org.payledger.ledger.shard.RowKeys;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * The records of one round, and the account rows that were written with them. Each account must have changed by exactly
 * its entries. One {@link Sketch} takes the entries less the changes, so both are read once, in order, and nothing is
 * kept for an account. Only if it is not zero are they read again, to name the accounts.
 */
final class Interval {
    /** The accounts of the last notes, about a hundred, are also looked up, to see that the store holds what was noted. */
    private static final int LOOKED_UP_BYTES = 12 << 10;

    /** An account's first and last row. */
    private record Change(byte[] before, byte[] after) {}

    private final Findings findings;
    private final Sketch sketch = new Sketch(1);
    private final long start;
    private final Encoder notes;
    private final Decoder in;
    private final StoredAccount before;
    private final StoredAccount after;
    // Where the parts of the present note lie.
    private int keyAt;
    private int keyLength;
    private int oldAt;
    private int oldLength;

    private int newAt;
    private int newLength;

    Interval(ReplacedRows.Notes replaced, Findings findings) {
        this.findings = findings;
        start = replaced.after();
        notes = replaced.rows();
        in = new Decoder(notes.array(), 0, notes.size());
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
        int lookedUpFrom = 0;
        while (next()) {
            if (in.position() < notes.size() - LOOKED_UP_BYTES) lookedUpFrom = in.position();
            if (!load()) continue;
            sketch.subtractChange(before, after);
            rights.checkAlone(after);
            if (after.hasReceivedSince(before)) receivers.putIfAbsent(after.name(), before.received());
        }
        if (!sketch.agrees(0)) name(end);
        changesFrom(lookedUpFrom).forEach((account, change) -> lookUp(end, account, change.after));
        receivers.forEach((account, received) -> {
            byte[] key = RowKeys.account(account);
            byte[] row = end.get(Table.ACCOUNTS, key);
            if (row != null && after.name(key, 0, key.length).load(row, 0, row.length))
                rights.check(end, after, received);
        });
    }

    /** A note may be later than the view, if no record came between. It then has the same figures, or is a new row's. */
    private void lookUp(StoreReader end, String account, byte[] noted) {
        AccountRow given = decode(account, noted);
        AccountRow held = decode(account, end.get(Table.ACCOUNTS, RowKeys.account(account)));
        if (given == null || (held == null && Figure.ALL.stream().allMatch(figure -> figure.in(given).signum() == 0)))
            return;
        Tallies.check(account, null, given, held, findings);
    }

    private boolean next() {
        if (!in.hasMore()) return false;
        keyLength = in.readLength();
        keyAt = in.skip(keyLength);
        oldLength = in.readLength();
        oldAt = in.skip(oldLength);

        newLength = in.readLength();
        newAt = in.skip(newLength);
        return true;
    }

    private boolean load() {
        byte[] bytes = notes.array();
        before.name(bytes, keyAt, keyLength);
        after.name(bytes, keyAt, keyLength);
        if (oldLength == 0) before.clear();
        else if (!before.load(bytes, oldAt, oldLength)) return false;
        return after.load(bytes, newAt, newLength);
    }

    private void name(StoreReader end) {
        Tallies tallies = new Tallies();
        JournalReader.after(start, findings.fresh()).readTo(end, Long.MAX_VALUE, tallies);
        changesFrom(0).forEach((account, change) -> Tallies.check(account, tallies.remove(account),
                decode(account, change.before), decode(account, change.after), findings));
        for (Tallies.Tally unwritten : tallies.all()) {
            AccountRow row = decode(unwritten.account, end.get(Table.ACCOUNTS, RowKeys.account(unwritten.account)));
            Tallies.check(unwritten.account, unwritten, row, row, findings);
        }
    }

    private Map<String, Change> changesFrom(int offset) {
        Map<String, Change> changes = new LinkedHashMap<>();
        byte[] bytes = notes.array();
        for (in.rewind(offset); next();) {
            changes.merge(after.name(bytes, keyAt, keyLength).name(), new Change(
                    Arrays.copyOfRange(bytes, oldAt, oldAt + oldLength),
                    Arrays.copyOfRange(bytes, newAt, newAt + newLength)),
                    (first, last) -> new Change(first.before, last.after));
        }
        return changes;
    }

    private @Nullable AccountRow decode(String account, byte @Nullable [] stored) {
        return stored == null || stored.length == 0
                ? null
                : AccountRows.decode(AccountRows.ROW, account, stored, findings);
    }
}
