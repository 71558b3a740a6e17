package org.payledger.ledger.shard.accounts;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.PayoutTerms;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.RecentSales;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.SalesWindow;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.RuleVersion;
import org.payledger.ledger.shard.time.FalseTime;
import org.payledger.ledger.store.Store;

/**
 * A shard's side of payout terms. Only a merchant's home knows them. Before a debit that they limit, the gateway takes every part's
 * rights home, and each part reports its recent sales in the same step. The home then keeps back what the terms withhold.
 */
public final class Withholding {
    public final FalseTime falseTime;

    private final Header header;
    private final OwnedSlots ownedSlots;
    private final AccountBook book;
    private final SalesDays sales;

    Withholding(Store store, Header header, OwnedSlots ownedSlots, AccountBook book, SalesDays sales) {
        falseTime = new FalseTime(store, header);
        this.header = header;
        this.ownedSlots = ownedSlots;
        this.book = book;
        this.sales = sales;
    }

    /**
     * How much of some of a home's rights the request may spend. That is nothing until it brings the parts' reports.
     * Rights that are anywhere else count as spent.
     */
    Exact payable(Account home, Exact rights, List<Evidence> evidence) {
        Evidence.Sold reports = reportsFor(home, evidence);
        return reports == null ? Exact.ZERO : surplus(home, rights, reports).max(Exact.ZERO);
    }

    /** Whether a home's own rights cover its debt and all that is withheld, so that whatever it has granted is payable. */
    boolean isCovered(Account home, List<Evidence> evidence) {
        Evidence.Sold reports = reportsFor(home, evidence);
        return reports != null && surplus(home, home.rights(), reports).signum() >= 0;
    }

    private Exact surplus(Account home, Exact rights, Evidence.Sold reports) {
        Map<Integer, Counters> swept = new HashMap<>();
        reports.parts().forEach(part -> swept.put(part.shard(), part.counters()));
        Exact left = rights.subtract(home.debt());
        for (Link link : book.links(home)) {
            // What a part gave after its report may be sales that the report lacks.
            Counters reported = swept.getOrDefault(link.shard(), Counters.ZERO);
            Exact given = reported.era() == link.counters().era() ? reported.given() : Exact.ZERO;
            left = left.subtract(link.counters().received().subtract(given).max(Exact.ZERO));
        }
        SalesWindow window = windowOf(home);
        return left.subtract(reports.sales().plus(sales.within(home, window)).withheld(window.terms()));
    }

    /** A part as it was when it gave up its rights for this request, or null if it has not. */
    Evidence.Sold.@Nullable Part partWhenSwept(Account home, int shard, List<Evidence> evidence) {
        Evidence.Sold reports = reportsFor(home, evidence);
        if (reports == null) return null;
        return reports.parts().stream().filter(part -> part.shard() == shard).findAny()
                .orElse(null);
    }

    /** Answers a {@link Query.HomeAndSales}. */
    public Reply home(String id) {
        Account home = book.find(id);
        if (home == null || !home.isHome()) return Reply.ABSENT;
        SalesWindow window = windowOf(home);
        return new Reply.HomeAndSales(book.view(home, home.balance()), window, sales.within(home, window));
    }

    public RecentSales salesOf(String id, SalesWindow window) {
        Account part = book.find(id);
        return part == null ? RecentSales.NONE : sales.within(part, window);
    }

    private SalesWindow windowOf(Account home) {
        PayoutTerms terms = Objects.requireNonNullElse(home.terms(), PayoutTerms.NONE);
        var extra = new SalesWindow.ExtraDays(falseDaysIn(terms.delayDays()), falseDaysIn(terms.reserveDays()));
        return new SalesWindow(terms, PayoutTerms.dayOf(header.clock),
                extra.equals(SalesWindow.ExtraDays.NONE) ? null : extra);
    }

    /** How many more of the ledger's days have begun within so many real ones. */
    private long falseDaysIn(int days) {
        long span = TimeUnit.DAYS.toMicros(days);
        return PayoutTerms.dayOf(header.clock - span) - PayoutTerms.dayOf(falseTime.ago(span));
    }

    /** The latest reports, unless the terms or the day have changed since, or the home has moved. */
    private Evidence.@Nullable Sold reportsFor(Account home, List<Evidence> evidence) {
        for (Evidence item : evidence.reversed()) {
            if (!(item instanceof Evidence.Sold reports) || !item.account().equals(home.id())) continue;
            boolean holds = reports.home() == ownedSlots.shard && reports.era() == home.counters().era()
                    && reports.window().terms().equals(home.terms())
                    && isCurrent(reports.window(), home);
            return holds ? reports : null;
        }
        return null;
    }

    /** Earlier rules took an earlier day's reports too, and so judged the parts' sales by another day than the home's. */
    private boolean isCurrent(SalesWindow window, Account home) {
        return header.follows(RuleVersion.V0_9)
                ? window.equals(windowOf(home))
                : window.today() <= PayoutTerms.dayOf(header.clock);
    }
}
