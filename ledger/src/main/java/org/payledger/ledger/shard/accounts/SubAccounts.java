package org.payledger.ledger.shard.accounts;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.payledger.codec.Exact;
import org.payledger.ledger.model.LedgerRules;
import org.payledger.ledger.model.SlotMap;
import org.payledger.ledger.protocol.Command;
import org.payledger.ledger.protocol.Counters;
import org.payledger.ledger.protocol.Evidence;
import org.payledger.ledger.protocol.Link;
import org.payledger.ledger.protocol.Need;
import org.payledger.ledger.protocol.Reply;
import org.payledger.ledger.protocol.SalesWindow;
import org.payledger.ledger.protocol.Sums;
import org.payledger.ledger.shard.state.Header;
import org.payledger.ledger.shard.state.OwnedSlots;
import org.payledger.ledger.shard.state.RowKeys;
import org.payledger.ledger.shard.state.Rows;
import org.payledger.ledger.shard.state.RuleVersion;

/** A shard's side of opening and retiring parts, and of moving rights between a part and its home. */
public final class SubAccounts {
    private static final int ROWS_PER_SWEEP = 1000;
    private static final Exact EVERYTHING = new Exact(Long.MAX_VALUE, 0);

    private final LedgerRules rules;
    private final Header header;
    private final OwnedSlots ownedSlots;
    private final AccountBook book;
    private final Postings postings;
    private final Holds holds;

    public SubAccounts(LedgerRules rules, Header header, OwnedSlots ownedSlots, AccountBook book, Postings postings,
            Holds holds) {
        this.holds = holds;
        this.rules = rules;
        this.header = header;
        this.ownedSlots = ownedSlots;
        this.book = book;
        this.postings = postings;
    }

    /** Applies the openings and counters among a command's aids, in the same log record as the command itself. */
    public void admit(List<Evidence> evidence) {
        for (int i = 0; i < evidence.size(); i++) {
            Evidence item = evidence.get(i);
            Account account = item instanceof Evidence.Dated || item instanceof Evidence.Amended
                    ? null
                    : book.find(item.account());
            switch (item) {
                case Evidence.Opening opening -> {
                    if (opening.shard() == ownedSlots.shard) open(account, opening);
                }
                case Evidence.Yield _ -> {
                    List<Evidence.Yield> yields = yieldsFrom(evidence, i);
                    if (account != null && account.isHome()) receive(account, yields);
                    i += yields.size() - 1;
                }
                case Evidence.Grant grant -> {
                    if (account != null && !account.isHome()) account.receive(grant.counters());
                }
                case Evidence.Swept swept -> {
                    if (account != null && account.isHome() && swept.since() != null)
                        postings.rivals.watch(account.id());
                }
                case Evidence.Unknown _,Evidence.Solvency _,Evidence.Bound _,Evidence.Exhausted _,Evidence.Sold _,Evidence.Status _,Evidence.PaidAtOpening _,Evidence.Dated _,Evidence.Amended _ ->
                    {
                    }
            }
        }
    }

    public Reply join(String id, int shard) {
        Account home = book.findOrBuiltIn(id);
        if (home == null) return new Reply.Provided(new Evidence.Unknown(id));
        if (shard == ownedSlots.shard || !home.isHome()) return Reply.LATER;
        return new Reply.Provided(opening(home, nextEpoch(home, shard, book.link(home, shard))));
    }

    /** For an active link, this only repeats the opening that was given before, which a retiring part ignores. */
    public Reply invite(String id, int shard) {
        Account home = book.find(id);
        if (home == null || !home.isHome() || shard == ownedSlots.shard) return Reply.ABSENT;
        Link link = book.link(home, shard);
        Link active = link != null && link.frozen() == null ? link : null;
        return new Reply.Invited(opening(home, active != null ? active : nextEpoch(home, shard, link)), active == null,
                home.atHome().activeLinks());
    }

    public Reply gather(Command.Gather gather) {
        Account part = book.find(gather.account());
        if (part != null && !part.isHome()) {
            // A refusal may be proved from this part's sums, so they must hold nothing that has expired.
            if (!holds.releaseExpired(part)) return Reply.LATER;
            part.receive(gather.home());
            Exact spare = postings.turns.spare(part, gather.rank());
            part.setCounters(part.counters().give(spare.min(gather.wanted()).max(Exact.ZERO)));
        }
        return part(gather.account()).doubting(part == null ? null : postings.doubted(part));
    }

