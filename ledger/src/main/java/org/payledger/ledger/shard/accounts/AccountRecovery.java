package org.payledger.ledger.shard.accounts;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.AccountDefinition;
import org.payledger.ledger.model.AccountKind;
import org.payledger.ledger.model.Accounts;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Home;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;

/**
 * Brings a part and its home back into agreement after a forced quorum has lost writes of either. Rights that one side
 * has received count as given, and the account borrows whatever no longer backs them. If nothing was lost, no step does
 * harm, however late it comes.
 */
public final class AccountRecovery {
    private static final int ROWS_PER_PAGE = 500;
    private static final int PASSED_PER_PAGE = 50_000;
    /** The home of an account whose creation was lost. Its entries are older, so it must be in every snapshot. */
    private static final Home BARE_HOME = new Home(0, 0, 0, Exact.ZERO, Exact.ZERO);

    private final Header header;
    private final OwnedSlots ownedSlots;
    private final AccountBook book;
    private final Postings postings;
    private final SubAccounts spans;

    public AccountRecovery(Header header, OwnedSlots ownedSlots, AccountBook book, Postings postings,
            SubAccounts spans) {
        this.header = header;
        this.ownedSlots = ownedSlots;
        this.book = book;
        this.postings = postings;
        this.spans = spans;
    }

    /** Whether a home came back without its definition, which this may be. */
    public static boolean awaits(Account home, AccountDefinition definition) {
        return home.isHome() && home.home().created() == BARE_HOME.created() && home.kind == definition.kind()
                && home.currency.equals(definition.currency())
                && home.home().creditLimit() <= definition.creditLimit();
    }

    /** It keeps its credit limit, which it may be using. */
    public Reply unopen(Command.Unopen command) {
        Account account = book.find(command.account());
        if (account == null || !account.isHome() || account.home().created() != command.created()) return Reply.ABSENT;
        Home home = account.home();
        account.setHome(new Home(BARE_HOME.created(), 0, home.creditLimit(), home.borrowed(), home.repaid())
                .limitedAs(home));
        return Reply.OK;
    }

    /** The account is no longer bare, and is still in every snapshot. */
    public static Account define(Account bare, AccountDefinition definition, long time) {
        bare.setHome(new Home(-time, definition.openingBalance(), definition.creditLimit(),
                bare.home().borrowed(), bare.home().repaid()).limitedAs(bare.home()));
        return bare;
    }

    /**
     * Applies a command as an account's home. If a forced quorum lost the account's creation and its slot then moved here,
     * no home came with it, so this shard's part becomes one, with no credit limit.
     */
    public Reply asHome(String id, Supplier<Reply> command) {
        return ownedSlots.asHome(id, () -> {
            Account orphan = header.follows(RuleVersion.V0_4) ? book.find(id) : null;
            if (orphan != null && !orphan.isHome()) {
                orphan.setRole(new AccountRow.AtHome(BARE_HOME, 0, 0));
                book.setLinks(orphan, List.of());
                borrowUpTo(orphan, Exact.ZERO);
            }
            return command.get();
        });
    }

    public Reply ties(int other, byte[] cursor) {
        Rows.Page<AccountRow> page = mayHaveTies(cursor);
        List<Reply.Ties.Tie> ties = new ArrayList<>();
        for (Rows.Row<AccountRow> row : page.rows()) {
            String id = RowKeys.accountOf(row.key());
            if (!(row.value().role() instanceof AccountRow.AtHome home)
                    || !ownedSlots.owns(RowKeys.slotOf(row.key()))) {
                ties.add(new Reply.Ties.Tie(id, ownedSlots.shard));
            } else if (home.links() > 0 && book.link(book.get(id), other) != null) {
                ties.add(new Reply.Ties.Tie(id, other));
            } else if (other == ownedSlots.shard && home.links() > 0 && home.home().openingBalance() > 0) {
                // It may have come back without its opening, and the shards that it was on may have lost their parts too.
                ties.add(new Reply.Ties.Tie(id, book.links(book.get(id)).getFirst().shard()));
            }
        }
        return new Reply.Ties(ties, page.next());
    }

    /** Most accounts are plain homes, with no part elsewhere. Those are passed over without being decoded. */
    private Rows.Page<AccountRow> mayHaveTies(byte[] cursor) {
        List<Rows.Row<AccountRow>> rows = new ArrayList<>();
        byte[][] next = {RowKeys.FIRST};
        int[] passed = {0};
        book.rows.store().scan(book.rows.table(), cursor, (key, value) -> {
            if (rows.size() == ROWS_PER_PAGE || passed[0] == PASSED_PER_PAGE) {
                next[0] = key;
                return false;
            }
            if (ShortAccountRow.isOfHome(value) && ownedSlots.owns(RowKeys.slotOf(key))) passed[0]++;
            else
                rows.add(new Rows.Row<>(key, book.rows.codec().decode(value)));
            return true;
        });
        return new Rows.Page<>(rows, next[0]);
    }

