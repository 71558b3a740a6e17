package org.payledger.ledger.shard.state;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.store.Keys;
import org.payledger.ledger.store.Slice;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.StoreReader.RowVisitor;
import org.payledger.ledger.store.Table;

/**
 * Reads a store by its {@link Catalogue}. A transaction that is frozen or evicted is read from {@link Table#THAWED} if it is
 * there, with all its rows. Otherwise an evicted one throws {@link Evicted}, unless it has been {@linkplain #supply supplied}.
 */
public class HotReader implements StoreReader {
    /** So that an {@link Effort} ends a page after 4,096 supplied records, or 1 MiB of them. */
    private static final int WORK_PER_SUPPLIED_BYTE = 64;
    private static final int LEAST_SUPPLIED_BYTES = 256;

    public final Catalogue catalogue;

    private final StoreReader rows;
    private @Nullable LongFunction<@Nullable Subject> supplied;
    private long suppliedWork;
    private long lastSupplied;

    public HotReader(StoreReader rows) {
        this.rows = rows;
        catalogue = new Catalogue(rows);
    }

    /** Says where evicted transactions are found from now on. No log entry may be applied meanwhile. */
    public final void supply(@Nullable LongFunction<@Nullable Subject> subjects) {
        supplied = subjects;
    }

    /** The store itself, whose tables have the frozen transactions as they were when they were frozen. */
    public final StoreReader asFrozen() {
        return rows;
    }

    /** Whether only the archive has a transaction. */
    public final boolean isArchived(long position) {
        return position <= catalogue.floor() && !isThawed(position);
    }

    @Override
    public final byte @Nullable [] get(Table table, byte[] key) {
        if (!isFrozen(table, key, 0)) return rows.get(table, key);
        long position = RowKeys.leadingPosition(key, 0);
        if (isThawed(position)) return rows.get(Table.THAWED, ThawedKeys.of(table, key));
        if (position > catalogue.floor()) return rows.get(table, key);
        byte[] wanted = ThawedKeys.inSubject(table, key);
        List<Subject.Row> rest = suppliedRowsFrom(position, wanted);
        return !rest.isEmpty() && Arrays.equals(rest.getFirst().key(), wanted) ? rest.getFirst().value() : null;
    }

    @Override
    public final boolean find(Table table, byte[] key, int keyLength, Slice value) {
        return isFrozen(table, key, 0)
                ? StoreReader.super.find(table, key, keyLength, value)
                : rows.find(table, key, keyLength, value);
    }

    /** A scan that starts within a frozen transaction's rows may end with them. One from a bare position shows the table as it lies. */
    @Override
    public final void scan(Table table, byte[] from, RowVisitor visitor) {
        boolean isWithin = from.length > RowKeys.POSITION_BYTES && isFrozen(table, from, 0);
        long position = isWithin ? RowKeys.leadingPosition(from, 0) : Long.MAX_VALUE;
        boolean isThawed = isWithin && isThawed(position);
        if (!isThawed && position > catalogue.floor()) {
            rows.scan(table, from, visitor);
            return;
        }
        byte[] first = ThawedKeys.of(table, from);
        byte[] prefix = Arrays.copyOf(first, RowKeys.POSITION_BYTES + 1);
        RowVisitor within = (key, value) -> RowKeys.startsWith(key, prefix)
                && visitor.visit(ThawedKeys.original(key), value);
        if (isThawed) {
            rows.scan(Table.THAWED, first, within);
            return;
        }
        for (Subject.Row row : suppliedRowsFrom(position, ThawedKeys.inSubject(table, from))) {
            if (!within.visit(ThawedKeys.of(position, row.key()), row.value())) return;
        }
    }

    @Override
    public final void scanSince(Table table, byte[] from, long micros, RowVisitor visitor) {
        if (table.isByPosition()) scan(table, from, visitor);
        else
            rows.scanSince(table, from, micros, visitor);
    }

    @Override
    public final byte[] read(long position) {
        if (position > catalogue.floor() || position < 1) return rows.read(position);
        byte[] thawed = rows.get(Table.THAWED, RowKeys.position(position));
        if (thawed != null) return thawed;
        byte[] record = suppliedAt(position).record();
        if (position != lastSupplied)
            suppliedWork += (long) WORK_PER_SUPPLIED_BYTE * Math.max(LEAST_SUPPLIED_BYTES, record.length);
        lastSupplied = position;
        return record;
    }

    @Override
    public final void read(long position, Slice record) {
        if (position > catalogue.floor()) rows.read(position, record);
        else
            StoreReader.super.read(position, record);
    }

    @Override
    public final boolean prefetch(Table table, Keys keys) {
        boolean inMemory = rows.prefetch(table, keys);
        for (int i = 0; table.isByPosition() && i < keys.count(); i++) {
            if (!isFrozen(table, keys.bytes(), keys.offset(i))) continue;
            keys.markCold(i);
            inMemory = false;
        }
        return inMemory;
    }

    @Override
    public final boolean prefetchRecord(long position) {
        return (position > catalogue.floor() || position < 1)
                ? rows.prefetchRecord(position)
                : rows.isResident(Table.THAWED);
    }

    @Override
    public final void readTogether(Table table, Keys keys) {
        rows.readTogether(table, keys);
    }

    @Override
    public final boolean isResident(Table table) {
        return rows.isResident(table);
    }

    @Override
    public final void forEachValue(Table table, Consumer<Slice> visitor) {
        rows.forEachValue(table, visitor);
    }

    @Override
    public final long journalWork() {
        return rows.journalWork() + suppliedWork;
    }

    @Override
    public final long lastPosition() {
        return rows.lastPosition();
    }

    final boolean isFrozen(Table table, byte[] key, int offset) {
        long last = catalogue.frozenUpTo();
        return last > 0 && table.isByPosition() && RowKeys.leadingPosition(key, offset) <= last;
    }

    final boolean isThawed(long position) {
        return rows.get(Table.THAWED, RowKeys.position(position)) != null;
    }

    private Subject suppliedAt(long position) {
        Subject subject = supplied == null ? null : supplied.apply(position);
        if (subject == null) throw new Evicted(position);
        return subject;
    }

    private List<Subject.Row> suppliedRowsFrom(long position, byte[] key) {
        List<Subject.Row> all = suppliedAt(position).rows();
        if (all == null) throw new Evicted(position);
        int at = Collections.binarySearch(all, new Subject.Row(key, key),
                Comparator.comparing(Subject.Row::key, Arrays::compareUnsigned));
        return all.subList(at < 0 ? ~at : at, all.size());
    }
}
