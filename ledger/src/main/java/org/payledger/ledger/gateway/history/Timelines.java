package org.payledger.ledger.gateway.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Cursors;
import org.payledger.ledger.gateway.calls.Invalid;
import org.payledger.ledger.gateway.calls.LostIds;
import org.payledger.ledger.gateway.calls.Page;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.model.TransactionId;
import org.payledger.ledger.model.tracking.Tracked;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Pages of a transaction and the later ones about it, which are all on its shard. */
public final class Timelines {
    /** The timeline's first transaction, and the last that has been given. */
    private record Cursor(TransactionId first, long position, long time) {}

    private final Calls calls;
    private final LostIds lostIds;

    public Timelines(Calls calls, LostIds lostIds) {
        this.calls = calls;
        this.lostIds = lostIds;
    }

    public CompletableFuture<Optional<Page<Recorded>>> page(TransactionId id, @Nullable String cursor, int limit) {
        Cursor from = cursor == null ? null : Cursors.parse(Cursor.class, cursor);
        Cursors.check(from == null || from.position >= from.first.position());
        // Finding a payment reads all its refunds and disputes, which one page need not do again.
        if (from != null && from.first.equals(id) && id.shard() < calls.shards()) return read(from, limit);
        return lostIds.find(id).thenCompose(found -> {
            if (found.isEmpty()) return completedFuture(Optional.empty());
            TransactionId first = found.map(Tracked::recorded).get().id();
            Cursors.check(from == null || from.first.equals(first));
            return read(from == null ? new Cursor(first, 0, 0) : from, limit);
        });
    }

    private CompletableFuture<Optional<Page<Recorded>>> read(Cursor from, int limit) {
        Query query = new Query.Timeline(from.first, new Query.Timeline.Rest(from.position, from.time, limit));
        return calls.read(from.first.shard(), query).thenApply(reply -> {
            if (!(reply instanceof Reply.Transactions(List<Recorded> rows, boolean full))) throw lost();
            if (rows.isEmpty() && from.position > 0) throw lost();
            if (rows.isEmpty()) return Optional.empty();
            Cursor next = new Cursor(from.first, rows.getLast().position(), rows.getLast().time());
            return Optional.of(new Page<>(rows, full ? Cursors.format(Cursor.class, next) : null));
        });
    }

    /** A cursor is given only if something follows it. */
    private static Invalid lost() {
        return new Invalid("cursor leads to a transaction that was lost in a restore or a forced quorum");
    }
}
