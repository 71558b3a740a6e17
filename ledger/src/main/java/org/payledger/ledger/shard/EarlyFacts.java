package org.payledger.ledger.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.payledger.ledger.model.Fact;
import org.payledger.ledger.protocol.Parked;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** Facts that wait under a key: on the key's shard until it is claimed, and after that on the executing shard. */
final class EarlyFacts {
    private static final int KEYS_PER_SWEEP = 200;

    final Rows<Parked> rows;

    private final Header header;
    private final Anomalies anomalies;

    EarlyFacts(Store store, Header header, Anomalies anomalies) {
        rows = new Rows<>(store, Table.PARKED, Parked.class);
        this.header = header;
        this.anomalies = anomalies;
    }

    List<Fact> parked(byte[] row) {
        Parked parked = header.parkedKeys == 0 ? null : rows.get(row);
        return parked == null ? List.of() : parked.facts();
    }

    void park(byte[] row, Parked more) {
        Parked parked = rows.get(row);
        if (parked == null) {
            header.parkedKeys++;
            rows.put(row, more);
        } else if (!parked.facts().containsAll(more.facts())) {
            rows.put(row, new Parked(parked.key(), Math.max(parked.since(), more.since()),
                    union(parked.facts(), more.facts())));
        }
    }

    void unpark(byte[] row, List<Fact> facts, boolean unmatched) {
        Parked parked = rows.get(row);
        if (parked == null) return;
        List<Fact> rest = new ArrayList<>();
        for (Fact fact : parked.facts()) {
            if (!facts.contains(fact)) {
                rest.add(fact);
            } else if (unmatched) {
                anomalies.unmatched(parked.key(), fact);
            }
        }
        if (rest.isEmpty()) {
            rows.delete(row);
            header.parkedKeys--;
        } else {
            rows.put(row, new Parked(parked.key(), parked.since(), rest));
        }
    }

    Reply sweep(byte[] cursor) {
        Rows.Page<Parked> page = rows.page(cursor, _ -> true, KEYS_PER_SWEEP);
        return new Reply.Waiting(page.map(row -> new Reply.Waiting.Key(RowKeys.keyOf(row.key()), row.value(),
                header.ageing.leastSince(row.value().since(), header.clock))), page.next());
    }

    static List<Fact> union(List<Fact> first, List<Fact> second) {
        return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).distinct().toList();
    }
}
