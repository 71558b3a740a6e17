package org.payledger.ledger.gateway.history;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.EveryShard;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Invalid;
import org.payledger.ledger.gateway.calls.Patience;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;

/**
 * The past never changes, except in a restore or a forced quorum. So the cursor of a listing of the past carries a
 * <b>trace</b>, a hash of the last record that each shard gives to it. A loss takes the end of a shard's journal, and so
 * changes the trace. It is taken before the first page is read, and again after each later one.
 *
 * <p>A shard with no such record adds nothing, so growth and moves leave a trace as it is.
 */
final class Traces {
    /** @param shards counted once each had reached the time, so no shard beyond them has a record up to it */
    record OfLedger(long trace, int shards) {}

    private final Calls calls;

    Traces(Calls calls) {
        this.calls = calls;
    }

    /** Of an account's entries in a range of time, all of which are on these shards. */
    CompletableFuture<Long> ofAccount(String id, List<Integer> shards, long after, long asOf) {
        Query query = new Query.BalanceAt(id, asOf, new Query.BalanceAt.Tracing(after, false));
        return Futures.all(shards, shard -> ask(shard, query)).thenApply(Traces::sum);
    }

    CompletableFuture<OfLedger> ofLedger(long asOf) {
        return askEveryShard(asOf).thenApply(replies -> new OfLedger(sum(replies), replies.size()));
    }

    /** Fails if the ledger's trace has changed. A cursor from before version 5 has none, and fails if a shard says that it may have. */
    CompletableFuture<Void> checkLedger(@Nullable Long first, long asOf) {
        return askEveryShard(asOf).thenAccept(replies -> {
            boolean changed = first == null
                    ? replies.stream().anyMatch(Reply.Trace::mayHaveChanged)
                    : first != sum(replies);
            if (changed) throw lost();
        });
    }

    private CompletableFuture<List<Reply.Trace>> askEveryShard(long asOf) {
        Query query = new Query.BalanceAt("", asOf, new Query.BalanceAt.Tracing(0, true));
        return new EveryShard<Reply.Trace>(shard -> ask(shard, query), Reply.Trace::shardsKnown).ask(calls);
    }

    private CompletableFuture<Reply.Trace> ask(int shard, Query query) {
        return Patience.read(calls, shard, query).thenApply(Reply.Trace.class::cast);
    }

    static Invalid lost() {
        return new Invalid("cursor is of a listing that lost transactions in a restore or a forced quorum;"
                + " start again from the first page");
    }

    private static long sum(List<Reply.Trace> replies) {
        return replies.stream().mapToLong(Reply.Trace::hash).sum();
    }
}
