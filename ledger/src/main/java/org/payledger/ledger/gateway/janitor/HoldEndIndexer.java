package org.payledger.ledger.gateway.janitor;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.model.Cause;
import org.payledger.ledger.model.Recorded;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/** Has a shard index the voids and expiries from before cluster version 7, a page of its journal at a time. */
record HoldEndIndexer(Calls calls, int shard) {
    /** Returns whether there may be more to do. */
    CompletableFuture<Boolean> step() {
        long since = calls.clock();
        return calls.read(shard, new Query.UnindexedRecords()).thenCompose(reply -> {
            if (!(reply instanceof Reply.Transactions(List<Recorded> page, _))) return completedFuture(false);
            List<Command.IndexHoldEnds.End> ends = new ArrayList<>();
            for (Recorded row : page) {
                String reference = row.cause().reference();
                if (row.cause() instanceof Cause.HoldEnd && reference != null)
                    ends.add(new Command.IndexHoldEnds.End(reference, row.time(), row.position()));
                if (ends.size() == Command.IndexHoldEnds.MOST) return index(since, ends, row.position());
            }
            return index(since, ends, page.isEmpty() ? Long.MAX_VALUE : page.getLast().position());
        });
    }

    private CompletableFuture<Boolean> index(long since, List<Command.IndexHoldEnds.End> ends, long upTo) {
        return calls.write(shard, new Command.Dated(since, new Command.IndexHoldEnds(ends, upTo)))
                .thenApply(done -> done instanceof Reply.Ok);
    }
}
