package org.payledger.ledger.shard.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.payledger.ledger.protocol.Subject;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/** Reads a frozen era's transactions as its volume holds them. Every replica gets the same, from any view until the era is evicted. */
public final class FrozenSubjects {
    /** A stretch ends early once the rows that it has from one table are so large. */
    private static final int FULL_BYTES = 1 << 20;

    private FrozenSubjects() {}

    /** Those from one position up to another, or fewer large ones, but at least the first. */
    public static List<Subject> read(StoreReader view, long first, long last) {
        List<Subject> subjects = new ArrayList<>();
        for (long position = first, bytes = 0; position <= last && bytes < FULL_BYTES; position++) {
            subjects.add(new Subject(position, view.read(position), new ArrayList<>()));
            bytes += subjects.getLast().record().length;
        }
        addRows(view, Table.PAYMENT_PARTS, subjects);
        addRows(view, Table.STATES, subjects);
        addRows(view, Table.USE_LISTS, subjects);
        return subjects;
    }

    private static void addRows(StoreReader view, Table table, List<Subject> subjects) {
        long first = subjects.getFirst().position();
        long[] bytes = {0};
        view.scan(table, RowKeys.position(first), (key, value) -> {
            long index = RowKeys.leadingPosition(key, 0) - first;
            if (index >= subjects.size()) return false;
            var row = new Subject.Row(ThawedKeys.inSubject(table, key), value);
            Objects.requireNonNull(subjects.get((int) index).rows()).add(row);
            bytes[0] += row.bytes();
            if (bytes[0] >= FULL_BYTES) subjects.subList((int) index + 1, subjects.size()).clear();
            return true;
        });
    }
}
