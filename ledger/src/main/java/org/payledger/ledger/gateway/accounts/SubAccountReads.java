package org.payledger.ledger.gateway.accounts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.payledger.codec.Exact;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Patience;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Home;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Outline;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Sums;

/** Reads an account by reading its home, and then each part that the home names and has not frozen. */
public final class SubAccountReads {
    private static final int MAX_READS = 20;

    /** A way to ask a shard. */
    interface Reader {
        CompletableFuture<Reply> read(int shard, Query query);
    }

    private final Calls calls;

    public SubAccountReads(Calls calls) {
        this.calls = calls;
    }

    /** A home that is being mended shows its links, which may be too few, but gives no outline. */
    public CompletableFuture<Optional<List<SubAccount>>> subAccounts(String id) {
        return outline(id).thenCompose(_ -> subAccounts(id, 1));
    }

    /** Reads a built-in account that has never been used as an empty one. */
    public CompletableFuture<Optional<SubAccountsView>> read(String id) {
        return read(id, calls::read, (shard, query) -> Patience.read(calls, shard, query));
    }

    /** For a write that has been admitted. */
    CompletableFuture<Optional<SubAccountsView>> readToFinish(String id) {
        return read(id, this::readToFinish, this::readToFinish);
    }

    CompletableFuture<Reply> readToFinish(int shard, Query query) {
        return Patience.with(calls, () -> calls.readToFinish(shard, query));
    }

    private CompletableFuture<Optional<SubAccountsView>> read(String id, Reader ofHome, Reader ofPart) {
        Query query = new Query.PartOf(id);
        return home(id, 0, ofHome).thenCompose(home -> home.isEmpty()
                ? completedFuture(Optional.empty())
                : Futures.all(home.get().activeLinks(),
                        link -> ofPart.read(link.shard(), query).thenApply(Reply.Part.class::cast))
                        .thenApply(parts -> Optional.of(SubAccountsView.of(home.get(), parts))));
    }

    CompletableFuture<Optional<Outline>> outline(String id) {
        return outline(id, calls::readHeld);
    }

    /** For a read that has its places in the {@link SweepQueue}. */
    CompletableFuture<Optional<Outline>> outlineToFinish(String id) {
        return outline(id, this::readToFinish);
    }

    private CompletableFuture<Optional<Outline>> outline(String id, Reader reader) {
        return calls.atOwner(SlotMap.slotOf(id), shard -> reader.read(shard, new Query.OutlineOf(id)))
                .thenCompose(reply -> reply instanceof Reply.Outlined(Outline outline)
                        ? completedFuture(Optional.of(outline))
                        : unused(id, 0).thenApply(home -> home.map(empty -> Outline.of(empty, Exact.ZERO))));
    }

    /** Waits after so many reads whose sum could hold a debit without the credit that paid for it, or gives up. */
    CompletableFuture<Boolean> beforeRereading(int reads) {
        if (reads == MAX_READS) throw new Unavailable("the account's funds are moving between shards", false);
        return calls.pause(reads);
    }

    /** With {@code asOf} 0, the home as it is now. */
    public CompletableFuture<Optional<HomeView>> home(String id, long asOf) {
        return home(id, asOf, calls::read);
    }

    private CompletableFuture<Optional<HomeView>> home(String id, long asOf, Reader reader) {
        return calls.atOwner(SlotMap.slotOf(id), shard -> reader.read(shard, new Query.HomeOf(id, asOf)))
                .thenCompose(reply -> reply instanceof Reply.OneHome(HomeView view)
                        ? completedFuture(Optional.of(view))
                        : unused(id, asOf));
    }

    /** @param home as of the same time */
    public CompletableFuture<Exact> balanceAt(HomeView home, long asOf) {
        if (home.links().isEmpty()) return completedFuture(home.balance());
        return Futures.all(home.links(), link -> {
            Link.Frozen frozen = link.frozen();
            return frozen != null && frozen.time() <= asOf
                    ? completedFuture(frozen.sums().balance())
                    : Patience.read(calls, link.shard(), new Query.BalanceAt(home.id(), asOf, null))
                            .thenApply(reply -> ((Reply.Amount) reply).amount());
        }).thenApply(parts -> parts.stream().reduce(home.balance(), Exact::add));
    }

    public CompletableFuture<Optional<Balance>> balanceAt(String id, long asOf) {
        return home(id, asOf).thenCompose(home -> home.isEmpty()
                ? completedFuture(Optional.empty())
                : balanceAt(home.get(), asOf)
                        .thenApply(sum -> Optional.of(new Balance(id, home.get().currency(), sum.toBigInteger()))));
    }

    private CompletableFuture<Optional<List<SubAccount>>> subAccounts(String id, int reads) {
        return read(id).thenCompose(span -> span.isEmpty() || span.get().coherent()
                ? completedFuture(span.map(SubAccountsView::subAccounts))
                : beforeRereading(reads).thenCompose(_ -> subAccounts(id, reads + 1)));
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
