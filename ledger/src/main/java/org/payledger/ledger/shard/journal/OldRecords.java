package org.payledger.ledger.shard.journal;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.tracking.Sequel;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** A janitor's walk over the records from before cluster version 7, which indexes refunds, and each void and expiry by its hold's reference. Evicted records come last, and a page that cannot be read is tried again after all others. */
public final class OldRecords {
    private static final int RECORDS_PER_PAGE = 1000;
    private static final int MOST_STRETCHES = 64;

    /** The records after one position, up to and including another. */
    private record Stretch(long after, long last) {}

    /**
     * @param end the journal's last position before that version
     * @param left what it has yet to go through, in order
     */
    private record Walk(long end, List<Stretch> left) {}

    private final Rows<Walk> rows;
    private final Journal journal;
    /** Null unless it is under way. */
    private @Nullable Walk walk;

    public OldRecords(Store store, Journal journal) {
        rows = new Rows<>(store, Table.REGISTERS, Walk.class);
        this.journal = journal;
        walk = rows.get(RowKeys.UNINDEXED_AT_VERSION_7);
    }

    /** Called in the first log entry of cluster version 7. */
    public void noteUpgrade() {
        long end = journal.lastPosition();
        if (end > 0) save(end, List.of(new Stretch(journal.floor(), end), new Stretch(0, journal.floor())));
    }

    public boolean isUnderWay() {
        return walk != null;
    }

    /** A page of a search, or a request to wait if the index may still lack a refund, or the end of one of its holds. */
    public Reply search(Query.Indexed query) {
        Reply page = journal.index.find(query, journal);
        Walk now = walk;
        if (now != null && query.by() == SearchBy.REFUND) return Reply.LATER;
        if (now == null || query.paymentsOnly() != null) return page;
        List<Recorded> found = ((Reply.Transactions) page).transactions();
        Set<Long> unended = new HashSet<>();
        for (Recorded row : found) {
            if (row.position() <= now.end && journal.sequel(row.position()) instanceof Sequel.Released)
                unended.add(row.position());
            if (row.cause() instanceof Cause.HoldEnd end) unended.remove(row.position() - end.hold().positions());
        }
        return unended.isEmpty() ? page : Reply.LATER;
    }

    public Reply page() {
        if (walk == null) return Reply.OK;
        long after = walk.left.getFirst().after;
        return new Reply.Unindexed(after,
                ((Reply.Transactions) journal.after(after, RECORDS_PER_PAGE, false)).transactions());
    }

    /** It may come twice, or from two janitors, so it counts only for the stretch whose page it has. */
    public Reply index(Command.IndexOldRecords command) {
        Walk now = walk;
        if (now == null) return Reply.OK;
        command.rows().forEach(row -> journal.index.add(row.by(), row.text(), row.time(), row.position()));
        List<Stretch> left = new ArrayList<>(now.left);
        Stretch first = left.getFirst();
        if (command.after() == first.after) left.set(0, new Stretch(command.upTo(), first.last));
        save(now.end, left);
        return Reply.OK;
    }

    /** Puts the next page behind all others. */
    public Reply passOver() {
        Walk now = walk;
        if (now == null) return Reply.OK;
        List<Stretch> left = new ArrayList<>(now.left);
        Stretch first = left.removeFirst();
        long cut = left.size() < MOST_STRETCHES ? Math.min(first.last, first.after + RECORDS_PER_PAGE) : first.last;
        long after = !left.isEmpty() && left.getLast().last == first.after ? left.removeLast().after : first.after;
        left.addFirst(new Stretch(cut, first.last));
        left.add(new Stretch(after, cut));
        save(now.end, left);
        return Reply.OK;
    }

    private void save(long end, List<Stretch> stretches) {
        var next = new Walk(end, stretches.stream().filter(one -> one.after < one.last).toList());
        walk = next.left.isEmpty() ? null : next;
        if (next.left.isEmpty()) rows.delete(RowKeys.UNINDEXED_AT_VERSION_7);
        else
            rows.put(RowKeys.UNINDEXED_AT_VERSION_7, next);
    }
}
