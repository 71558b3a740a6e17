package org.payledger.ledger.shard.moves;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.payledger.codec.Exact;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Home;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Parcel;
import org.payledger.ledger.shard.accounts.Account;
import org.payledger.ledger.shard.accounts.AccountBook;
import org.payledger.ledger.shard.accounts.AccountRow;
import org.payledger.ledger.shard.accounts.Postings;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.RuleVersion;

/** What happens to an account's home when its slot leaves this shard, or arrives at it. */
final class MovingHomes {
    private final Header header;
    private final OwnedSlots ownedSlots;
    private final AccountBook book;
    private final Postings postings;

    MovingHomes(Header header, OwnedSlots ownedSlots, AccountBook book, Postings postings) {
        this.header = header;
        this.ownedSlots = ownedSlots;
        this.book = book;
        this.postings = postings;
    }

    /** Turns a home into a part with no rights. Its counters start from its totals, so its rights stay what they were. */
    Parcel demote(Account account) {
        Home home = account.home();
        List<Link> links = new ArrayList<>(book.links(account));
        Exact rights = account.rights();
        Counters counters = new Counters(account.counters().era() + 1, account.counters().given(),
                account.counters().received().add(Exact.valueOf(home.creditLimit())));
        counters = rights.signum() >= 0 ? counters.give(rights) : counters.receive(rights.negate());
        if (account.owes()) postings.debts.remove(account);
        book.setLinks(account, List.of());
        account.setCounters(counters);

        boolean holding = account.sums().isUnsettled();
        account.setRole(
                new AccountRow.Away(holding ? AccountRow.Phase.OPEN : AccountRow.Phase.RETIRED, 0, header.clock));
        links.add(new Link(ownedSlots.shard, 0, counters.mirrored(),
                holding ? null : new Link.Frozen(account.sums(), account.lastTime)));
        return new Parcel.OfHome(account.id(), account.kind, account.currency, home, links);
    }

    /** Dropping the link to this shard hands it whatever was on its way in either direction. */
    void promote(Parcel.OfHome parcel, int source) {
        AccountRow.Role role = new AccountRow.AtHome(parcel.home(), 0, 0);
        Account account = book.find(parcel.id());
        if (account == null) {
            account = book.create(parcel.id(), parcel.kind(), parcel.currency(), role);
        } else if (account.isHome()) {
            if (!header.follows(RuleVersion.V0_4)) return;
            // After a forced quorum the source may pack it again, and differently.
            if (account.owes()) postings.debts.remove(account);
        }
        account.setRole(role);
        book.setLinks(account, parcel.links().stream().filter(link -> link.shard() != ownedSlots.shard).toList());
        Exact lacking = account.rights().negate();
        if (lacking.signum() > 0 && !account.kind.unlimited()) {
            // A forced quorum has lost credits here. Mending finds that the source never gave these, and borrows them.
            Link link = Objects.requireNonNull(book.link(account, source));
            book.setLink(account, link.with(link.counters().receive(lacking)));
        }
        if (account.owes()) postings.debts.add(account);
    }
}