    public Reply remind(Command.Remind command) {
        String id = command.account();
        Command.Remind.Memory home = command.home();
        Account part = book.find(id);
        if (part == null && home != null && used(home.link())) {
            part = book.createPart(id, home.kind(), home.currency(),
                    new AccountRow.Away(AccountRow.Phase.RETIRING, home.link().epoch(), 0),
                    home.link().counters().era());
        }
        if (part == null || !(part.role() instanceof AccountRow.Away away)) return Reply.ABSENT;
        if (home != null) part.setCounters(inEraOf(home.link().counters(), part.counters()));
        if (home != null && home.link().counters().era() == part.counters().era()) {
            Counters link = home.link().counters();
            part.receive(link);
            part.setCounters(part.counters().give(forgotten(part.counters(), link)));
            // The home then finds that it has given these too.
            if (!part.kind.unlimited())
                part.setCounters(part.counters().receive(part.rights().negate().max(Exact.ZERO)));
        }
        return new Reply.Standing(part.kind, part.currency, spans.part(id),
                away.phase() == AccountRow.Phase.OPEN);
    }

    public Reply rejoin(String id, Reply.Standing standing) {
        Reply.Part part = standing.part();
        if (part.shard() == ownedSlots.shard) {
            // The slot came back to a part of owed: that no home had heard of, and which has just become the home.
            if (header.follows(RuleVersion.V0_4)) alignDebt(Accounts.debtorOf(id));
            return Reply.ABSENT;
        }
        Account home = book.find(id);
        if (home == null) {
            home = book.createHome(new AccountDefinition(id, standing.kind(), standing.currency(), 0, 0));
            home.setHome(BARE_HOME);
        }
        if (!home.isHome()) return Reply.ABSENT;
        Link link = book.link(home, part.shard());
        if (link == null)
            link = new Link(part.shard(), 0, new Counters(part.counters().era(), Exact.ZERO, Exact.ZERO), null);
        link = link.with(inEraOf(part.counters(), link.counters()));
        if (link.counters().era() != part.counters().era()) return Reply.ABSENT;

        Counters counters = link.counters().receive(link.counters().dueFrom(part.counters()));
        book.setLink(home, link.with(counters));
        Exact forgotten = forgotten(counters, part.counters());
        borrowUpTo(home, forgotten);
        counters = counters.give(forgotten);
        Link.Frozen frozen = link.frozen();
        boolean stillFrozen = frozen != null && !standing.open() && part.epoch() <= link.epoch()
                && frozen.sums().equals(part.sums()) && counters.equals(part.counters().mirrored());
        // Two memories of one move may add up to rights, and no gather visits a frozen part.
        boolean hasRights = header.follows(RuleVersion.V0_4) && part.sums().rights(part.counters()).signum() > 0;
        if (!stillFrozen || hasRights) frozen = null;
        // Only a home posts to owed:, so the sums of any other part of it are final.
        if (home.kind == AccountKind.OWED && header.follows(RuleVersion.V0_4)) {
            frozen = new Link.Frozen(part.sums(), part.lastTime());
        }
        book.setLink(home, new Link(part.shard(), Math.max(link.epoch(), part.epoch()), counters, frozen));
        if (header.follows(RuleVersion.V0_4)) alignDebt(Accounts.debtorOf(id));
        return Reply.OK;
    }

    /**
     * Makes a home's debt what the entries of {@code owed:} say. A former home may have lost some of those, or have
     * gone on borrowing and repaying because it had lost the move that took the account away.
     */
    private void alignDebt(String id) {
        Account debtor = book.find(id);
        Account owed = book.find(Accounts.owed(id));
        if (debtor == null || owed == null || !debtor.isHome() || !owed.isHome()) return;
        Sums sums = owed.sums();
        for (Link link : book.links(owed)) {
            Link.Frozen frozen = link.frozen();
            // That part has yet to rejoin, and this is done again when it does.
            if (frozen == null) return;
            sums = sums.plus(frozen.sums());
        }
        Home home = debtor.home();
        debtor.setHome(
                new Home(home.created(), home.openingBalance(), home.creditLimit(), sums.debits(), sums.credits())
                        .limitedAs(home));
        // What was repaid twice goes back.
        borrowUpTo(debtor, debtor.rights().subtract(debtor.debt()).max(debtor.rights()));
        if (debtor.owes()) postings.debts.add(debtor);
        else
            postings.debts.remove(debtor);
    }

    private void borrowUpTo(Account home, Exact rights) {
        while (!home.kind.unlimited() && home.rights().compareTo(rights) < 0) {
            postings.borrowUpTo(home, rights);
        }
    }

    /** Unless one side has lost a move, neither ever hears of an era that is later than its own. */
    private Counters inEraOf(Counters other, Counters own) {
        return header.follows(RuleVersion.V0_4) && other.era() > own.era()
                ? new Counters(other.era(), own.given(), own.received())
                : own;
    }

    /** A link that has done nothing may be to a part that was never opened. */
    private static boolean used(Link link) {
        return link.frozen() != null || !link.counters().equals(Counters.ZERO);
    }

    /** What the other side has received beyond what this side remembers giving. */
    private static Exact forgotten(Counters own, Counters other) {
        return other.received().subtract(own.given()).max(Exact.ZERO);
    }
}
