package org.payledger.ledger.shard.accounts;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.shard.journal.Journal;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** One pass over the open holds, a page at a time and the soonest deadline first, to fill an index that earlier releases lacked. */
final class HoldWalk {
    private static final int ROWS_PER_PAGE = 2000;

    /** @param next the first deadline that has not been looked at, or null once all have */
    private record Progress(byte @Nullable [] next) {}

    private final Rows<Progress> progressRow;
    private final byte[] key;
    private final Consumer<Recorded> visitor;
    private Progress progress;

    /** @param key of the register that keeps its progress */
    HoldWalk(Store store, byte[] key, Consumer<Recorded> visitor) {
        progressRow = new Rows<>(store, Table.REGISTERS, Progress.class);
        this.key = key;
        this.visitor = visitor;
        progress = Objects.requireNonNullElse(progressRow.get(key), new Progress(RowKeys.FIRST));
    }

    /** Looks at up to {@code limit} more holds, if any is left, and returns how many. */
    int advance(Rows<Rows.Present> deadlines, Journal journal, int limit) {
        if (progress.next == null) return 0;
        Rows.Page<Rows.Present> page = deadlines.page(progress.next, row -> row[0] < RowKeys.HOLDS_BY_ACCOUNT[0],
                Math.min(limit, ROWS_PER_PAGE));
        for (Rows.Row<Rows.Present> row : page.rows()) {
            if (journal.isArchived(RowKeys.positionOf(row.key()))) continue;
            Recorded hold = journal.read(RowKeys.positionOf(row.key()));
            if (journal.track(hold).sequel() == null) visitor.accept(hold);
        }
        progress = new Progress(page.next().length == 0 ? null : page.next());
        progressRow.put(key, progress);
        return page.rows().size();
    }

    boolean isComplete() {
        return progress.next == null;
    }

    /** Whether it has looked at every deadline up to a time. */
    boolean isPast(long time) {
        byte[] next = progress.next;
        return next == null || (next.length > 0 && ByteBuffer.wrap(next).getLong() > time);
    }
}
