package org.payledger.ledger.shard.accounts;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.payledger.codec.Decoder;
import org.payledger.ledger.model.Total;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.shard.state.CurrencyTotals;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.store.StoreReader;
import org.payledger.ledger.store.Table;

/**
 * Adds up the stored balances, for snapshots. The running totals would not show a row that was changed behind the
 * ledger's back. It is not replicated, and no command depends on it.
 */
public final class Recount {
    /** Runs a count against the store as it is now, and completes on the shard's thread. */
    @FunctionalInterface
    public interface Counter {
        CompletableFuture<List<Total>> run(Function<StoreReader, List<Total>> count);
    }

    /** A count that takes longer may outlast the request that started it. */
    private static final long SLOW_MICROS = 2_000_000;
    /** For this long, a slow count serves that request's retries. */
    private static final long RETRY_MICROS = 30_000_000;

    private final Header header;
    private Counter counter;
    private CompletableFuture<?> counting = CompletableFuture.completedFuture(true);
    private List<Total> lastTotals = List.of();
    /** The last count serves the snapshots of earlier times than this. */
    private long servesBefore;
    private long countedAt;

    public Recount(StoreReader store, Header header) {
        this.header = header;
        counter = count -> CompletableFuture.completedFuture(count.apply(store));
    }

    public void countWith(Counter other) {
        counter = other;
    }

    public Reply answer(Query.Recount query) {
        if (query.after() >= servesBefore && counting.isDone()) {
            long began = header.clock;
            counting = counter.run(Recount::count).thenAccept(totals -> {
                lastTotals = totals;
                countedAt = began;
                servesBefore = header.clock - began > SLOW_MICROS ? header.clock + RETRY_MICROS : began;
            });
        }
        if (query.after() >= servesBefore) return Reply.LATER;
        boolean old = query.after() >= countedAt && header.follows(RuleVersion.V0_5);
        return new Reply.Totals(lastTotals, old ? countedAt : null);
    }

    private static List<Total> count(StoreReader store) {
        CurrencyTotals sums = new CurrencyTotals();
        Account account = new Account();
        Decoder in = new Decoder(new byte[0]);
        store.forEachValue(Table.ACCOUNTS, row -> {
            account.load(in.reset(row.bytes, row.offset, row.length));
            sums.add(account.currency, account.balance());
        });
        return sums.list();
    }
}
