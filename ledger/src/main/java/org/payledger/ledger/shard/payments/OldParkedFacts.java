package org.payledger.ledger.shard.payments;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.model.KeyHash;
import org.payledger.ledger.model.Notice;
import org.payledger.ledger.protocol.Move;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.protocol.Parked;
import org.payledger.ledger.shard.cases.Cases;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * How releases up to 0.3.0 parked facts: all of a key's in one row. It replays their log entries, and gives what they
 * left to {@link ParkedNotices}. What it does to the rows must never change.
 */
public final class OldParkedFacts {
    private static final int ROWS_PER_STEP = 1000;

    private final Rows<Parked> rows;
    private final Header header;
    private final Cases cases;
    /** Those releases sent every parked fact again each second, so their logs may repeat a long row's many times. */
    private byte[] lastRow = RowKeys.FIRST;
    private Set<Fact> lastFacts = Set.of();
    /** Saves each payment a look-up once the table is known to be empty. */
    private boolean knownEmpty;

    public OldParkedFacts(Store store, Header header, Cases cases) {
        rows = new Rows<>(store, Table.PARKED, Parked.class);
        this.header = header;
        this.cases = cases;
    }

    List<Fact> parked(byte[] row) {
        Parked parked = header.parkedKeys == 0 ? null : rows.get(row);
        return parked == null ? List.of() : parked.facts();
    }

    public void park(byte[] row, Parked more) {
        if (Arrays.equals(row, lastRow) && lastFacts.containsAll(more.facts())) return;
        knownEmpty = false;
        Parked parked = rows.get(row);
        if (parked == null) {
            header.parkedKeys++;
            rows.put(row, more);
            return;
        }
        lastRow = row;
        lastFacts = new HashSet<>(parked.facts());
        if (lastFacts.addAll(more.facts())) {
            rows.put(row, new Parked(parked.key(), Math.max(parked.since(), more.since()),
                    union(parked.facts(), more.facts())));
        }
    }

    public void unpark(byte[] row, List<Fact> facts, boolean unmatched) {
        Parked parked = rows.get(row);
        if (parked == null) return;
        lastRow = RowKeys.FIRST;
        Set<Fact> leaving = new HashSet<>(facts);
        List<Fact> rest = new ArrayList<>();
        for (Fact fact : parked.facts()) {
            if (!leaving.contains(fact)) {
                rest.add(fact);
            } else if (unmatched) {
                cases.unmatched(RowKeys.slotOf(row), parked.key(), Notice.of(fact));
            }
        }
        if (rest.isEmpty()) {
            delete(row);
        } else {
            rows.put(row, new Parked(parked.key(), parked.since(), rest));
        }
    }

    /** Both owners kept the facts of a slot that moved. */
    void copy(Move move, BiConsumer<byte[], Parcel> packer) {
        byte[] next = RowKeys.slot(move.from());
        do {
            Rows.Page<Parked> page = rows.page(next, key -> move.covers(RowKeys.slotOf(key)), ROWS_PER_STEP);
            page.rows().forEach(
                    row -> packer.accept(row.key(), new Parcel.OfParked(RowKeys.keyOf(row.key()), row.value())));
            next = page.next();
        } while (next.length > 0);
    }

    /** Removes a key's row, if it has one. */
    @Nullable
    Parked take(KeyHash key) {
        if (knownEmpty) return null;
        Parked parked = rows.get(RowKeys.key(key));
        if (parked != null) delete(RowKeys.key(key));
        return parked;
    }

    List<KeyHash> firstKeys(int limit) {
        List<KeyHash> keys = knownEmpty
                ? List.of()
                : rows.page(RowKeys.FIRST, _ -> true, limit).map(row -> RowKeys.keyOf(row.key()));
        knownEmpty = keys.isEmpty();
        return keys;
    }

    static List<Fact> union(List<Fact> first, List<Fact> second) {
        return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).distinct().toList();
    }

    private void delete(byte[] row) {
        lastRow = RowKeys.FIRST;
        rows.delete(row);
        header.parkedKeys--;
    }
}