    public Reply gather(Command.GatherSales gather) {
        if (postings.sales.putsOffReading()) return Reply.LATER;
        Reply reply = gather(new Command.Gather(gather.account(), gather.home(), EVERYTHING, gather.rank()));
        return reply instanceof Reply.Part ? partAndSales(gather.account(), gather.window()) : reply;
    }

    public Reply partAndSales(String id, SalesWindow window) {
        return new Reply.PartAndSales(part(id), postings.withholding.salesOf(id, window));
    }

    public Reply ask(Command.Ask ask) {
        admit(ask.evidence());
        Need need = ask.need();
        Account home = book.find(need.account());
        if (home == null || !home.isHome() || !holds.releaseExpired(home)) return Reply.LATER;
        if (need.purpose() == Need.Purpose.STATUS
                || (home.isBlocked() && !need.forced() && need.purpose() != Need.Purpose.REFUND)) {
            postings.turns.answered(need);
            return new Reply.Provided(new Evidence.Status(home.id(), home.status()));
        }
        Link link = receive(home, ask.shard(), need.counters());
        if (link == null || link.frozen() != null || link.counters().era() != need.counters().era()) return Reply.LATER;
        if (!need.forced()) postings.repay(home);

        // A gather may have taken rights from the asker since it counted what it lacks.
        Exact taken = link.counters().received().subtract(need.counters().given());
        Exact wanted = need.missing().add(taken).max(Exact.ZERO);
        // Rights already on their way may be a lost grant, which is enough, or meant for a rival debit, which is not.
        Exact least = wanted.subtract(need.counters().dueFrom(link.counters())).max(Exact.ZERO);
        if (Postings.isShort(ask.evidence(), home.id(), need.debit(), need.forced())) {
            postings.turns.answered(need);
            if (!need.forced()) return new Reply.Provided(bound(ask.evidence(), home.id()));
            postings.borrowUpTo(home, wanted);
        }
        if (home.terms() != null && need.isVoluntary()) return grantPayable(ask, home, link);
        Exact spare = postings.turns.spare(home, need.rank());
        Exact missing = least.add(need.forced() ? Exact.ZERO : home.debt()).subtract(spare);
        boolean takesLess = spare.signum() > 0 && mayTakeLess(ask, home, link);
        if (missing.signum() > 0 && !takesLess) {
            postings.turns.await(need, wanted);
            return new Reply.Lacking(ownedSlots.shard,
                    List.of(postings.need(home, need.debit(), missing, need.forced(), need.upTo(), need.purpose())
                            .ranked(need.rank())));
        }
        postings.turns.answered(need);
        postings.rivals.granted(need);
        Counters counters = link.counters().give(wanted.min(spare));
        book.setLink(home, link.with(counters));
        return new Reply.Provided(new Evidence.Grant(home.id(), counters));
    }

    /** Under payout terms the asker's own rights may be withheld, so it gives them all up, and spends only what is granted. */
    private Reply grantPayable(Command.Ask ask, Account home, Link link) {
        if (postings.sales.putsOffReading()) return Reply.LATER;
        Need need = ask.need();
        Exact wanted = Exact.valueOf(Objects.requireNonNullElse(need.upTo(), need.debit()));
        Exact payable = postings.withholding.payable(home, postings.turns.spare(home, need.rank()), ask.evidence());
        Evidence.Sold.Part swept = postings.withholding.partWhenSwept(home, ask.shard(), ask.evidence());
        boolean takesLess = payable.signum() > 0 && mayTakeLess(ask, home, link);
        // What the asker gave after its report counts against its grant, and a debit with a limit would settle for the rest.
        if (swept == null || (need.upTo() != null && !swept.counters().given().equals(link.counters().received()))
                || (payable.add(shared(ask, home, link, swept)).compareTo(wanted) < 0 && !takesLess)) {
            postings.turns.await(need, wanted);
            return new Reply.Lacking(ownedSlots.shard,
                    List.of(postings.need(home, need.debit(), wanted, false, need.upTo(), null).ranked(need.rank())));
        }
        postings.turns.answered(need);
        postings.rivals.granted(need);
        Counters counters = link.counters().give(wanted.min(payable));
        book.setLink(home, link.with(counters));
        return new Reply.Provided(new Evidence.Grant(home.id(), counters, swept.earned()));
    }

