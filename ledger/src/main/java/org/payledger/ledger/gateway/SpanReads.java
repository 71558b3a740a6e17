package org.payledger.ledger.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.ledger.codec.Exact;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Home;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Sums;

/** Reads an account by reading its home, and then each part that the home names and has not frozen. */
final class SpanReads {
    private static final int MAX_READS = 20;

    private final Calls calls;
    private final Sweeps sweeps;

    SpanReads(Calls calls, Sweeps sweeps) {
        this.sweeps = sweeps;
        this.calls = calls;
    }

    CompletableFuture<Optional<AccountView>> account(String id) {
        return account(id, 1);
    }

    /** Reads a built-in account that has never been used as an empty one. */
    CompletableFuture<Optional<SpanView>> read(String id) {
        return home(id, 0).thenCompose(home -> home.isEmpty()
                ? completedFuture(Optional.empty())
                : sweeps.parts(id, home.get().activeLinks().stream().map(Link::shard).toList())
                        .thenApply(parts -> Optional.of(SpanView.of(home.get(), parts))));
    }

    /** With {@code asOf} 0, the home as it is now. */
    CompletableFuture<Optional<HomeView>> home(String id, long asOf) {
        return calls.atOwner(SlotMap.slotOf(id), shard -> calls.read(shard, new Query.HomeOf(id, asOf)))
                .thenCompose(reply -> reply instanceof Reply.OneHome(HomeView view)
                        ? completedFuture(Optional.of(view))
                        : unused(id, asOf));
    }

    /** @param home as of the same time */
    CompletableFuture<Exact> balanceAt(HomeView home, long asOf) {
        return Futures.all(home.links(), link -> {
            Link.Frozen frozen = link.frozen();
            return frozen != null && frozen.time() <= asOf
                    ? completedFuture(frozen.sums().balance())
                    : calls.read(link.shard(), new Query.BalanceAt(home.id(), asOf))
                            .thenApply(reply -> ((Reply.Amount) reply).amount());
        }).thenApply(parts -> parts.stream().reduce(home.balance(), Exact::add));
    }

    CompletableFuture<Optional<Balance>> balanceAt(String id, long asOf) {
        return home(id, asOf).thenCompose(home -> home.isEmpty()
                ? completedFuture(Optional.empty())
                : balanceAt(home.get(), asOf)
                        .thenApply(sum -> Optional.of(new Balance(id, home.get().currency(), sum.toBigInteger()))));
    }

    private CompletableFuture<Optional<AccountView>> account(String id, int reads) {
        return read(id).thenCompose(span -> {
            if (span.isEmpty() || span.get().coherent()) return completedFuture(span.map(SpanView::view));
            // The sum could hold a debit without the credit that paid for it.
            if (reads == MAX_READS) throw new Unavailable("the account's funds are moving between shards", false);
            return calls.pause(reads).thenCompose(_ -> account(id, reads + 1));
        });
    }

    private CompletableFuture<Optional<HomeView>> unused(String id, long asOf) {
        if (Accounts.isOwed(id)) {
            String debtor = Accounts.debtorOf(id);
            return Accounts.isOwed(debtor)
                    ? completedFuture(Optional.empty())
                    : home(debtor, asOf).thenApply(home -> home.map(of -> empty(id, AccountKind.OWED, of.currency())));
        }
        return completedFuture(
                Optional.ofNullable(Accounts.builtIn(id))
                        .map(builtIn -> empty(id, builtIn.kind(), builtIn.currency())));
    }

    private HomeView empty(String id, AccountKind kind, String currency) {
        return new HomeView(calls.shardOf(SlotMap.slotOf(id)), id, kind, currency,
                new Home(0, 0, 0, Exact.ZERO, Exact.ZERO), Sums.ZERO, Counters.ZERO, List.of(),
                Exact.ZERO);
    }
}
