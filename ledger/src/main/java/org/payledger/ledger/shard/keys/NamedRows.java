package org.payledger.ledger.shard.keys;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Codec;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.shard.state.HotReader;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.Table;

/** The rows that a {@code ReadSet} has named, and the look-ups by which it gets from one row to the next. */
public final class NamedRows {
    public record Row(Table table, byte[] key) {}

    private static final Table[] TABLES = {Table.CLAIMS, Table.RESULTS, Table.ACCOUNTS, Table.SPANS, Table.STATES,
            Table.NOTICES, Table.PARKED, Table.DEADLINES, Table.KEY_USES, Table.KEY_FINDINGS, Table.PAYMENT_PARTS,
            Table.CHARGES, Table.REGISTERS, Table.SALES};
    private static final Codec<KeyResult> RESULTS = Codec.of(KeyResult.class);

    /** Whether the way from one row to the next has led to the disk, since this was last cleared. */
    public boolean blocked;

    private final HotReader store;
    private final boolean mayWait;
    private final Keys[] keys = new Keys[Table.values().length];
    private final Slice found = new Slice();
    private final Keys single = new Keys();
    private byte[] copy = new byte[64];

    /** @param mayWait whether it may read from disk */
    public NamedRows(HotReader store, boolean mayWait) {
        this.store = store;
        this.mayWait = mayWait;
        for (Table table : TABLES)
            keys[table.ordinal()] = new Keys();
    }

    public void add(Table table, byte[] key) {
        add(table, key, key.length);
    }

    public void add(Table table, byte[] key, int length) {
        keys[table.ordinal()].add(key, 0, length);
    }

    /** Tells the store the named rows, forgets them, and returns those that are not in memory. */
    public List<Row> prefetch() {
        List<Row> cold = List.of();
        for (Table table : TABLES) {
            Keys named = keys[table.ordinal()];
            if (named.count() == 0) continue;
            boolean warm = store.prefetch(table, named);
            boolean leadsOn = table == Table.CLAIMS || table == Table.RESULTS;
            for (int i = 0; (leadsOn || !warm) && i < named.count(); i++) {
                if (named.isAbsent(i)) continue;
                blocked = named.isCold(i);
                if (leadsOn && !blocked) follow(table, copy(named, i), named.length(i));
                if (!blocked) continue;
                if (cold.isEmpty()) cold = new ArrayList<>();
                cold.add(new Row(table, Arrays.copyOf(copy(named, i), named.length(i))));
            }
            named.clear();
        }
        return cold;
    }

    /** Has the disk begin on all the named rows. */
    public void readTogether() {
        for (Table table : TABLES)
            store.readTogether(table, keys[table.ordinal()]);
    }

    /** Reads the named rows. */
    public void fetch() {
        for (Table table : TABLES) {
            Keys named = keys[table.ordinal()];
            for (int i = 0; i < named.count(); i++)
                follow(table, copy(named, i), named.length(i));
        }
    }

    /** The position of a key's transaction, or 0 if it has none here, or if the way to it is not in memory. */
    public long positionOf(KeyHash hash, long knownReservationTime) {
        ReservationRow reserved = reservationOf(hash);
        if (reserved != null && reserved.position() != 0
                && (knownReservationTime == 0 || reserved.positionFor(knownReservationTime) != 0))
            return reserved.position();
        long reservationTime = reserved != null && knownReservationTime == 0
                ? reserved.reservation().time()
                : knownReservationTime;
        return reservationTime == 0 ? 0 : positionIn(RowKeys.result(reservationTime, hash.digest()));
    }

    public @Nullable ReservationRow reservationOf(KeyHash hash) {
        byte[] reservation = row(Table.CLAIMS, RowKeys.key(hash));
        return reservation == null ? null : ReservationRow.CODEC.decode(reservation);
    }

    /** A record, or null if there is none here or it may not be waited for. */
    public byte @Nullable [] record(long position) {
        if (position < 1 || position > store.lastPosition()) return null;
        if (mayWait || store.prefetchRecord(position)) return store.isArchived(position) ? null : store.read(position);
        blocked = true;
        return null;
    }

    /** A row, or null if there is none or it may not be waited for. */
    public byte @Nullable [] row(Table table, byte[] key) {
        single.clear();
        single.add(key, 0, key.length);
        if (mayWait || store.prefetch(table, single)) return store.get(table, key);
        blocked = true;
        return null;
    }

    /** Reads the rows whose keys start with a prefix, if they may be waited for. */
    void scan(Table table, byte[] prefix) {
        if (mayWait) store.scan(table, prefix, (key, _) -> RowKeys.startsWith(key, prefix));
        else
            blocked |= !store.isResident(table);
    }

    /** Reads a row. An idempotency key that is known already leads on to its first answer. */
    private void follow(Table table, byte[] key, int length) {
        if (!store.find(table, key, length, found)) return;
        if (table == Table.CLAIMS) record(positionOf(RowKeys.keyOf(Arrays.copyOf(key, length)), 0));
        if (table == Table.RESULTS) record(positionIn(Arrays.copyOf(key, length)));
    }

    private long positionIn(byte[] resultRow) {
        byte[] result = row(Table.RESULTS, resultRow);
        return result == null ? 0 : RESULTS.decode(result).position();
    }

    /** Copies a named key to the start of an array, which it returns. */
    private byte[] copy(Keys named, int index) {
        if (copy.length < named.length(index)) copy = new byte[named.length(index)];
        System.arraycopy(named.bytes(), named.offset(index), copy, 0, named.length(index));
        return copy;
    }
}
