package org.payledger.ledger.gateway.accounts;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.gateway.accounts.SubAccountReads.Reader;
import org.payledger.ledger.gateway.calls.Calls;
import org.payledger.ledger.gateway.calls.Futures;
import org.payledger.ledger.gateway.calls.Patience;
import org.payledger.ledger.gateway.calls.Unavailable;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Query;
import org.payledger.ledger.protocol.Rank;
import org.payledger.ledger.protocol.RecentSales;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.SalesWindow;
import org.payledger.ledger.protocol.Sums;

/** The gateway's side of payout terms: reads a merchant together with its recent sales, and sweeps it for a debit. */
public final class Payables {
    /** A home, and then each part that its window concerns. */
    private record Reading(Reply.HomeAndSales home, Map<Integer, Reply.PartAndSales> parts) {
        /** The home's word stands for the other parts, which are frozen. */
        SubAccountsView span() {
            return new SubAccountsView(home.view(), home.view().links().stream().map(link -> {
                Reply.PartAndSales read = parts.get(link.shard());
                return read == null
                        ? new SubAccountsView.Visited(link, requireNonNull(link.frozen()).sums(),
                                link.counters().mirrored())
                        : new SubAccountsView.Visited(link, read.part().sums(), read.part().counters());
            }).toList());
        }

        RecentSales sales() {
            return home.sales().plus(salesOf(parts));
        }

        Exact withheld() {
            return sales().withheld(home.window().terms());
        }
    }

    /** What a sweep brings, and the account as it found it. */
    record Sweep(List<Evidence> evidence, SubAccountsView found) {}

    private final Calls calls;
    private final SubAccountReads spans;

    public Payables(Calls calls, SubAccountReads spans) {
        this.calls = calls;
        this.spans = spans;
    }

    /** Empty unless the account has been created or used. */
    public CompletableFuture<Optional<Payable>> payable(String id) {
        return payable(id, 1);
    }

    private CompletableFuture<Optional<Payable>> payable(String id, int reads) {
        return read(id, calls::read, (shard, query) -> Patience.read(calls, shard, query))
                .thenCompose(found -> found.isEmpty() || found.get().span().coherent()
                        ? completedFuture(found.map(Payables::payableOf))
                        : spans.beforeRereading(reads).thenCompose(_ -> payable(id, reads + 1)));
    }

    private static Payable payableOf(Reading reading) {
        HomeView view = reading.home.view();
        Sums sums = reading.span().sums();
        Exact available = sums.earned().subtract(sums.spent()).subtract(view.home().debt())
                .add(Exact.valueOf(view.home().creditLimit()));
        RecentSales sales = reading.sales();
        return new Payable(view.definition(), view.home().terms(), available.toBigInteger(),
                sales.delayed().toBigInteger(), sales.reserved(reading.home.window().terms()).toBigInteger());
    }

    /**
     * Takes the parts' rights home, with the reports that the home needs to decide a debit, and bounds what is payable.
     * It needs every part that may have sales in the window. Rights that it leaves only lower what the home will pay.
     *
     * @param home as it was at some instant during every request that will use the result
     * @param granted by shard, the home's counters that a part takes in before it gives
     */
    CompletableFuture<Sweep> sweep(HomeView home, IntFunction<Counters> granted, @Nullable Rank rank, long since) {
        PayoutTerms terms = requireNonNullElse(home.home().terms(), PayoutTerms.NONE);
        return sweep(home, new SalesWindow(terms, PayoutTerms.dayOf(calls.clock()), null), granted, rank, since);
    }

    /** Only the home knows of a window's extra days, so a sweep that meets them begins again. */
    private CompletableFuture<Sweep> sweep(HomeView home, SalesWindow window, IntFunction<Counters> granted,
            @Nullable Rank rank, long since) {
        String id = home.id();
        return visit(home, window, link -> calls.writeUntilDone(link.shard(),
                new Command.Dated(since, new Command.GatherSales(id, granted.apply(link.shard()), rank, window)))
                .thenApply(Unavailable::unlessOutdated)).thenCompose(parts -> {
                    SubAccountsView first = new Reading(new Reply.HomeAndSales(home, window, RecentSales.NONE), parts)
                            .span();
                    List<Evidence> evidence = new ArrayList<>();
                    parts.forEach((shard, read) -> evidence.add(new Evidence.Yield(id, shard, read.part().counters())));
                    evidence.add(new Evidence.Sold(id, home.shard(), home.counters().era(), window, salesOf(parts),
                            first.parts().stream().map(part -> new Evidence.Sold.Part(part.link().shard(),
                                    part.counters(), part.sums().earned())).toList()));
                    return read(id, spans::readToFinish, spans::readToFinish).thenCompose(second -> {
                        SalesWindow now = second.map(reading -> reading.home.window()).orElse(window);
                        if (window.extra() == null && now.extra() != null)
                            return sweep(home, now, granted, rank, since);
                        second.ifPresent(reading -> evidence.add(new Evidence.Bound(id, atMost(reading, first))));
                        return completedFuture(new Sweep(evidence, first));
                    });
                });
    }

    /** What a part has earned less what is withheld of it never falls, so both must come from the second reading. */
    private static Exact atMost(Reading second, SubAccountsView first) {
        return second.span().spendableAtMost(first).subtract(second.withheld());
    }

    CompletableFuture<HomeView> home(String id) {
        return readHome(id, spans::readToFinish).thenApply(reply -> {
            if (reply instanceof Reply.HomeAndSales home) return home.view();
            throw new Unavailable("the home of " + id + " cannot be read now", false);
        });
    }

    private CompletableFuture<Reply> readHome(String id, Reader reader) {
        return calls.atOwner(SlotMap.slotOf(id), shard -> reader.read(shard, new Query.HomeAndSales(id)));
    }

    private CompletableFuture<Optional<Reading>> read(String id, Reader ofHome, Reader ofPart) {
        return readHome(id, ofHome)
                .thenCompose(reply -> reply instanceof Reply.HomeAndSales home
                        ? visit(home.view(), home.window(),
                                link -> ofPart.read(link.shard(), new Query.PartAndSales(id, home.window())))
                                .thenApply(parts -> Optional.of(new Reading(home, parts)))
                        : completedFuture(Optional.empty()));
    }

    private static CompletableFuture<Map<Integer, Reply.PartAndSales>> visit(HomeView home, SalesWindow window,
            Function<Link, CompletableFuture<Reply>> ask) {
        return Futures.all(home.links().stream().filter(window::concerns).toList(), ask).thenApply(replies -> {
            Map<Integer, Reply.PartAndSales> parts = new TreeMap<>();
            for (Reply reply : replies) {
                var read = (Reply.PartAndSales) reply;
                parts.put(read.part().shard(), read);
            }
            return parts;
        });
    }

    private static RecentSales salesOf(Map<Integer, Reply.PartAndSales> parts) {
        return parts.values().stream().map(Reply.PartAndSales::sales).reduce(RecentSales.NONE, RecentSales::plus);
    }
}
