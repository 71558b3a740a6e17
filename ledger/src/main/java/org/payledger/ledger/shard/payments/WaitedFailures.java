package org.payledger.ledger.shard.payments;

import java.util.List;
import org.payledger.ledger.model.Charge;
import org.payledger.ledger.protocol.BackfillPlace;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * The failed charges whose notices had waited for their payments. Release 0.4.0 may have parked such a notice on any shard,
 * where no {@link Backfill} meets it. So each is kept under its record's position, until a janitor has had it reviewed.
 */
final class WaitedFailures {
    private static final int PER_PAGE = 100;

    private final Rows<Charge> rows;

    WaitedFailures(Store store) {
        rows = new Rows<>(store, Table.REGISTERS, Charge.class);
    }

    void note(long position, Charge charge) {
        rows.put(RowKeys.concat(RowKeys.WAITED_FAILURES, RowKeys.position(position)), charge);
    }

    Reply page() {
        List<Rows.Row<Charge>> first = first();
        if (first.isEmpty()) return Reply.ABSENT;
        return new Reply.Backfill(List.of(), List.of(), first.stream().map(Rows.Row::value).toList(),
                BackfillPlace.amongWaited(0), BackfillPlace.amongWaited(RowKeys.positionOf(first.getLast().key())));
    }

    Reply forgetUpTo(long position) {
        first().stream().filter(row -> RowKeys.positionOf(row.key()) <= position)
                .forEach(row -> rows.delete(row.key()));
        return Reply.OK;
    }

    private List<Rows.Row<Charge>> first() {
        return rows.page(RowKeys.WAITED_FAILURES, key -> RowKeys.startsWith(key, RowKeys.WAITED_FAILURES), PER_PAGE)
                .rows();
    }
}