    /**
     * What the asker has been granted for rivals since it reported. Debits on one shard share that, or the first of them would
     * empty the home, and the others' sweeps would take it all back. The asker still spends no more than it was given in all.
     */
    private Exact shared(Command.Ask ask, Account home, Link link, Evidence.Sold.Part swept) {
        if (!header.follows(RuleVersion.V0_9) || ask.need().upTo() != null
                || !postings.withholding.isCovered(home, ask.evidence()))
            return Exact.ZERO;
        Exact returned = link.counters().received().subtract(swept.counters().given());
        return swept.counters().dueFrom(link.counters()).subtract(returned.max(Exact.ZERO)).max(Exact.ZERO);
    }

    private boolean mayTakeLess(Command.Ask ask, Account home, Link link) {
        return ask.need().upTo() != null && postings.isSwept(home, ask.evidence())
                && (!wasGrantedSinceSweep(ask, link) || postings.rivals.hasRival(home.id(), ask.evidence()));
    }

    /** Another attempt at the same debit may then have got what the sweep brought, and have lost it to a third. */
    private boolean wasGrantedSinceSweep(Command.Ask ask, Link link) {
        return header.follows(RuleVersion.V0_7)
                && ask.evidence().stream().noneMatch(item -> item instanceof Evidence.Yield swept
                        && swept.shard() == ask.shard() && swept.counters().dueFrom(link.counters()).signum() == 0);
    }

    public Reply repay(Command.Repay repay) {
        admit(repay.evidence());
        Account home = book.find(repay.account());
        if (home == null) return Reply.ABSENT;
        postings.repay(home);
        boolean worthGathering = home.owes() && home.atHome().activeLinks() > 0 && repay.evidence().isEmpty();
        return worthGathering
                ? new Reply.Lacking(ownedSlots.shard, List.of(postings.need(home, 0, home.debt(), false, null, null)))
                : Reply.OK;
    }

    public Reply retire(String id, Link link) {
        Account part = book.find(id);
        if (part == null || !idle(part.row()) || part.counters().era() != link.counters().era()) return Reply.ABSENT;
        AccountRow.Away away = (AccountRow.Away) part.role();
        part.setRole(
                new AccountRow.Away(AccountRow.Phase.RETIRING, Math.max(away.epoch(), link.epoch()), away.since()));
        part.receive(link.counters());
        part.setCounters(part.counters().give(part.rights()));
        return part(id);
    }

    /** Succeeds only if the home has neither reopened the part nor given it rights since it retired. */
    public Reply freeze(String id, Reply.Part part) {
        Account home = book.find(id);
        if (home == null || !home.isHome()) return Reply.ABSENT;
        Link link = receive(home, part.shard(), part.counters());
        if (link == null || link.epoch() != part.epoch() || !link.counters().equals(part.counters().mirrored())) {
            return Reply.ABSENT;
        }
        book.setLink(home,
                new Link(link.shard(), link.epoch(), link.counters(), new Link.Frozen(part.sums(), part.lastTime())));
        return Reply.OK;
    }

    public Reply rest(String id, long epoch) {
        Account part = book.find(id);
        if (part == null) return Reply.ABSENT;
        if (part.role() instanceof AccountRow.Away(AccountRow.Phase phase, long current, long since)
                && phase == AccountRow.Phase.RETIRING && current == epoch) {
            part.setRole(new AccountRow.Away(AccountRow.Phase.RETIRED, epoch, since));
        }
        return Reply.OK;
    }

    public Reply shares(List<String> ids) {
        List<Reply.Shares.Share> shares = new ArrayList<>(ids.size());
        for (String id : ids) {
            Reply.Part part = part(id);
            Exact held = part.sums().held().signum() == 0 ? Exact.ZERO : holds.held(book.get(id));
            if (held == null) return new Reply.Unswept(id);
            shares.add(new Reply.Shares.Share(part.sums().balance(), held, part.counters(),
                    part.sums().pending().orNull()));
        }
        return new Reply.Shares(shares);
    }

