package org.payledger.ledger.shard.journal;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.SearchBy;
import org.payledger.ledger.model.Sequel;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.store.Store;
import org.payledger.ledger.store.Table;

/** A janitor's walk over the records from before cluster version 7, which indexes refunds, and each void and expiry by its hold's reference. */
public final class OldRecords {
    private static final int RECORDS_PER_PAGE = 1000;

    /** @param end the journal's last position before that version */
    private record Walk(long position, long end) {}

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
        if (journal.lastPosition() > 0) save(new Walk(0, journal.lastPosition()));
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
        return journal.after(walk.position, walk.position == 0 ? 0 : journal.timeOf(walk.position), RECORDS_PER_PAGE);
    }

    public Reply index(Command.IndexOldRecords command) {
        if (walk == null) return Reply.OK;
        command.rows().forEach(row -> journal.index.add(row.by(), row.text(), row.time(), row.position()));
        if (command.upTo() < walk.end) {
            save(new Walk(Math.max(walk.position, command.upTo()), walk.end));
        } else {
            walk = null;
            rows.delete(RowKeys.UNINDEXED_AT_VERSION_7);
        }
        return Reply.OK;
    }

    private void save(Walk next) {
        walk = next;
        rows.put(RowKeys.UNINDEXED_AT_VERSION_7, next);
    }
}
