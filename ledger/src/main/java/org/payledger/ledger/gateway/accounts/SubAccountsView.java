package org.payledger.ledger.gateway.accounts;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.payledger.codec.Exact;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.HomeView;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Sums;

/** An account's home and then each of its other parts, read at different instants. */
public record SubAccountsView(HomeView home, List<Visited> parts) {
    record Visited(Link link, Sums sums, Counters counters) {}

    /** Takes the active parts in the order of their links, and the home's word for the others. */
    static SubAccountsView of(HomeView home, List<Reply.Part> active) {
        List<Visited> parts = new ArrayList<>(home.links().size());
        Iterator<Reply.Part> next = active.iterator();
        for (Link link : home.links()) {
            Link.Frozen frozen = link.frozen();
            if (frozen != null) {
                parts.add(new Visited(link, frozen.sums(), link.counters().mirrored()));
            } else {
                Reply.Part part = next.next();
                parts.add(new Visited(link, part.sums(), part.counters()));
            }
        }
        return new SubAccountsView(home, parts);
    }

    Sums sums() {
        Sums sums = home.sums();
        for (Visited part : parts) {
            sums = sums.plus(part.sums);
        }
        return sums;
    }

    /** All that debits have taken, apart from the ledger's own repayments. It only grows. */
    Exact debited() {
        return sums().spent().subtract(home.home().repaid());
    }

    /**
     * The most that the account could spend at the instant when this view's home was read. The home and the frozen parts
     * are known exactly then. Any other part had taken in no more than it shows now, and paid out no less than it did
     * earlier, whichever shard was the home at that time.
     *
     * @param earlier a view that was complete before this one began
     */
    Exact spendableAtMost(SubAccountsView earlier) {
        Exact most = home.sums().balance().subtract(home.sums().held()).subtract(home.sums().pending())
                .subtract(home.home().debt())
                .add(Exact.valueOf(home.home().creditLimit()));
        for (Visited part : parts) {
            Link.Frozen frozen = part.link.frozen();
            Sums before = frozen != null ? frozen.sums() : earlier.sumsOn(part.link.shard());
            most = most.add(part.sums.earned()).subtract(before.spent());
        }
        return most;
    }

    private Sums sumsOn(int shard) {
        if (shard == home.shard()) return home.sums();
        return parts.stream().filter(part -> part.link.shard() == shard).findAny().map(Visited::sums).orElse(Sums.ZERO);
    }

    /** Whether no part may have spent rights that the home gave only after it was read. */
    boolean coherent() {
        return parts.stream().allMatch(part -> part.link.counters().agreeWith(part.counters));
    }

    List<SubAccount> subAccounts() {
        List<SubAccount> views = new ArrayList<>(parts.size() + 1);
        views.add(part(home.shard(), home.sums().balance(),
                home.sums().rights(home.counters()).add(Exact.valueOf(home.home().creditLimit()))));
        for (Visited part : parts) {
            views.add(part(part.link.shard(), part.sums.balance(), part.sums.rights(part.counters)));
        }
        return views;
    }

    private static SubAccount part(int shard, Exact balance, Exact rights) {
        return new SubAccount(shard, balance.toBigInteger(), rights.toBigInteger());
    }
}