    public Reply.Part part(String id) {
        Account part = book.find(id);
        if (part == null) return new Reply.Part(ownedSlots.shard, Sums.ZERO, Counters.ZERO, 0, 0);
        return part.role() instanceof AccountRow.Away away
                ? new Reply.Part(ownedSlots.shard, part.sums(), part.counters(), away.epoch(), part.lastTime)
                : new Reply.Part(ownedSlots.shard, part.sums(), new Counters(-1, Exact.ZERO, Exact.ZERO), 0, 0);
    }

    /** Looks through some of the parts whose homes are elsewhere. */
    public Reply idleParts(byte[] cursor) {
        int slot = cursor.length == 0 ? 0 : RowKeys.slotOf(cursor);
        boolean owned = ownedSlots.owns(slot);
        int start = owned ? ownedSlots.endOfRange(slot) : slot;
        int end = start;
        while (end < SlotMap.SLOTS && !ownedSlots.owns(end)) {
            end = ownedSlots.endOfRange(end);
        }
        int endSlot = end;
        Rows.Page<AccountRow> page = book.rows.page(owned ? RowKeys.slot(start) : cursor,
                key -> RowKeys.slotOf(key) < endSlot, ROWS_PER_SWEEP);
        return new Reply.Names(
                page.rows().stream().filter(row -> idle(row.value())).map(row -> RowKeys.accountOf(row.key())).toList(),
                page.next().length > 0 || end == SlotMap.SLOTS ? page.next() : RowKeys.slot(end));
    }

    private boolean idle(AccountRow row) {
        return row.role() instanceof AccountRow.Away away && away.phase() != AccountRow.Phase.RETIRED
                && row.kind().retires()
                && !row.sums().isUnsettled()
                && header.clock - Math.max(away.since(), row.lastTime()) > rules.idleMicros();
    }

    private Link nextEpoch(Account home, int shard, @Nullable Link old) {
        Link link = old == null
                ? new Link(shard, 1, Counters.ZERO, null)
                : new Link(shard, old.epoch() + 1, old.counters(), null);
        book.setLink(home, link);
        return link;
    }

    private static Evidence.Opening opening(Account home, Link link) {
        return new Evidence.Opening(home.id(), link.shard(), home.kind, home.currency, link.counters().era(),
                link.epoch());
    }

    private void open(@Nullable Account part, Evidence.Opening opening) {
        AccountRow.Away open = new AccountRow.Away(AccountRow.Phase.OPEN, opening.epoch(), header.clock);
        if (part == null) {
            book.createPart(opening.account(), opening.kind(), opening.currency(), open, opening.era());
        } else if (part.role() instanceof AccountRow.Away away && part.counters().era() == opening.era()
                && away.epoch() < opening.epoch()) {
            part.setRole(open);
        }
    }

    /** On a home: takes in a part's counters, and returns its link. */
    private @Nullable Link receive(Account home, int shard, Counters part) {
        return receive(home, List.of(new Evidence.Yield(home.id(), shard, part))).get(shard);
    }

    /** Reads and stores the span once, since a gather brings a yield for each of its links. Returns them by shard. */
    private Map<Integer, Link> receive(Account home, List<Evidence.Yield> yields) {
        SequencedMap<Integer, Link> links = new LinkedHashMap<>();
        book.links(home).forEach(link -> links.put(link.shard(), link));
        boolean changed = false;
        for (Evidence.Yield yielded : yields) {
            Link link = links.get(yielded.shard());
            if (link == null) continue;
            Exact due = link.counters().dueFrom(yielded.counters());
            if (due.signum() == 0) continue;
            // The order is stored, so replay depends on it: a changed link goes last.
            links.putLast(link.shard(), link.with(link.counters().receive(due)));
            changed = true;
        }
        if (changed) book.setLinks(home, List.copyOf(links.values()));
        return links;
    }

    /** The yields for one account that follow one another from this aid on. */
    private static List<Evidence.Yield> yieldsFrom(List<Evidence> evidence, int first) {
        return evidence.subList(first, evidence.size()).stream()
                .takeWhile(
                        item -> item instanceof Evidence.Yield && item.account().equals(evidence.get(first).account()))
                .map(Evidence.Yield.class::cast).toList();
    }

    /** The lowest bound among the aids. */
    private static Evidence bound(List<Evidence> evidence, String account) {
        return evidence.stream().filter(item -> item instanceof Evidence.Bound && item.account().equals(account))
                .min(Comparator.comparing(item -> ((Evidence.Bound) item).atMost())).orElseThrow();
    }
}
