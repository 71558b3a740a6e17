package org.payledger.ledger.shard;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/**
 * Each account's open holds in the order in which they expire, so that a debit or a read need not wait for the sweep of
 * all holds. The times in its keys leave out {@link Leaps}, and so never change. Holds that releases before 0.4.0 placed
 * are added a page at a time, the soonest to expire first.
 */
final class HoldIndex {
    private static final int ROWS_PER_PAGE = 1000;

    /** @param next the first deadline that has not been looked at, or null once all have */
    private record Progress(byte @Nullable [] next) {}

    private final Rows<Long> amounts;
    private final Rows<Progress> progressRow;
    private final Header header;
    private final Leaps leaps;
    private Progress progress;

    HoldIndex(Store store, Header header, Leaps leaps) {
        amounts = new Rows<>(store, Table.DEADLINES, Long.class);
        progressRow = new Rows<>(store, Table.REGISTERS, Progress.class);
        this.header = header;
        this.leaps = leaps;
        progress = Objects.requireNonNullElse(progressRow.get(RowKeys.HOLDS_INDEXED), new Progress(RowKeys.FIRST));
    }

    void add(Recorded hold) {
        amounts.put(key(hold), ((Cause.Hold) hold.cause()).amount());
    }

    void remove(Recorded hold) {
        amounts.delete(key(hold));
    }

    /** Looks at up to {@code limit} more of earlier releases' holds, if any is left, and returns how many. */
    int catchUp(Rows<Rows.Present> deadlines, Journal journal, int limit) {
        if (progress.next == null) return 0;
        Rows.Page<Rows.Present> page = deadlines.page(progress.next,
                key -> key[0] < RowKeys.HOLDS_BY_ACCOUNT[0], Math.min(limit, 2 * ROWS_PER_PAGE));
        for (Rows.Row<Rows.Present> row : page.rows()) {
            Recorded hold = journal.read(RowKeys.positionOf(row.key()));
            if (journal.track(hold).sequel() == null) add(hold);
        }
        progress = new Progress(page.next().length == 0 ? null : page.next());
        progressRow.put(RowKeys.HOLDS_INDEXED, progress);
        return page.rows().size();
    }

    boolean isComplete() {
        return progress.next == null;
    }

    /** Whether every hold that has expired is in the index. */
    boolean isCurrent() {
        byte[] next = progress.next;
        return next == null || (next.length > 0 && ByteBuffer.wrap(next).getLong() > header.clock);
    }

    /** Some of an account's expired holds. Each key ends with the hold's position. */
    Rows.Page<Long> expired(String account, int limit) {
        byte[] prefix = prefix(account);
        long now = header.clock - leaps.microsUpTo(header.clock);
        return amounts.page(prefix,
                key -> RowKeys.startsWith(key, prefix) && ByteBuffer.wrap(key).getLong(prefix.length) <= now, limit);
    }

    /** The sum of an account's expired holds, or null if that would take more than a page to tell. */
    @Nullable
    Exact expiredAmount(String account) {
        if (!isCurrent()) return null;
        Rows.Page<Long> page = expired(account, ROWS_PER_PAGE);
        List<Exact> each = page.map(row -> Exact.valueOf(row.value()));
        return page.next().length > 0 ? null : each.stream().reduce(Exact.ZERO, Exact::add);
    }

    private byte[] key(Recorded hold) {
        Cause.Hold terms = (Cause.Hold) hold.cause();
        return RowKeys.timed(prefix(terms.customer()), terms.expires() - leaps.microsUpTo(hold.time()),
                hold.position());
    }

    private static byte[] prefix(String account) {
        return RowKeys.concat(RowKeys.HOLDS_BY_ACCOUNT, RowKeys.marks(account));
    }
}
